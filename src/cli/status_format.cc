#include "cli/status_format.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <vector>

#include "absl/time/time.h"
#include "common/logging.h"
#include "common/units.h"
#include "net/enum_names.h"

namespace lockstep::cli {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Converts a singular field, or element `index` of a repeated one.
nlohmann::ordered_json ConvertValue(const Message& message, const FieldDescriptor* field,
                                    int index) {
  const auto& reflection = *message.GetReflection();
#define LOCKSTEP_GET_VALUE(Type)                                              \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return LOCKSTEP_GET_VALUE(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return LOCKSTEP_GET_VALUE(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return LOCKSTEP_GET_VALUE(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return LOCKSTEP_GET_VALUE(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return LOCKSTEP_GET_VALUE(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return LOCKSTEP_GET_VALUE(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return LOCKSTEP_GET_VALUE(Bool);
    case FieldDescriptor::CPPTYPE_STRING:
      return LOCKSTEP_GET_VALUE(String);
    case FieldDescriptor::CPPTYPE_ENUM:
      return GetEnumName(*LOCKSTEP_GET_VALUE(Enum));
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ConvertToJson(LOCKSTEP_GET_VALUE(Message));
  }
#undef LOCKSTEP_GET_VALUE
  return nullptr;
}

std::string FormatVersion(const v1::VersionStatus& version) {
  std::string text = fmt::format(
      "{} (space {}, {} items x {}, {} {}, {} shards, {}, at least {} serving replicas a shard",
      version.version(), version.space(), version.item_count(), version.dimension(),
      version.index_type(), version.metric(), version.shard_count(),
      FormatSize(version.index_bytes()), version.min_serving_replica_count());
  if (version.has_recall())
    text += fmt::format(", recall {:.3f} at build", version.recall().mean());
  if (version.missing_vector_count() > 0)
    text += fmt::format(", {} missing vectors", version.missing_vector_count());
  if (!version.fallback_reason().empty())
    text += "; exact in place of ivf: " + version.fallback_reason();
  return text + ")";
}

// Returns, for example, "8 v1 serving, 2 v2 warming".
std::string SummarizeReplicas(const v1::NodeStatus& node) {
  std::map<std::pair<std::string, v1::ReplicaState>, uint32_t> counts;
  for (const v1::ReplicaStatus& replica : node.replicas()) {
    ++counts[{replica.version(), replica.state()}];
  }
  std::vector<std::string> groups;
  groups.reserve(counts.size() + 1);
  for (const auto& [key, count] : counts) {
    groups.push_back(fmt::format("{} {} {}", count, key.first, GetEnumName(key.second)));
  }
  if (!node.auxiliary_replicas().empty())
    groups.push_back(fmt::format("{} auxiliary", node.auxiliary_replicas_size()));
  return groups.empty() ? "none" : fmt::to_string(fmt::join(groups, ", "));
}

