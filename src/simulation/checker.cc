#include "simulation/checker.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace lockstep::simulation {
namespace {

using Versions = google::protobuf::RepeatedPtrField<internal::VersionEntry>;

const internal::Assignment* FindAssignment(const internal::RoutingTable& table,
                                           const std::string& node_name,
                                           const std::string& digest) {
  const internal::NodeEntry* node = cluster::FindNode(table, node_name);
  if (node == nullptr) return nullptr;
  const auto position =
      std::ranges::find(node->assignments(), digest, &internal::Assignment::segment_digest);
  return position == node->assignments().end() ? nullptr : &*position;
}

bool IsRoutable(const internal::RoutingTable& table, const std::string& node_name,
                const std::string& digest) {
  const internal::Assignment* assignment = FindAssignment(table, node_name, digest);
  return assignment != nullptr && assignment->routable();
}

// Counts, by digest, the routable replicas on the nodes that `accepts`.
template <typename Predicate>
std::map<std::string, uint32_t> CountRoutable(const internal::RoutingTable& table,
                                              const Predicate& accepts) {
  std::map<std::string, uint32_t> counts;
  for (const internal::NodeEntry& node : table.nodes()) {
    for (const internal::Assignment& assignment : node.assignments()) {
      if (assignment.routable() && accepts(node, assignment.segment_digest())) {
        ++counts[assignment.segment_digest()];
      }
    }
  }
  return counts;
}

std::map<std::string, uint32_t> CountLiveRoutable(const internal::RoutingTable& table) {
  return CountRoutable(table, [](const auto& node, const auto&) { return !node.suspect(); });
}

uint32_t FindFewest(std::map<std::string, uint32_t> counts, const internal::VersionEntry& version) {
  uint32_t fewest = UINT32_MAX;
  for (const auto& segment : version.segments())
    fewest = std::min(fewest, counts[segment.digest()]);
  return fewest;
}

uint32_t FindFewest(const std::map<std::string, uint32_t>& counts, const Versions& versions) {
  uint32_t fewest = UINT32_MAX;
  for (const auto& version : versions) fewest = std::min(fewest, FindFewest(counts, version));
  return fewest;
}

bool ListsSegment(const Versions& versions, const std::string& digest) {
  return std::ranges::any_of(versions, [&](const internal::VersionEntry& version) {
    return std::ranges::count(version.segments(), digest, &internal::SegmentEntry::digest) > 0;
  });
}

bool HasMissingNodesInTwoZones(const internal::RoutingTable& table) {
  std::set<std::string> zones;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (node.suspect() && !node.assignments().empty()) zones.insert(node.zone());
  }
  return zones.size() > 1;
}

}  // namespace

void Checker::RecordViolation(const std::string& description) {
  if (description.empty()) return;
  violation_.Update(absl::InternalError(
      fmt::format("at {:.3f} s, {}", scheduler_.GetElapsedSeconds(), description)));
}

void Checker::CheckCommit(const internal::RoutingTable& before,
                          const internal::RoutingTable& after) {
  if (after.number() <= before.number() || after.epoch() < before.epoch()) {
    RecordViolation("P5: the table number or the epoch decreased");
  }
  CheckAliases(after);
  const bool is_new_epoch = after.epoch() > highest_epoch_;
  const uint64_t known_epoch = highest_epoch_;
  CheckEpoch(after);
  // A recovered table was checked when it was first committed.
  if (after.number() != before.number() + 1 && !is_new_epoch) return;
  for (const cluster::Alias& alias : cluster::ListAliases(after)) {
    // A restore starts an epoch without an activation, and may follow one that etcd never had.
    const bool is_restore = std::ranges::count(after.active_versions(), after.epoch(),
                                               &internal::VersionEntry::activation_epoch) == 0;
    if (is_restore || alias.GetActive().activation_epoch() <= known_epoch) continue;
    // A delayed activation keeps its number, which is the first of its epoch, but not its base.
    if (logged_activation_.epoch() == after.epoch() &&
        (logged_activation_.number() != after.number() ||
         logged_activation_.base_number() != before.number())) {
      CheckRefilledActivation({before, alias.GetName()}, logged_activation_);
      // A refill may take its placement from a router's copy, which is later than `before`.
      if (after.controller().adoption_table_number() != after.number())
        CheckDelayedReplicas(before, alias);
    } else {
      CheckActivation({before, alias.GetName()}, alias);
    }
  }
  CheckAssignments(before, after);
  for (const v1::Rollout& rollout : after.controller().rollouts()) {
    const auto& earlier_rollouts = before.controller().rollouts();
    const auto earlier = std::ranges::find(earlier_rollouts, rollout.id(), &v1::Rollout::id);
    if (earlier != earlier_rollouts.end() && earlier->phase() < v1::ROLLOUT_PHASE_ACTIVE &&
        rollout.phase() >= v1::ROLLOUT_PHASE_ACTIVE &&
        rollout.phase() <= v1::ROLLOUT_PHASE_COMPLETE) {
      confirmed_epoch_ = std::max(confirmed_epoch_, rollout.epoch());
    }
  }
}

