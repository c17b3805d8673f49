#include "net/listener/client_listener.h"

#include <unistd.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <list>
#include <thread>

#include "net/acceptor.h"
#include "net/listener/client_connection.h"
#include "net/listener/refusals.h"
#include "net/socket.h"

namespace lockstep {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr size_t kDefaultMaxConnectionCount = 8192;
// Bounds the time to choose the connection that a new one replaces.
constexpr size_t kEvictionSampleCount = 32;

int SelectHttp2(SSL*, const unsigned char** selected, unsigned char* selected_size,
                const unsigned char* offered, unsigned int offered_size, void*) {
  static constexpr std::array<unsigned char, 3> kProtocols = {2, 'h', '2'};
  return SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                               kProtocols.data(), kProtocols.size(), offered,
                               offered_size) == OPENSSL_NPN_NEGOTIATED
             ? SSL_TLSEXT_ERR_OK
             : SSL_TLSEXT_ERR_ALERT_FATAL;
}

// The connections of one loop. Only `connection_count` is used by other threads.
struct LoopConnections {
  explicit LoopConnections(ListenerLoop owner) : loop(std::move(owner)) {}

  void AddConnection(tcp::socket socket, std::shared_ptr<asio::ssl::context> tls_context,
                     size_t max_count) {
    if (connections.size() >= max_count) EvictConnection();
    const auto position = connections.emplace(connections.end());
    const auto connection = std::make_shared<ClientConnection>(
        std::move(socket), std::move(tls_context), [this, position] {
          connections.erase(position);
          --connection_count;
        });
    *position = connection;
    connection->StartServing(loop.make_session);
  }

  void EvictConnection() {
    const auto sample_end =
        std::next(connections.begin(), std::min(kEvictionSampleCount, connections.size()));
    const auto evicted = std::ranges::min_element(connections.begin(), sample_end, {},
                                                  &ClientConnection::GetLastQueryTime);
    // Moves the connections before `evicted` to the end, so that the next sample has other ones.
    connections.splice(connections.end(), connections, connections.begin(), evicted);
    CountDisconnect(DisconnectReason::kLimit);
    std::shared_ptr(*evicted)->CloseSocket();
  }

  size_t GetConnectionCount() const { return connection_count; }

  const ListenerLoop loop;
  std::list<std::shared_ptr<ClientConnection>> connections;
  std::atomic<size_t> connection_count = 0;
};

class AsioClientListener final : public ClientListener {
 public:
  absl::Status StartListening(ListenerOptions options) {
    LOCKSTEP_ASSIGN_OR_RETURN(tls_context_,
                              MakeServerTlsContext(options.security, Audience::kClients));
    if (tls_context_ != nullptr && options.is_http2) {
      SSL_CTX_set_alpn_select_cb(tls_context_->native_handle(), SelectHttp2, nullptr);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(acceptor_,
                              Acceptor::Open(*options.loops.front().context, options.address));
    if (options.max_connection_count == 0) {
      options.max_connection_count =
          std::min<size_t>(kDefaultMaxConnectionCount, sysconf(_SC_OPEN_MAX) / 4);
    }
    max_count_per_loop_ = std::max<size_t>(1, options.max_connection_count / options.loops.size());
    accepts_connections_ = std::move(options.accepts_connections);
    for (ListenerLoop& loop : options.loops) groups_.emplace_back(std::move(loop));
    acceptor_->StartAccepting({.choose_context = [this]() -> auto& { return ChooseContext(); },
                               .on_socket = [this](tcp::socket socket) { AdoptSocket(socket); }});
    return absl::OkStatus();
  }

  uint16_t GetPort() const override { return acceptor_->GetPort(); }

  void DrainConnections() override {
    // Posting from the acceptor's thread orders each drain after the last connection's start.
    asio::post(*groups_.front().loop.context, [this] {
      for (LoopConnections& group : groups_) {
        asio::post(*group.loop.context, [&group] {
          for (const auto& connection : group.connections) connection->DrainCalls();
        });
      }
    });
  }

  void DrainCalls(TimePoint deadline) override {
    asio::post(*groups_.front().loop.context, [this] { acceptor_->ClosePort(); });
    DrainConnections();
    do {
      std::this_thread::sleep_for(kPollInterval);
    } while (std::ranges::any_of(groups_, &LoopConnections::GetConnectionCount) &&
             Clock::now() < deadline);
  }

 private:
  asio::io_context& ChooseContext() {
    chosen_group_ = &*std::ranges::min_element(groups_, {}, &LoopConnections::GetConnectionCount);
    return *chosen_group_->loop.context;
  }

  void AdoptSocket(tcp::socket& socket) {
    if (accepts_connections_ && !accepts_connections_()) return;
    ++chosen_group_->connection_count;
    asio::post(*chosen_group_->loop.context,
               [this, group = chosen_group_, socket = std::move(socket)]() mutable {
                 group->AddConnection(std::move(socket), tls_context_, max_count_per_loop_);
               });
  }

  std::shared_ptr<asio::ssl::context> tls_context_;
  std::unique_ptr<Acceptor> acceptor_;
  std::function<bool()> accepts_connections_;
  size_t max_count_per_loop_ = 0;
  std::list<LoopConnections> groups_;
  LoopConnections* chosen_group_ = nullptr;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ClientListener>> ClientListener::Start(ListenerOptions options) {
  RegisterRefusalMetrics();
  auto listener = std::make_unique<AsioClientListener>();
  LOCKSTEP_RETURN_IF_ERROR(listener->StartListening(std::move(options)));
  return listener;
}

}  // namespace lockstep
