#include "controller/leader/address_probe.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <chrono>
#include <list>

#include "net/address.h"

namespace lockstep::controller {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// A takedown takes this long while the host of a stopped node is down.
constexpr std::chrono::milliseconds kProbeTimeout(250);

class Probe {
 public:
  Probe(boost::asio::io_context& context, std::string address, ProbeResult& result)
      : address_(std::move(address)), result_(result), resolver_(context), socket_(context) {
    const Address parsed = ParseAddress(address_).value_or(Address());
    resolver_.async_resolve(parsed.host, std::to_string(parsed.port),
                            std::bind_front(&Probe::ConnectSocket, this));
  }

 private:
  void ConnectSocket(const error_code& error, const tcp::resolver::results_type& endpoints) {
    if (error) return;
    boost::asio::async_connect(socket_, endpoints, std::bind_front(&Probe::RecordOutcome, this));
  }

  void RecordOutcome(const error_code& error, const tcp::endpoint& /*endpoint*/) {
    if (error == boost::asio::error::connection_refused) result_.refused_addresses.insert(address_);
    if (error) return;
    result_.open_addresses.insert(address_);
    // A proxy accepts the connection, and closes it if its target is down.
    socket_.async_read_some(boost::asio::buffer(&first_byte_, 1),
                            [this](const error_code& read_error, size_t /*byte_count*/) {
                              if (read_error) result_.open_addresses.erase(address_);
                            });
  }

  const std::string address_;
  ProbeResult& result_;
  tcp::resolver resolver_;
  tcp::socket socket_;
  char first_byte_ = 0;
};

}  // namespace

ProbeResult ProbeAddresses(const std::set<std::string>& addresses) {
  ProbeResult result;
  if (addresses.empty()) return result;
  boost::asio::io_context context;
  std::list<Probe> probes;
  for (const std::string& address : addresses) probes.emplace_back(context, address, result);
  context.run_for(kProbeTimeout);
  return result;
}

}  // namespace lockstep::controller
