#include "router/api/grpc_api.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <list>
#include <thread>

#include "net/grpc_server/connection.h"
#include "net/socket.h"
#include "router/api/grpc_services.h"

namespace lockstep::router {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);

// gRPC clients refuse a TLS server that does not select HTTP/2.
int SelectHttp2(SSL*, const unsigned char** selected, unsigned char* selected_size,
                const unsigned char* offered, unsigned int offered_size, void*) {
  static constexpr std::array<unsigned char, 3> kProtocols = {2, 'h', '2'};
  return SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                               kProtocols.data(), kProtocols.size(), offered,
                               offered_size) == OPENSSL_NPN_NEGOTIATED
             ? SSL_TLSEXT_ERR_OK
             : SSL_TLSEXT_ERR_ALERT_FATAL;
}

// The client connections of one worker. Only `connection_count` is used by other threads.
struct WorkerConnections {
  WorkerConnections(Worker& owner, const RoutesSource& routes_source, const std::string& token)
      : worker(owner), services(owner, routes_source, token) {}

  void AddConnection(tcp::socket socket, std::shared_ptr<asio::ssl::context> tls_context) {
    const auto position = connections.emplace(connections.end());
    const auto connection = std::make_shared<rpc::Connection>(
        std::move(socket), std::move(tls_context), [this, position] {
          connections.erase(position);
          --connection_count;
        });
    *position = connection;
    connection->StartServing(services.GetMethods());
  }

  void DrainCalls() {
    for (const auto& connection : connections) connection->DrainCalls();
    services.StartDraining();
  }

  Worker& worker;
  GrpcServices services;
  std::list<std::shared_ptr<rpc::Connection>> connections;
  std::atomic<size_t> connection_count = 0;
};

// Accepts on the first worker's thread, and gives each connection to the worker that has the
// fewest.
class EventLoopApi final : public GrpcApi {
 public:
  EventLoopApi(tcp::acceptor acceptor, std::shared_ptr<asio::ssl::context> tls_context)
      : acceptor_(std::move(acceptor)),
        port_(acceptor_.local_endpoint().port()),
        tls_context_(std::move(tls_context)),
        retry_timer_(acceptor_.get_executor()) {}

  void StartServing(std::span<const std::unique_ptr<Worker>> workers,
                    const RoutesSource& routes_source, const std::string& token) {
    for (const std::unique_ptr<Worker>& worker : workers) {
      WorkerConnections& group = groups_.emplace_back(*worker, routes_source, token);
      asio::post(worker->GetContext(), [&group] {
        group.worker.SetRoutesHandler([&group] { group.services.NotifyWatchers(); });
      });
    }
    asio::post(acceptor_.get_executor(), [this] { AcceptConnection(); });
  }

  uint16_t GetPort() const override { return port_; }

  void DrainCalls(Duration timeout) override {
    // Posting from the acceptor's thread orders each drain after the last connection's start.
    asio::post(acceptor_.get_executor(), [this] {
      acceptor_.close();
      for (WorkerConnections& group : groups_) {
        asio::post(group.worker.GetContext(), [&group] { group.DrainCalls(); });
      }
    });
    const TimePoint deadline = Clock::now() + timeout;
    do {
      std::this_thread::sleep_for(kPollInterval);
    } while (std::ranges::any_of(groups_, GetConnectionCount) && Clock::now() < deadline);
  }

 private:
  static size_t GetConnectionCount(const WorkerConnections& group) {
    return group.connection_count;
  }

  void AcceptConnection() {
    WorkerConnections& group = *std::ranges::min_element(groups_, {}, GetConnectionCount);
    acceptor_.async_accept(group.worker.GetContext(), [this, &group](
                                                          const boost::system::error_code& error,
                                                          tcp::socket socket) {
      if (!acceptor_.is_open()) return;
      if (error) {
        // Without a pause, a process that is out of descriptors would spin.
        retry_timer_.expires_after(kPollInterval);
        return retry_timer_.async_wait([this](const auto&) { AcceptConnection(); });
      }
      ++group.connection_count;
      asio::post(group.worker.GetContext(), [this, &group, socket = std::move(socket)]() mutable {
        group.AddConnection(std::move(socket), tls_context_);
      });
      AcceptConnection();
    });
  }

  tcp::acceptor acceptor_;
  const uint16_t port_;
  const std::shared_ptr<asio::ssl::context> tls_context_;
  asio::steady_timer retry_timer_;
  std::list<WorkerConnections> groups_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<GrpcApi>> GrpcApi::Start(
    const Address& address, const Security& security, const RoutesSource& routes_source,
    std::span<const std::unique_ptr<Worker>> workers) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::shared_ptr<asio::ssl::context> tls_context,
                            MakeServerTlsContext(security, Audience::kClients));
  if (tls_context != nullptr) {
    SSL_CTX_set_alpn_select_cb(tls_context->native_handle(), SelectHttp2, nullptr);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(tcp::acceptor acceptor,
                            OpenAcceptor(workers.front()->GetContext(), address));
  auto api = std::make_unique<EventLoopApi>(std::move(acceptor), tls_context);
  api->StartServing(workers, routes_source, security.search_token);
  return api;
}

}  // namespace lockstep::router
