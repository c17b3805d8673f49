#include "controller/core/known_routers.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

namespace lockstep::controller {
namespace {

// Bounds the table where routers return under new names. One entry stands for all older ones.
constexpr size_t kMaxAbsentRouterCount = 100;
constexpr const char* kOlderRoutersName = "older-routers";

bool HasReplacedNode(const TableUpdate& update) {
  return std::ranges::any_of(update.table.nodes(), [&](const internal::NodeEntry& node) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    return report != nullptr && !node.query_address().empty() &&
           report->query_address() != node.query_address();
  });
}

std::string_view RemoveLastPart(std::string_view text, char separator) {
  return text.substr(0, text.rfind(separator));
}

void MergeOlderRouters(std::vector<internal::KnownRouter>& routers) {
  std::ranges::stable_sort(routers, std::greater(), &internal::KnownRouter::lease_end_time_ms);
  for (; routers.size() > kMaxAbsentRouterCount; routers.pop_back()) {
    const internal::KnownRouter& oldest = routers.back();
    internal::KnownRouter& merged = routers[routers.size() - 2];
    merged.set_name(kOlderRoutersName);
    merged.clear_grpc_address();
    merged.clear_instance_id();
    // Keeps the entry last.
    merged.set_lease_end_time_ms(1);
    merged.set_has_stopped(merged.has_stopped() && oldest.has_stopped());
    merged.set_reads_blocked_ids(merged.reads_blocked_ids() && oldest.reads_blocked_ids());
    merged.set_may_use_replaced_node(merged.may_use_replaced_node() ||
                                     oldest.may_use_replaced_node());
  }
}

}  // namespace

internal::KnownRouter MakeKnownRouter(const std::string& name, const internal::RouterReport& report,
                                      const internal::ControllerState& state) {
  internal::KnownRouter router;
  router.set_name(name);
  router.set_grpc_address(report.grpc_address());
  router.set_instance_id(report.instance_id());
  router.set_has_stopped(report.stopping());
  router.set_reads_blocked_ids(report.has_blocklist_sequence());
  router.set_may_use_replaced_node(report.table_number() < state.node_replacement_table_number());
  return router;
}

bool IsSameRouter(const internal::KnownRouter& router, const internal::RouterReport& report) {
  const std::string& id = router.instance_id();
  if (router.grpc_address() == report.grpc_address()) return true;

  if (!id.empty() && id == report.instance_id()) return true;
  // With the default --grpc-port, every restart changes the port.
  if (RemoveLastPart(router.name(), '@') != report.name() ||
      RemoveLastPart(router.grpc_address(), ':') != RemoveLastPart(report.grpc_address(), ':')) {
    return false;
  }
  // The previous release reports no id, so its shutdown is the only evidence of an upgrade.
  if (id.empty()) return router.has_stopped();
  return !report.instance_id().empty() &&
         RemoveLastPart(id, '/') != RemoveLastPart(report.instance_id(), '/');
}

void UpdateKnownRouters(TableUpdate& update) {
  const bool has_replaced_node = HasReplacedNode(update);
  internal::ControllerState& state = update.GetMutableState();
  if (has_replaced_node) state.set_node_replacement_table_number(update.table.number());
  std::map<std::string, internal::KnownRouter> routers;
  for (const auto& [name, report] : update.reports.routers) {
    // A backup of etcd includes the reports of routers that have been removed since.
    if (report->table_number() < state.adoption_table_number() &&
        std::ranges::count(state.routers(), name, &internal::KnownRouter::name) == 0) {
      continue;
    }
    routers[name] = MakeKnownRouter(name, *report, state);
  }
  std::vector<internal::KnownRouter> absent_routers;
  for (internal::KnownRouter router : update.GetState().routers()) {
    const auto is_same = [&](const auto& report) { return IsSameRouter(router, *report); };
    if (std::ranges::any_of(update.reports.routers | std::views::values, is_same)) continue;
    // A replacement that started within the lease of `router` keeps the key NAME@ADDRESS.
    const auto has_name = [&](const auto& report) { return report->name() == router.name(); };
    if (routers.contains(router.name()) ||
        std::ranges::any_of(update.reports.routers | std::views::values, has_name)) {
      router.set_name(fmt::format("{}@{}", router.name(), router.grpc_address()));
    }
    if (router.lease_end_time_ms() == 0) router.set_lease_end_time_ms(update.wall_time_ms);
    if (has_replaced_node) router.set_may_use_replaced_node(true);
    absent_routers.push_back(std::move(router));
  }
  MergeOlderRouters(absent_routers);
  for (const internal::KnownRouter& router : absent_routers) routers[router.name()] = router;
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
