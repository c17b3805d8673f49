// The latency of one network hop without Lockstep: open-loop requests and replies of the sizes of a
// top-300 search. It is the control of the scenarios in deploy/scenarios/.
//
//   round_trip_probe --serve HOST:PORT
//   round_trip_probe --qps 100 --seconds 60 --start-time UNIX_SECONDS HOST:PORT...
//
// With --fan-out N, on both sides, the servers form N shards of consecutive replicas. A query asks
// one replica of each, and the next replica of those that have not replied after --hedge-ms.
//
// The client prints one JSON object per window: [milliseconds, query count] pairs by the server of
// the first shard.

#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "common/status.h"

namespace {

constexpr size_t kRequestBytes = 1100;
constexpr size_t kReplyBytes = 3700;
constexpr size_t kMaxWriteRequestCount = 64;
constexpr double kWindowSeconds = 5;
constexpr double kBucketsPerMillisecond = 4;

struct Options {
  size_t GetReplyBytes() const { return (kReplyBytes + fan_out - 1) / fan_out; }

  std::vector<std::string> addresses;
  double qps = 100;
  double seconds = 10;
  double start_time = 0;
  size_t fan_out = 1;
  double hedge_ms = HUGE_VAL;
  double delay_probability = 0;
  double delay_ms = 0;
};

double GetUnixTime() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

// `attach` is bind or connect.
int OpenSocket(const std::string& address, int (*attach)(int, const sockaddr*, socklen_t)) {
  const size_t colon = address.rfind(':');
  const addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* resolved = nullptr;
  LOCKSTEP_CHECK(getaddrinfo(address.substr(0, colon).c_str(), address.substr(colon + 1).c_str(),
                             &hints, &resolved) == 0);
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  // Accepted sockets inherit it.
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  LOCKSTEP_CHECK(attach(descriptor, resolved->ai_addr, resolved->ai_addrlen) == 0);
  freeaddrinfo(resolved);
  return descriptor;
}

void ServeConnection(int descriptor, size_t bytes_per_reply) {
  std::vector<char> buffer((kMaxWriteRequestCount + 1) * kReplyBytes);
  size_t pending_bytes = 0;
  while (true) {
    const ssize_t size = read(descriptor, buffer.data(), kMaxWriteRequestCount * kRequestBytes);
    if (size <= 0) break;
    pending_bytes += size;
    const size_t reply_bytes = pending_bytes / kRequestBytes * bytes_per_reply;
    pending_bytes %= kRequestBytes;
    if (send(descriptor, buffer.data(), reply_bytes, MSG_NOSIGNAL) < 0) break;
  }
  close(descriptor);
}

[[noreturn]] void RunServer(const std::string& address, size_t bytes_per_reply) {
  const int listener = OpenSocket(address, bind);
  LOCKSTEP_CHECK(listen(listener, SOMAXCONN) == 0);
  while (true) {
    std::thread(ServeConnection, accept(listener, nullptr, nullptr), bytes_per_reply).detach();
  }
}

class Client {
 public:
  explicit Client(const Options& options)
      : options_(options),
        replica_count_(options.addresses.size() / options.fan_out),
        connections_(options.addresses.size()) {
    for (const std::string& address : options.addresses) {
      sockets_.push_back({.fd = OpenSocket(address, connect), .events = POLLIN});
    }
  }

  void SendLoad() {
    while (GetTime() < options_.seconds + 1) {
      StartDueQueries();
      const double wake_time =
          std::min(HedgeLateQueries(), next_time_ < options_.seconds ? next_time_ : GetTime() + 1);
      WriteRequests();
      poll(sockets_.data(), sockets_.size(),
           std::max(0.0, std::ceil(1e3 * (wake_time - GetTime()))));
      ReadReplies();
    }
  }

  // A query without all of its replies counts until the end of the run.
  void PrintWindows() const {
    std::vector<std::map<std::string, std::map<double, int>>> windows(
        std::ceil(options_.seconds / kWindowSeconds));
    for (const Query& query : queries_) {
      const double end_time = std::min(std::ranges::max(query.reply_times), options_.seconds + 1);
      const double milliseconds = 1e3 * (end_time - query.scheduled_time);
      ++windows[query.scheduled_time / kWindowSeconds][options_.addresses[query.replica]]
               [std::ceil(milliseconds * kBucketsPerMillisecond) / kBucketsPerMillisecond];
    }
    for (const auto& window : windows) fmt::print("{}\n", nlohmann::json(window).dump());
  }