std::string FormatTime(int64_t time_ms) {
  return absl::FormatTime("%FT%TZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
}

std::string FormatLoad(const v1::ClusterStatus& status) {
  if (status.routers().empty()) return "unknown";
  return fmt::format(
      "{:.0f} answered, {:.0f} failed and {:.0f} rejected a second; {:.0f} on the previous version",
      status.query_qps(), std::ceil(status.failed_qps() + status.wrong_space_qps()),
      std::ceil(status.rejected_qps()), status.fallback_qps());
}

std::string FormatSpace(const v1::SpaceStatus& space) {
  std::string check = fmt::format("{} probes", space.probe_count());
  if (space.probe_count() == 0) check = space.unverified() ? "unverified" : "no probes";
  return fmt::format("{} (dimension {}, {})", space.name(), space.dimension(), check);
}

void AddAliasRows(const v1::AliasStatus& alias, Table& rows) {
  rows.push_back({"active", alias.has_active() ? FormatVersion(alias.active()) : "none"});
  if (alias.has_previous()) rows.push_back({"previous", FormatVersion(alias.previous())});
  if (alias.has_next()) rows.push_back({"next", FormatVersion(alias.next())});
  if (alias.has_rollout()) {
    std::string text = FormatRollout(alias.rollout());
    if (alias.rollout().phase() == v1::ROLLOUT_PHASE_REJECTED)
      text += "; started at " + FormatTime(alias.rollout().start_time_ms());
    rows.push_back({"rollout", text});
  }
  for (const v1::LiveRecall& recall : alias.live_recall()) {
    rows.push_back(
        {"live recall", fmt::format("{:.3f} +- {:.3f} on {} {} queries", recall.mean(),
                                    recall.standard_error(), recall.query_count(), recall.kind())});
  }
}

Table ListSummaryRows(const v1::ClusterStatus& status) {
  Table rows = {{"epoch", fmt::format("{} (controller {})", status.epoch(), status.leader())}};
  for (const v1::AliasStatus& alias : status.aliases()) {
    if (status.aliases_size() > 1) rows.push_back({"alias", alias.alias()});
    AddAliasRows(alias, rows);
  }
  for (const v1::RefusedRollout& refusal : status.refused_rollouts()) {
    rows.push_back({"refused", fmt::format("{} at {} ({}, alias {}): {}", refusal.version(),
                                           FormatTime(refusal.time_ms()), refusal.command(),
                                           refusal.alias(), refusal.reason())});
  }
  rows.push_back({"log", status.log_position() == 0
                             ? "position unknown"
                             : fmt::format("position {}", status.log_position())});
  for (const v1::SpaceStatus& space : status.spaces())
    rows.push_back({"space", FormatSpace(space)});
  rows.push_back({"load", FormatLoad(status)});
  if (status.full_capacity_qps() > 0) {
    // They are equal if a node is already missing or far too slow, or if shards have one replica.
    const std::string failure_text =
        status.capacity_qps() < status.full_capacity_qps()
            ? fmt::format(", and {:.0f} with one node down", status.capacity_qps())
            : "";
    rows.push_back(
        {"capacity", fmt::format("{:.0f} QPS{}; the 24-hour peak is {:.0f}",
                                 status.full_capacity_qps(), failure_text, status.peak_qps())});
  }
  rows.push_back({"blocklist", fmt::format("{} ids", status.blocked_id_count())});
  for (const v1::Problem& problem : status.problems()) {
    rows.push_back({problem.critical() ? "critical" : "warning", problem.message()});
  }
  return rows;
}

Table ListRouterRows(const v1::ClusterStatus& status) {
  Table rows = {{"ROUTER", "ADDRESS", "EPOCH", "QPS", "FAILED", "REJECTED", "FALLBACK QPS", "P99"}};
  for (const v1::RouterStatus& router : status.routers()) {
    rows.push_back(
        {router.name(), router.grpc_address(), router.epoch_confirmed() ? "current" : "behind",
         fmt::format("{:.0f}", router.query_qps()),
         fmt::format("{:.0f}", std::ceil(router.failed_qps() + router.wrong_space_qps())),
         fmt::format("{:.0f}", std::ceil(router.rejected_qps())),
         fmt::format("{:.0f}", router.fallback_qps()),
         router.query_qps() > 0 ? fmt::format("{:.1f}ms", router.p99_ms()) : "-"});
  }
  for (const v1::RouterStatus& router : status.missing_routers()) {
    rows.push_back({router.name(), router.grpc_address(), "down", "-", "-", "-", "-", "-"});
  }
  return rows;
}

Table ListNodeRows(const v1::ClusterStatus& status) {
  Table rows = {
      {"NODE", "ZONE", "STATE", "INDEX", "PEAK", "LIMIT", "CHANGES", "LOG", "LAG", "REPLICAS"}};
  for (const v1::NodeStatus& node : status.nodes()) {
    rows.push_back(
        {node.name(), node.zone(),
         fmt::format("{}{}", node.live() ? "live" : "down", node.draining() ? ", draining" : ""),
         FormatSize(node.index_bytes()), FormatSize(node.peak_index_bytes()),
         FormatSize(node.index_memory_limit_bytes()), FormatSize(node.live_bytes()),
         FormatSize(node.log_disk_bytes()), node.live() ? std::to_string(node.log_lag()) : "-",
         SummarizeReplicas(node)});
  }
  return rows;
}

}  // namespace