void Checker::RecordLoggedTable(const std::string& bytes) {
  internal::RoutingTable table;
  LOCKSTEP_CHECK(table.ParseFromString(bytes));
  if (table.epoch() > logged_activation_.epoch()) logged_activation_ = std::move(table);
}

void Checker::CheckUnload(const SimulatedNode& node, const std::string& digest) {
  for (const auto& router : routers_) {
    if (router->IsRegistered() && IsRoutable(*router->GetTable(), node.GetName(), digest)) {
      RecordViolation(fmt::format("P8: {} unloaded {} while {} routes to it", node.GetName(),
                                  digest, router->GetName()));
    }
  }
}

void Checker::CheckRouter(const SimulatedRouter& router) {
  if (!router.IsRegistered()) return;
  if (router.GetTable()->epoch() < confirmed_epoch_) {
    RecordViolation(fmt::format("P5: {} has a lease at epoch {} after epoch {} was reported active",
                                router.GetName(), router.GetTable()->epoch(), confirmed_epoch_));
  }
}

QueryStart Checker::CheckQueryStart(const SimulatedRouter& router) {
  CheckRouter(router);
  return {scheduler_.GetTime(), takedowns_};
}

void Checker::CheckAnswer(const v1::SearchRequest& request, const QueryStart& start,
                          const v1::SearchResponse& response) {
  const internal::VersionEntry& version = store_.GetVersion(response.version()).version;
  if (std::ranges::count(request.vectors(), version.space(), &v1::QueryVector::space) == 0 ||
      response.space() != version.space()) {
    RecordViolation(
        fmt::format("P2: version {} answered a request in another space", version.name()));
  }
  if (!request.alias().empty() && request.alias() != cluster::GetAliasName(version))
    RecordViolation(fmt::format("version {} answered alias {}", version.name(), request.alias()));
  if (response.epoch() < request.min_epoch() ||
      versions_by_epoch_[response.version_epoch()] != response.version()) {
    RecordViolation(fmt::format("P5: version {} answered at epoch {} with min_epoch {}",
                                version.name(), response.epoch(), request.min_epoch()));
  }
  std::vector<uint32_t> shards(version.segments_size());
  std::iota(shards.begin(), shards.end(), 0);
  std::vector<index::Hit> expected = store_.SearchShards(
      version.name(), shards, writes_.GetItems(), writes_.GetSequence(response.log_position()));
  for (const auto& [id, time] : start.takedowns) {
    const auto current = takedowns_.find(id);
    if (current != takedowns_.end() && current->second == time &&
        std::ranges::count(response.ids(), id) > 0) {
      RecordViolation(fmt::format("P12: a router returned the blocked id {}", id));
    }
  }
  std::erase_if(expected, [&](const index::Hit& hit) {
    return omissible_ids_.contains(hit.id) && std::ranges::count(response.ids(), hit.id) == 0;
  });
  expected.resize(std::min<size_t>(expected.size(), request.k()));
  if (!std::ranges::equal(response.ids(), expected, {}, {}, &index::Hit::id)) {
    RecordViolation(
        fmt::format("P1, P3, P4: an answer is not the top k of version {} at position {}",
                    version.name(), response.log_position()));
  }
  CheckFreshness(request, start, response);
}

