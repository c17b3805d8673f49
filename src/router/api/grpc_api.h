#pragma once

#include <memory>
#include <span>

#include "net/address.h"
#include "net/security.h"
#include "router/api/bulk_call_runner.h"
#include "router/api/write_forwarder.h"
#include "router/routes_source.h"
#include "router/worker.h"

namespace lockstep::router {

// Serves SearchService, WriteService, health checking and reflection. Destroy it after the workers
// have stopped.
class GrpcApi {
 public:
  static absl::StatusOr<std::unique_ptr<GrpcApi>> Start(
      const Address& address, const Security& security, const RoutesSource& routes_source,
      const BulkCallRunner& bulk_runner, WriteForwarder& write_forwarder,
      std::span<const std::unique_ptr<Worker>> workers);
  virtual ~GrpcApi() = default;

  virtual uint16_t GetPort() const = 0;
  // Makes health checks fail from now on. Searches are still served.
  virtual void ReportNotServing() = 0;
  // Tells clients to use another router, and waits up to `timeout` for the calls in flight.
  virtual void DrainCalls(Duration timeout) = 0;
};

}  // namespace lockstep::router
