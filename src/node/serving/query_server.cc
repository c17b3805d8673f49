#include "node/serving/query_server.h"

#include <algorithm>

#include "net/socket.h"

namespace lockstep::node {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

// Longer than a router's own timeout, so that a paused router finds its connections open.
constexpr Duration kSilenceTimeout = 30s;
// Covers the sub-queries that a router sent before it saw the stopping flag.
constexpr Duration kDrainQuietPeriod = 100ms;

}  // namespace

absl::StatusOr<std::unique_ptr<QueryServer>> QueryServer::Start(
    const QueryServerOptions& options, ReplicaSnapshotHolder& snapshot_holder,
    const FaultInjector& faults, QueryStatistics& statistics) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto tls_context,
                            MakeServerTlsContext(options.security, Audience::kCluster));
  std::unique_ptr<QueryServer> server(new QueryServer(snapshot_holder, statistics));
  server->scheduler_.emplace(options.thread_count, faults,
                             std::bind_front(&QueryServer::RouteFinishedTasks, server.get()));
  const QueryLoop::Dependencies dependencies{
      .snapshot_holder = snapshot_holder,
      .faults = faults,
      .statistics = statistics,
      .scheduler = *server->scheduler_,
      .connection_options = {.tls_context = tls_context, .silence_timeout = kSilenceTimeout},
      .on_newer_table = options.on_newer_table};
  std::vector<asio::io_context*> contexts = options.shared_contexts;
  if (contexts.empty()) contexts.resize(options.thread_count);
  for (uint32_t i = 0; i < contexts.size(); ++i) {
    server->loops_.push_back(std::make_unique<QueryLoop>(i, contexts[i], dependencies));
  }
  asio::io_context& context = server->loops_.back()->GetContext();
  LOCKSTEP_ASSIGN_OR_RETURN(server->acceptor_, Acceptor::Open(context, options.address));
  server->port_ = server->acceptor_->GetPort();
  snapshot_holder.SetLogListener([&loops = server->loops_] {
    for (const auto& loop : loops) loop->AnnounceLogEnd();
  });
  server->StartAccepting();
  return server;
}

QueryServer::~QueryServer() {
  snapshot_holder_.SetLogListener(nullptr);
  for (const auto& loop : loops_) loop->StopThread();
  scheduler_.reset();
  acceptor_.reset();
}

void QueryServer::AnnounceStopping() {
  for (const auto& loop : loops_) loop->AnnounceStopping();
}

void QueryServer::DrainQueries(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (CountConnections() > 0 && Clock::now() < deadline) {
    const uint64_t finished_count = statistics_.GetTotals().finished_count;
    std::this_thread::sleep_for(kDrainQuietPeriod);
    if (statistics_.GetTotals().received_count == finished_count) return;
  }
}

void QueryServer::StartAccepting() {
  const auto choose_context = [this]() -> asio::io_context& {
    chosen_loop_ = std::ranges::min_element(loops_, {}, &QueryLoop::GetConnectionCount)->get();
    return chosen_loop_->GetContext();
  };
  acceptor_->StartAccepting({choose_context, [this](asio::ip::tcp::socket socket) {
                               chosen_loop_->AdoptSocket(std::move(socket));
                             }});
}

void QueryServer::RouteFinishedTasks(std::vector<TaskPointer> tasks) {
  // The tasks of a cohort are from one frame.
  QueryLoop& loop = *loops_[tasks.front()->loop_index];
  loop.DeliverTasks(std::move(tasks));
}

size_t QueryServer::CountConnections() const {
  size_t connection_count = 0;
  for (const auto& loop : loops_) connection_count += loop->GetConnectionCount();
  return connection_count;
}

}  // namespace lockstep::node