 private:
  struct Query {
    double scheduled_time;
    size_t replica;
    std::vector<double> reply_times;  // By shard.
  };
  struct Connection {
    std::deque<double*> pending_reply_times;
    size_t unsent_count = 0;
    size_t received_bytes = 0;
  };

  double GetTime() const { return GetUnixTime() - options_.start_time; }

  // Queries that are due share one write to each server, as they do in an event-loop client.
  void StartDueQueries() {
    const size_t replica = random_() % replica_count_;
    const double end_time = std::min(GetTime(), options_.seconds);
    for (size_t count = 0; next_time_ < end_time && count < kMaxWriteRequestCount; ++count) {
      queries_.push_back({next_time_, replica, std::vector(options_.fan_out, HUGE_VAL)});
      AddMissingRequests(queries_.back(), replica);
      next_time_ += std::exponential_distribution(options_.qps)(random_);
    }
  }

  // Returns the time of the next hedge.
  double HedgeLateQueries() {
    for (; hedged_count_ < queries_.size(); ++hedged_count_) {
      Query& query = queries_[hedged_count_];
      const double hedge_time = query.scheduled_time + 1e-3 * options_.hedge_ms;
      if (hedge_time > GetTime()) return hedge_time;
      AddMissingRequests(query, (query.replica + 1) % replica_count_);
    }
    return HUGE_VAL;
  }

  void AddMissingRequests(Query& query, size_t replica) {
    const double time = GetTime();
    for (size_t shard = 0; shard < options_.fan_out; ++shard) {
      if (query.reply_times[shard] <= time) continue;
      Connection& connection = connections_[shard * replica_count_ + replica];
      connection.pending_reply_times.push_back(&query.reply_times[shard]);
      ++connection.unsent_count;
    }
  }

  void WriteRequests() {
    for (size_t index = 0; index < sockets_.size(); ++index) {
      const size_t size = std::exchange(connections_[index].unsent_count, 0) * kRequestBytes;
      if (size == 0) continue;
      buffer_.resize(std::max(size, buffer_.size()));
      LOCKSTEP_CHECK(write(sockets_[index].fd, buffer_.data(), size) >= 0);
    }
  }

  // A delayed reply arrives at once and counts later, so that it holds up no other.
  void ReadReplies() {
    const size_t reply_bytes = options_.GetReplyBytes();
    for (size_t index = 0; index < sockets_.size(); ++index) {
      if (sockets_[index].revents == 0) continue;
      Connection& connection = connections_[index];
      const ssize_t size = read(sockets_[index].fd, buffer_.data(), buffer_.size());
      LOCKSTEP_CHECK(size > 0);
      connection.received_bytes += size;
      for (; connection.received_bytes >= reply_bytes; connection.received_bytes -= reply_bytes) {
        const bool is_delayed = std::bernoulli_distribution(options_.delay_probability)(random_);
        double& reply_time = *connection.pending_reply_times.front();
        reply_time = std::min(reply_time, GetTime() + (is_delayed ? 1e-3 * options_.delay_ms : 0));
        connection.pending_reply_times.pop_front();
      }
    }
  }

  const Options options_;
  const size_t replica_count_;
  std::vector<pollfd> sockets_;
  std::vector<Connection> connections_;
  std::deque<Query> queries_;
  size_t hedged_count_ = 0;
  double next_time_ = 0;
  std::mt19937_64 random_{std::random_device{}()};
  std::vector<char> buffer_ = std::vector<char>(kMaxWriteRequestCount * kReplyBytes);
};

}  // namespace

int main(int argument_count, char** arguments) try {
  CLI::App program("Measures bare round trips");
  std::string listen_address;
  Options options = {.start_time = GetUnixTime()};
  program.add_option("--serve", listen_address, "Answer requests on this address");
  program.add_option("--qps", options.qps);
  program.add_option("--seconds", options.seconds);
  program.add_option("--start-time", options.start_time, "Seconds since 1970");
  program.add_option("--fan-out", options.fan_out)->check(CLI::PositiveNumber);
  program.add_option("--hedge-ms", options.hedge_ms);
  program.add_option("--delay-probability", options.delay_probability);
  program.add_option("--delay-ms", options.delay_ms);
  program.add_option("addresses", options.addresses, "The servers");
  CLI11_PARSE(program, argument_count, arguments);
  if (!listen_address.empty()) RunServer(listen_address, options.GetReplyBytes());
  LOCKSTEP_CHECK(options.addresses.size() >= options.fan_out);
  Client client(options);
  client.SendLoad();
  client.PrintWindows();
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return EXIT_FAILURE;
}
