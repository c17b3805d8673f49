#include "net/listener/refusals.h"

#include <vector>

#include "common/metrics.h"

namespace lockstep {
namespace {

// In the order of the enumerators.
struct Counters {
  Counters() {
    for (const char* protocol : {"grpc", "http"}) {
      std::vector<prometheus::Counter*>& counters = requests.emplace_back();
      for (const char* reason :
           {"unauthenticated", "malformed", "too_large", "memory_limit", "unknown_method"}) {
        counters.push_back(&GetCounter("lockstep_refused_requests_total",
                                       "Requests refused before they reached a service.",
                                       {{"protocol", protocol}, {"reason", reason}}));
      }
    }
    for (const char* reason : {"limit", "protocol_error", "stalled"}) {
      connections.push_back(&GetCounter("lockstep_refused_connections_total",
                                        "Client connections that the process closed.",
                                        {{"reason", reason}}));
    }
  }

  std::vector<std::vector<prometheus::Counter*>> requests;
  std::vector<prometheus::Counter*> connections;
};

const Counters& GetCounters() {
  static const Counters counters;
  return counters;
}

}  // namespace

void RegisterRefusalMetrics() { GetCounters(); }

absl::Status CountRefusal(Protocol protocol, RefusalReason reason, absl::Status status) {
  if (!status.ok()) {
    GetCounters().requests[static_cast<size_t>(protocol)][static_cast<size_t>(reason)]->Increment();
  }
  return status;
}

absl::Status CountBadRequest(Protocol protocol, absl::Status status) {
  const RefusalReason reason =
      absl::IsResourceExhausted(status) ? RefusalReason::kTooLarge : RefusalReason::kMalformed;
  return CountRefusal(protocol, reason, std::move(status));
}

void CountDisconnect(DisconnectReason reason) {
  GetCounters().connections[static_cast<size_t>(reason)]->Increment();
}

uint64_t GetRefusedRequestCount() {
  double count = 0;
  for (const std::vector<prometheus::Counter*>& counters : GetCounters().requests) {
    for (size_t reason = 0; reason < counters.size(); ++reason) {
      if (RefusalReason(reason) != RefusalReason::kUnknownMethod)
        count += counters[reason]->Value();
    }
  }
  return static_cast<uint64_t>(count);
}

}  // namespace lockstep
