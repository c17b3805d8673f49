#include "simulation/simulated_cluster.h"

#include <numeric>

#include "change_log/log_keys.h"
#include "cluster/etcd/keys.h"
#include "controller/testing/test_versions.h"

namespace lockstep::simulation {
namespace {

// Marks a replica with * while it loads, - while it drains and > while it leaves.
std::string DescribeTable(const internal::RoutingTable& table) {
  const auto& rollouts = table.controller().rollouts();
  std::string text =
      fmt::format("table {}: entry {}, {}", table.number(), table.log_point().position(),
                  rollouts.empty() ? "" : v1::RolloutPhase_Name(rollouts.rbegin()->phase()));
  for (const cluster::Alias& alias : cluster::ListAliases(table)) {
    text +=
        fmt::format("; {}: active {:?}, previous {:?}, next {:?}", alias.GetName(),
                    alias.GetActive().name(), alias.GetPrevious().name(), alias.GetStaged().name());
  }
  for (const internal::NodeEntry& node : table.nodes()) {
    text += fmt::format("\n          {} {}{}{}:", node.name(), node.zone(),
                        node.suspect() ? " suspect" : "", node.draining() ? " draining" : "");
    for (const internal::Assignment& assignment : node.assignments()) {
      const char* mark = assignment.routable() ? "" : "*";
      text += fmt::format(" {}{}{}", assignment.segment_digest(),
                          assignment.draining() ? "-" : mark, assignment.leaving() ? ">" : "");
    }
  }
  return text;
}

}  // namespace

std::vector<std::string> ClusterShape::ListAliases() const {
  std::vector<std::string> aliases = {std::string(cluster::kDefaultAlias)};
  if (has_second_alias) aliases.emplace_back(kSecondAlias);
  return aliases;
}

std::vector<std::string> ClusterShape::ListSpaces() const {
  std::vector<std::string> spaces = {"model-a", "model-b", "model-c"};
  if (has_second_alias) spaces.insert(spaces.end(), {"model-d", "model-e", "model-f"});
  return spaces;
}

SimulatedCluster::SimulatedCluster(const ClusterShape& cluster_shape, uint64_t seed, bool traces)
    : shape(cluster_shape),
      scheduler(seed, traces),
      etcd(scheduler,
           [this, traces](const internal::RoutingTable& before,
                          const internal::RoutingTable& after) {
             if (traces) scheduler.TraceEvent("{}", DescribeTable(after));
             checker.CheckCommit(before, after);
           }),
      checker(scheduler, store, writes, nodes, routers, shape.core.placement) {
  const Services services{scheduler, etcd, bucket, members, processes};
  const std::vector<uint64_t> sizes = DrawSegmentSizes();
  const double steady_bytes = std::max<double>(
      std::ranges::max(sizes), std::reduce(sizes.begin(), sizes.end(), 0.0) *
                                   shape.core.placement.replicas / shape.node_count);
  const size_t alias_count = shape.ListAliases().size();
  for (uint32_t index = 0; index < shape.node_count; ++index) {
    const SimulatedNode::Options options{
        .name = fmt::format("node-{}", index),
        .zone = fmt::format("zone-{}", index % shape.zone_count),
        .limit_bytes = static_cast<uint64_t>(
            (steady_bytes * shape.memory_factor * alias_count) +
            ((std::ranges::max(sizes) - std::ranges::min(sizes)) * alias_count / 2.0)),
        .on_unload = [this](const auto& node,
                            const auto& digest) { checker.CheckUnload(node, digest); },
        .on_crash =
            [this](const SimulatedNode& node) {
              for (const auto& router : routers) router->BreakConnection(node);
            }};
    nodes[options.name] = std::make_unique<SimulatedNode>(services, store, options);
    members[options.name] = nodes[options.name].get();
  }
  for (int index = 0; index < 2; ++index) {
    routers.push_back(
        std::make_unique<SimulatedRouter>(services, nodes, fmt::format("router-{}", index)));
    members[routers.back()->GetName()] = routers.back().get();
    controllers.push_back(std::make_unique<SimulatedController>(
        services, fmt::format("controller-{}", index), shape.core));
  }
  processes.insert(members.begin(), members.end());
  for (const auto& controller : controllers) processes[controller->GetName()] = controller.get();
  bucket.on_put = [this, prefix = change_log::GetClusterPrefix(ServerOptions().cluster_name) +
                                  std::string(change_log::kEntryPrefix)](const std::string& key,
                                                                         std::string_view bytes) {
    if (!key.starts_with(prefix)) return;
    const change_log::EntryPointer entry = change_log::DecodeEntry(std::string(bytes)).value();
    scheduler.TraceEvent("the store has entry {}", entry->header.point().ShortDebugString());
    checker.RecordViolation(writes.RecordStoredEntry(entry->header));
    checker.RecordLoggedTable(entry->header.commands().table());
  };
  etcd.GetKeys().AddListener(cluster::kRouterKeyPrefix, [this](const cluster::EtcdEntry*) {
    scheduler.ScheduleEvent({}, [this] {
      for (const auto& router : routers) checker.CheckRouter(*router);
    });
  });
  for (const auto& [name, process] : processes) process->StartProcess();
}

SimulatedCluster::~SimulatedCluster() {
  for (const auto& [name, process] : processes) process->CrashProcess(/*loses_disk=*/false);
  scheduler.FinishTasks();
}

std::vector<uint64_t> SimulatedCluster::DrawSegmentSizes() {
  return controller::MakeSkewedSizes(shape.shard_count, shape.skew, scheduler.DrawIndex(1000));
}

}  // namespace lockstep::simulation
