// The latency of one network hop without Lockstep: open-loop requests and replies of the sizes of a
// top-300 search. It is the control of the scenarios in docs/load-testing.md.
//
//   round_trip_probe --serve HOST:PORT
//   round_trip_probe --qps 100 --seconds 60 --start-time UNIX_SECONDS HOST:PORT...
//
// The client prints one JSON object per window: [milliseconds, reply count] pairs by server.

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

struct ClientOptions {
  std::vector<std::string> addresses;
  double qps = 100;
  double seconds = 10;
  double start_time = 0;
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

void ServeConnection(int descriptor) {
  std::vector<char> buffer((kMaxWriteRequestCount + 1) * kReplyBytes);
  size_t pending_bytes = 0;
  while (true) {
    const ssize_t size = read(descriptor, buffer.data(), kMaxWriteRequestCount * kRequestBytes);
    if (size <= 0) break;
    pending_bytes += size;
    const size_t reply_bytes = pending_bytes / kRequestBytes * kReplyBytes;
    pending_bytes %= kRequestBytes;
    if (send(descriptor, buffer.data(), reply_bytes, MSG_NOSIGNAL) < 0) break;
  }
  close(descriptor);
}

[[noreturn]] void RunServer(const std::string& address) {
  const int listener = OpenSocket(address, bind);
  LOCKSTEP_CHECK(listen(listener, SOMAXCONN) == 0);
  while (true) std::thread(ServeConnection, accept(listener, nullptr, nullptr)).detach();
}

void RunClient(const ClientOptions& options) {
  struct Connection {
    std::deque<double> scheduled_times;
    size_t received_bytes = 0;
  };
  std::vector<pollfd> sockets;
  sockets.reserve(options.addresses.size());
  for (const std::string& address : options.addresses) {
    sockets.push_back({.fd = OpenSocket(address, connect), .events = POLLIN});
  }
  std::vector<Connection> connections(sockets.size());
  std::vector<std::map<std::string, std::map<double, int>>> windows(
      std::ceil(options.seconds / kWindowSeconds));
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution<double> gap(options.qps);
  std::vector<char> buffer(kMaxWriteRequestCount * kReplyBytes);
  const auto get_time = [&] { return GetUnixTime() - options.start_time; };

  for (double next_time = 0; get_time() < options.seconds + 1;) {
    // Requests that are due share one write to one host, as they do in an event-loop client.
    const size_t target = random() % sockets.size();
    size_t due_count = 0;
    for (; next_time < std::min(get_time(), options.seconds) && due_count < kMaxWriteRequestCount;
         next_time += gap(random), ++due_count) {
      connections[target].scheduled_times.push_back(next_time);
    }
    LOCKSTEP_CHECK(write(sockets[target].fd, buffer.data(), due_count * kRequestBytes) >= 0);
    const double wait_seconds = next_time < options.seconds ? next_time - get_time() : 1;
    poll(sockets.data(), sockets.size(), std::max(0.0, std::ceil(1e3 * wait_seconds)));
    for (size_t index = 0; index < sockets.size(); ++index) {
      if (sockets[index].revents == 0) continue;
      auto& [scheduled_times, received_bytes] = connections[index];
      const ssize_t size = read(sockets[index].fd, buffer.data(), buffer.size());
      LOCKSTEP_CHECK(size > 0);
      for (received_bytes += size; received_bytes >= kReplyBytes; received_bytes -= kReplyBytes) {
        const double milliseconds = 1e3 * (get_time() - scheduled_times.front());
        ++windows[scheduled_times.front() / kWindowSeconds][options.addresses[index]]
                 [std::ceil(milliseconds * kBucketsPerMillisecond) / kBucketsPerMillisecond];
        scheduled_times.pop_front();
      }
    }
  }
  for (const auto& window : windows) fmt::print("{}\n", nlohmann::json(window).dump());
}

}  // namespace

int main(int argument_count, char** arguments) try {
  CLI::App program("Measures bare round trips");
  std::string listen_address;
  ClientOptions options = {.start_time = GetUnixTime()};
  program.add_option("--serve", listen_address, "Answer requests on this address");
  program.add_option("--qps", options.qps);
  program.add_option("--seconds", options.seconds);
  program.add_option("--start-time", options.start_time, "Seconds since 1970");
  program.add_option("addresses", options.addresses, "The servers");
  CLI11_PARSE(program, argument_count, arguments);
  if (!listen_address.empty()) RunServer(listen_address);
  LOCKSTEP_CHECK(!options.addresses.empty());
  RunClient(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return EXIT_FAILURE;
}