void Checker::CheckFreshness(const v1::SearchRequest& request, const QueryStart& start,
                             const v1::SearchResponse& response) {
  if (response.log_position() < request.min_log_position()) {
    RecordViolation(fmt::format("P14: an answer has position {} with min_log_position {}",
                                response.log_position(), request.min_log_position()));
  }
  const std::optional<TimePoint> time =
      writes_.FindNextAcknowledgementTime(response.log_position());
  if (time && *time + std::chrono::milliseconds(response.staleness_ms()) < start.time) {
    RecordViolation(
        fmt::format("P14: an answer has staleness_ms {}, and lacks a write of {:.3f} s ago",
                    response.staleness_ms(), ToSeconds(start.time - *time)));
  }
}

uint32_t Checker::CountAnsweringReplicas(const internal::RoutingTable& table,
                                         const internal::VersionEntry& version) const {
  const auto answers = [&](const internal::NodeEntry& entry, const std::string& digest) {
    const SimulatedNode& node = *nodes_.at(entry.name());
    return !entry.suspect() && node.IsRunning() && node.IsWarm(digest);
  };
  return FindFewest(CountRoutable(table, answers), version);
}

void Checker::CheckAliases(const internal::RoutingTable& table) {
  for (const cluster::Alias& alias : cluster::ListAliases(table)) {
    if (alias.HasPrevious() && alias.HasStaged())
      RecordViolation("P7: three versions of an alias are resident");
  }
  std::map<std::string_view, std::string_view> aliases_by_space;
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    const std::string_view alias = cluster::GetAliasName(*version);
    if (aliases_by_space.try_emplace(version->space(), alias).first->second != alias)
      RecordViolation(fmt::format("P2: space {} belongs to two aliases", version->space()));
  }
}

void Checker::CheckEpoch(const internal::RoutingTable& table) {
  // A restored table can follow an activation that reached the log and not etcd.
  std::vector<std::string> names;
  for (const internal::VersionEntry& active : table.active_versions()) {
    const uint64_t epoch = active.activation_epoch();
    const auto [entry, added] = versions_by_epoch_.try_emplace(epoch, active.name());
    if (entry->second != active.name() || (added && epoch <= highest_epoch_))
      RecordViolation(fmt::format("P5: epoch {} repeats", epoch));
    names.push_back(active.name());
  }
  // Only the deletion of an alias changes the active versions within an epoch.
  std::ranges::sort(names);
  if (table.epoch() < highest_epoch_ ||
      (table.epoch() == highest_epoch_ && !std::ranges::includes(active_names_, names))) {
    RecordViolation(fmt::format("P5: epoch {} repeats", table.epoch()));
  }
  highest_epoch_ = table.epoch();
  active_names_ = std::move(names);
}

void Checker::CheckActivation(const cluster::Alias& earlier, const cluster::Alias& alias) {
  const internal::RoutingTable& before = earlier.GetTable();
  const internal::RoutingTable& after = alias.GetTable();
  auto counts = CountLiveRoutable(after);
  // A return to the resident version may not be worse than the version that it replaces.
  const bool was_resident = alias.GetActive().name() == earlier.GetPrevious().name();
  const uint32_t required_count =
      was_resident ? std::clamp(FindFewest(counts, alias.GetPrevious()), 1U, policy_.min_replicas)
                   : policy_.min_replicas;
  // Nor does it wait for a replica that has no assignment, whose memory only its activation frees.
  const auto lacks_replicas = [&](const internal::SegmentEntry& segment) {
    const auto is_assigned = [&](const internal::NodeEntry& node) {
      const internal::Assignment* assignment =
          FindAssignment(before, node.name(), segment.digest());
      return !node.suspect() && assignment != nullptr && !assignment->draining();
    };
    const auto assigned_count =
        static_cast<uint32_t>(std::ranges::count_if(after.nodes(), is_assigned));
    return counts[segment.digest()] <
           (was_resident ? std::clamp(assigned_count, 1U, required_count) : required_count);
  };
  if (std::ranges::any_of(alias.GetActive().segments(), lacks_replicas)) {
    RecordViolation(fmt::format("P7: version {} became active with too few replicas",
                                alias.GetActive().name()));
  }
  if (HasMissingNodesInTwoZones(after)) RecordViolation("P8: activation with two zones missing");
  for (const internal::SegmentEntry& segment : alias.GetActive().segments()) {
    if (store_.IsCorrupt(segment.digest())) RecordViolation("P10: a corrupt version became active");
  }
}

