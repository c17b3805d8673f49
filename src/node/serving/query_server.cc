#include "node/serving/query_server.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "net/socket.h"

namespace lockstep::node {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

// Longer than a router's own timeout, so that a paused router finds its connections open.
constexpr Duration kSilenceTimeout = 30s;
// An accept fails at once for as long as the process has no free descriptor.
constexpr Duration kAcceptRetryDelay = 100ms;
// Covers the sub-queries that a router sent before it saw the stopping flag.
constexpr Duration kDrainQuietPeriod = 100ms;

}  // namespace

absl::StatusOr<std::unique_ptr<QueryServer>> QueryServer::Start(const QueryServerOptions& options,
                                                                const CatalogHolder& catalog,
                                                                const FaultInjector& faults,
                                                                QueryStatistics& statistics) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto tls_context,
                            MakeServerTlsContext(options.security, Audience::kCluster));
  std::unique_ptr<QueryServer> server(new QueryServer(statistics));
  server->pool_.emplace(options.thread_count, faults,
                        std::bind_front(&QueryServer::RouteFinishedTasks, server.get()));
  const QueryLoop::Dependencies dependencies{
      .catalog = catalog,
      .faults = faults,
      .statistics = statistics,
      .pool = *server->pool_,
      .connection_options = {.tls_context = tls_context, .silence_timeout = kSilenceTimeout},
      .on_newer_table = options.on_newer_table,
      .inline_time_slice = options.inline_time_slice};
  std::vector<asio::io_context*> contexts = options.shared_contexts;
  if (contexts.empty()) contexts.resize(options.thread_count);
  for (uint32_t i = 0; i < contexts.size(); ++i) {
    server->loops_.push_back(std::make_unique<QueryLoop>(i, contexts[i], dependencies));
  }
  asio::io_context& context = server->loops_.back()->GetContext();
  LOCKSTEP_ASSIGN_OR_RETURN(server->acceptor_, OpenAcceptor(context, options.address));
  server->port_ = server->acceptor_->local_endpoint().port();
  asio::post(context, [raw_server = server.get()] { raw_server->AcceptNextConnection(); });
  return server;
}

QueryServer::~QueryServer() {
  for (const auto& loop : loops_) loop->StopThread();
  pool_.reset();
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

void QueryServer::AcceptNextConnection() {
  // The loop is chosen after the accept, when the connection counts are current.
  acceptor_->async_wait(asio::socket_base::wait_read, [this](boost::system::error_code error) {
    QueryLoop& loop = **std::ranges::min_element(loops_, {}, &QueryLoop::GetConnectionCount);
    asio::ip::tcp::socket socket(loop.GetContext());
    if (!error) std::ignore = acceptor_->non_blocking(true, error);
    if (!error) std::ignore = acceptor_->accept(socket, error);
    if (!error) loop.AdoptSocket(std::move(socket));
    if (!error || error == asio::error::would_block) return AcceptNextConnection();
    GetCounter("lockstep_node_accept_errors_total", "Failed accepts on the query port.")
        .Increment();
    auto timer = std::make_shared<asio::steady_timer>(acceptor_->get_executor(), kAcceptRetryDelay);
    timer->async_wait([this, timer](const boost::system::error_code&) { AcceptNextConnection(); });
  });
}

void QueryServer::RouteFinishedTasks(std::vector<TaskPointer> tasks) {
  std::vector<std::vector<TaskPointer>> tasks_by_loop(loops_.size());
  for (TaskPointer& task : tasks) tasks_by_loop[task->loop_index].push_back(std::move(task));
  for (size_t i = 0; i < loops_.size(); ++i) {
    if (!tasks_by_loop[i].empty()) loops_[i]->DeliverTasks(std::move(tasks_by_loop[i]));
  }
}

size_t QueryServer::CountConnections() const {
  size_t connection_count = 0;
  for (const auto& loop : loops_) connection_count += loop->GetConnectionCount();
  return connection_count;
}

}  // namespace lockstep::node
