#include "net/acceptor.h"

#include <boost/asio/post.hpp>

#include "common/metrics.h"
#include "net/socket.h"

namespace lockstep {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

absl::StatusOr<std::unique_ptr<Acceptor>> Acceptor::Open(asio::io_context& context,
                                                         const Address& address) {
  LOCKSTEP_ASSIGN_OR_RETURN(tcp::acceptor acceptor, OpenAcceptor(context, address));
  return std::make_unique<Acceptor>(std::move(acceptor));
}

Acceptor::Acceptor(tcp::acceptor acceptor)
    : acceptor_(std::move(acceptor)),
      port_(acceptor_.local_endpoint().port()),
      retry_timer_(acceptor_.get_executor()) {
  acceptor_.non_blocking(true);
}

void Acceptor::StartAccepting(Handlers handlers) {
  handlers_ = std::move(handlers);
  asio::post(acceptor_.get_executor(), [this] { WaitForConnection(); });
}

// The loop is chosen after the wait, when the connection counts of the loops are current.
void Acceptor::WaitForConnection() {
  acceptor_.async_wait(tcp::acceptor::wait_read, [this](const error_code&) { AcceptConnection(); });
}

void Acceptor::AcceptConnection() {
  if (!acceptor_.is_open()) return;
  tcp::socket socket(handlers_.choose_context());
  error_code error;
  std::ignore = acceptor_.accept(socket, error);
  if (!error) {
    backoff_.Reset();
    handlers_.on_socket(std::move(socket));
  }
  if (!error || error == asio::error::would_block) return WaitForConnection();
  GetCounter("lockstep_accept_errors_total", "Failed accepts, as for lack of descriptors.")
      .Increment();
  retry_timer_.expires_after(backoff_.TakeDelay());
  retry_timer_.async_wait([this](const error_code&) { AcceptConnection(); });
}

}  // namespace lockstep
