#include "controller/core/known_routers.h"

#include <algorithm>
#include <map>
#include <set>

namespace lockstep::controller {
namespace {

// Bounds the list where routers are killed and return under new names.
constexpr int64_t kMaxAbsenceMs = int64_t{24} * 3'600'000;

}  // namespace

void UpdateKnownRouters(TableUpdate& update) {
  std::map<std::string, internal::KnownRouter> routers;
  std::set<std::string> live_addresses;
  for (const auto& [name, report] : update.reports.routers) {
    live_addresses.insert(report->grpc_address());
    if (report->stopping()) continue;
    routers[name].set_name(name);
    routers[name].set_grpc_address(report->grpc_address());
  }
  for (internal::KnownRouter router : update.GetState().routers()) {
    if (update.reports.routers.contains(router.name()) ||
        live_addresses.contains(router.grpc_address())) {
      continue;
    }
    if (router.lease_end_time_ms() == 0) router.set_lease_end_time_ms(update.wall_time_ms);
    if (update.wall_time_ms - router.lease_end_time_ms() < kMaxAbsenceMs) {
      routers[router.name()] = router;
    }
  }
  auto& stored = *update.GetMutableState().mutable_routers();
  stored.Clear();
  for (auto& [name, router] : routers) *stored.Add() = std::move(router);
}

bool RemoveKnownRouter(TableUpdate& update, const std::string& name) {
  auto& routers = *update.GetMutableState().mutable_routers();
  const auto router = std::ranges::find(routers, name, &internal::KnownRouter::name);
  if (router == routers.end() || update.reports.routers.contains(name)) return false;
  routers.erase(router);
  return true;
}

}  // namespace lockstep::controller