std::string FormatTable(Table rows) {
  std::vector<size_t> widths(rows.front().size());
  for (auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = EscapeControlCharacters(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

nlohmann::ordered_json ConvertToJson(const Message& message) {
  const auto& reflection = *message.GetReflection();
  nlohmann::ordered_json object = nlohmann::ordered_json::object();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const FieldDescriptor* const field = message.GetDescriptor()->field(field_index);
    nlohmann::ordered_json& value = object[field->name()];
    if (field->is_repeated()) {
      value = nlohmann::ordered_json::array();
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        value.push_back(ConvertValue(message, field, index));
      }
    } else if (!field->has_presence() || reflection.HasField(message, field)) {
      value = ConvertValue(message, field, 0);
    }
  }
  return object;
}

std::string FormatRollout(const v1::Rollout& rollout) {
  std::string text = fmt::format("{}: {}", rollout.version(), GetEnumName(rollout.phase()));
  if (rollout.epoch() != 0) text += fmt::format(", epoch {}", rollout.epoch());
  if (rollout.planned_replica_count() != 0) {
    text += fmt::format(", {} of {} replicas warm", rollout.warm_replica_count(),
                        rollout.planned_replica_count());
  }
  if (!rollout.waiting_for().empty()) text += "; waiting for " + rollout.waiting_for();
  if (!rollout.reason().empty()) text += "; " + rollout.reason();
  return text;
}

std::string FormatClusterStatus(const v1::ClusterStatus& status) {
  return fmt::format("{}\n{}\n{}", FormatTable(ListSummaryRows(status)),
                     FormatTable(ListRouterRows(status)), FormatTable(ListNodeRows(status)));
}

std::string FormatAliases(const v1::ClusterStatus& status) {
  const auto format_version = [](const v1::VersionStatus& version) {
    return version.version().empty()
               ? "-"
               : fmt::format("{} (space {})", version.version(), version.space());
  };
  Table rows = {{"ALIAS", "ACTIVE", "PREVIOUS", "NEXT", "ROLLOUT"}};
  for (const v1::AliasStatus& alias : status.aliases()) {
    rows.push_back({alias.alias(), format_version(alias.active()), format_version(alias.previous()),
                    format_version(alias.next()),
                    alias.has_rollout() ? FormatRollout(alias.rollout()) : "-"});
  }
  return FormatTable(rows);
}

std::string FormatHistory(const v1::ClusterStatus& status) {
  Table rows = {{"EPOCH", "TIME", "CAUSE", "VERSION", "SPACE", "ALIAS"}};
  for (const v1::Activation& activation : status.history()) {
    rows.push_back({std::to_string(activation.epoch()), FormatTime(activation.time_ms()),
                    activation.rollback() ? "rollback" : "rollout", activation.version(),
                    activation.space(), activation.alias()});
  }
  return FormatTable(rows);
}

std::string FormatRolloutPlan(const v1::RolloutPlan& plan) {
  Table waves = {{"WAVE", "WHEN", "UNLOADED REPLICAS", "LOADED REPLICAS", "LOADED BYTES",
                  "CAPACITY QPS", "WITH ALL NODES"}};
  for (const v1::PlannedWave& wave : plan.waves()) {
    waves.push_back({std::to_string(waves.size()),
                     wave.after_activation() ? "after activation" : "before activation",
                     std::to_string(wave.unloaded_replica_count()),
                     std::to_string(wave.loaded_replica_count()), FormatSize(wave.loaded_bytes()),
                     fmt::format("{:.0f}", wave.capacity_qps()),
                     fmt::format("{:.0f}", wave.full_capacity_qps())});
  }
  Table nodes = {{"NODE", "NOW", "PEAK", "FINAL", "LIMIT"}};
  for (const v1::PlannedNode& node : plan.nodes()) {
    nodes.push_back({node.name(), FormatSize(node.index_bytes()),
                     FormatSize(node.peak_index_bytes()), FormatSize(node.final_index_bytes()),
                     FormatSize(node.index_memory_limit_bytes())});
  }
  Table checks = {{"CONTENT CHECK", "VALUE", "LIMIT", "RESULT", "DETAILS"}};
  for (const v1::ContentCheck& check : plan.content_checks()) {
    checks.push_back({check.name(), fmt::format("{:.3g}%", 100 * check.value()),
                      fmt::format("{:.3g}%", 100 * check.limit()),
                      check.exceeded() ? "exceeded" : "ok", check.description()});
  }
  return fmt::format(
      "{} changes {} of {} shards in {} waves\n\n{}\nWith one node down, the capacity is now "
      "{:.0f} QPS, for a peak of {:.0f} QPS.\n\n{}{}",
      plan.version(), plan.changed_segment_count(), plan.shard_count(), plan.waves_size(),
      FormatTable(waves), plan.capacity_qps(), plan.peak_qps(), FormatTable(nodes),
      plan.content_checks().empty() ? "" : "\n" + FormatTable(checks));
}

}  // namespace lockstep::cli
