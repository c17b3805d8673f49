#include "net/port_probe.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <list>

#include "net/resolver.h"

namespace lockstep {

bool IsConnectionRefused(const std::string& address, Duration timeout) {
  namespace asio = boost::asio;
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  if (!parsed.ok()) return false;
  asio::io_context context(1);
  auto resolution = asio::make_work_guard(context);
  std::list<asio::ip::tcp::socket> sockets;
  size_t refused_count = 0;
  const auto connect_to_all = [&](const boost::system::error_code&, const Endpoints& endpoints) {
    for (const auto& endpoint : endpoints) {
      sockets.emplace_back(context).async_connect(endpoint, [&](const auto& error) {
        if (error == asio::error::connection_refused) ++refused_count;
      });
    }
    resolution.reset();
  };
  ResolveAddress(context.get_executor(), *parsed, connect_to_all);
  context.run_for(timeout);
  return refused_count > 0 && refused_count == sockets.size();
}

}  // namespace lockstep