// An activation whose append was slow reaches etcd with the node failures and the repairs of the
// time in between. It is judged by the leader's state when it decided.
void Checker::CheckRefilledActivation(const cluster::Alias& earlier,
                                      const internal::RoutingTable& logged) {
  internal::RoutingTable base = earlier.GetTable();
  for (internal::NodeEntry& node : *base.mutable_nodes()) {
    auto& assignments = *node.mutable_assignments();
    const auto is_later = [&](const internal::Assignment& assignment) {
      return assignment.table_number() > logged.base_number();
    };
    assignments.erase(std::remove_if(assignments.begin(), assignments.end(), is_later),
                      assignments.end());
  }
  CheckActivation({base, earlier.GetName()}, {logged, earlier.GetName()});
}

// The committed table must route to each replica that the logged activation counted, unless
// `before` has since drained it, or assigned it anew and not yet made it routable.
void Checker::CheckDelayedReplicas(const internal::RoutingTable& before,
                                   const cluster::Alias& alias) {
  for (const internal::SegmentEntry& segment : alias.GetActive().segments()) {
    const std::string& digest = segment.digest();
    for (const internal::NodeEntry& node : logged_activation_.nodes()) {
      const internal::Assignment* logged = FindAssignment(logged_activation_, node.name(), digest);
      const internal::Assignment* earlier = FindAssignment(before, node.name(), digest);
      if (logged == nullptr || !logged->routable() || earlier == nullptr || earlier->draining())
        continue;
      if ((earlier->routable() || earlier->table_number() == logged->table_number()) &&
          !IsRoutable(alias.GetTable(), node.name(), digest)) {
        RecordViolation(
            fmt::format("P6: a delayed activation does not route {} to its replica on {}", digest,
                        node.name()));
      }
    }
  }
}

void Checker::CheckAssignments(const internal::RoutingTable& before,
                               const internal::RoutingTable& after) {
  for (const internal::NodeEntry& entry : after.nodes()) {
    const SimulatedNode& node = *nodes_.at(entry.name());
    uint64_t size_bytes = 0;
    for (const internal::Assignment& assignment : entry.assignments()) {
      const std::string& digest = assignment.segment_digest();
      const internal::Assignment* earlier = FindAssignment(before, entry.name(), digest);
      const bool was_routable = earlier != nullptr && earlier->routable();
      if (!assignment.draining()) size_bytes += store_.GetSegmentSize(digest);
      if (assignment.routable() && !was_routable && !node.IsWarm(digest) &&
          !node.WasWarmAtCrash(digest)) {
        RecordViolation(
            fmt::format("P6: {} on {} became routable while cold", digest, entry.name()));
      }
      if (assignment.draining() && was_routable && !entry.suspect() && node.IsWarm(digest) &&
          !node.WasWarmAtCrash(digest)) {
        CheckDrain(after, digest);
      }
    }
    if (size_bytes > node.GetLimitBytes()) {
      RecordViolation(fmt::format("P7: the assignments of {} exceed its limit", entry.name()));
    }
  }
}

void Checker::CheckDrain(const internal::RoutingTable& after, const std::string& digest) {
  if (HasMissingNodesInTwoZones(after)) RecordViolation("P8: a drain began with two zones missing");
  const bool is_active = ListsSegment(after.active_versions(), digest);
  if (!is_active && !ListsSegment(after.previous_versions(), digest)) return;
  auto counts = CountLiveRoutable(after);
  const uint32_t remaining_count = std::exchange(counts[digest], policy_.replicas);
  // Repair may evict to restore a shard's only replica, or min_replicas of the active version.
  const uint32_t fewest_active = FindFewest(counts, after.active_versions());
  const bool has_urgent_repair =
      std::min(fewest_active, FindFewest(counts, after.previous_versions())) == 0 ||
      (!is_active && fewest_active < policy_.min_replicas);
  if (remaining_count < (has_urgent_repair ? 1 : policy_.min_replicas)) {
    RecordViolation(fmt::format("P7: a drain left {} with {} replicas", digest, remaining_count));
  }
}

}  // namespace lockstep::simulation
