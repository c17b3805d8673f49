#include "simulation/processes/simulated_node.h"

#include <algorithm>

#include "change_log/history.h"
#include "cluster/cluster_hash.h"
#include "query/batch_frames.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr double kFetchErrorProbability = 0.03;

}  // namespace

SimulatedNode::SimulatedNode(const Services& services, const ModelStore& store, Options options)
    : SimulatedMember(services, options.name, /*is_router=*/false),
      store_(store),
      options_(std::move(options)) {}

internal::ReplyFrame SimulatedNode::AnswerFrame(const internal::RequestFrame& frame) {
  internal::ReplyFrame reply = query::MakeReplyFrame(frame);
  reply.set_table_number(GetTable()->number());
  reply.set_cluster_hash(cluster::HashClusterIdentity(*GetTable()));
  if (CanAnswer()) {
    *reply.mutable_log_end() = GetLogStatus()->history.end();
    reply.set_oldest_log_position(oldest_position_);
  }
  if (frame.queries().empty()) return reply;
  if (manifests_.contains(frame.manifest_digest())) {
    manifests_[frame.manifest_digest()] = GetScheduler().GetTime();
  }
  const internal::SubReplyCode code = CheckBatch(frame, reply);
  for (int index = 0; index < frame.queries_size(); ++index) {
    internal::SubReply& sub_reply = *reply.add_replies();
    sub_reply.set_query_index(index);
    sub_reply.set_code(code);
    if (code == internal::SUB_REPLY_CODE_OK) AnswerQuery(frame, sub_reply);
  }
  return reply;
}

bool SimulatedNode::IsWarm(const std::string& digest) const {
  const auto position = resident_.find(digest);
  return position != resident_.end() && position->second;
}

uint64_t SimulatedNode::GetIndexBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [digest, warm] : resident_) size_bytes += store_.GetSegmentSize(digest);
  return size_bytes;
}

void SimulatedNode::StartRole() { reconciler_.emplace(GetName(), options_.limit_bytes); }

void SimulatedNode::StopRole() {
  for (const auto& [digest, warm] : resident_) {
    if (warm) crashed_digests_.insert(digest);
  }
  resident_.clear();
  manifests_.clear();
  connections_.clear();
  applied_position_.reset();
  options_.on_crash(*this);
}

void SimulatedNode::ApplyTable() {
  const TimePoint now = GetScheduler().GetTime();
  for (const internal::VersionEntry* version : node::ListAssignedVersions(*GetTable(), GetName())) {
    manifests_.try_emplace(version->name(), now);
  }
  const node::ReconcileActions actions = reconciler_->ReconcileReplicas(*GetTable(), now);
  for (const std::string& digest : actions.unloaded_digests) {
    // A load in progress notices its cancellation at its next step.
    if (!std::exchange(resident_.at(digest), false)) continue;
    options_.on_unload(*this, digest);
    PostEvent(GetScheduler().DrawDuration(1ms, 300ms),
              [this, digest] { ReleaseReplica(digest, absl::OkStatus()); });
  }
  for (const node::LoadAction& load : actions.loads) {
    resident_[load.segment.digest()] = false;
    ContinueLoad(load.segment.digest(), internal::REPLICA_STATE_LOADING);
  }
  LOCKSTEP_CHECK(GetIndexBytes() <= options_.limit_bytes);
  PublishReport();
}

std::string SimulatedNode::SerializeReport() {
  internal::NodeReport report;
  reconciler_->FillReport(report);
  report.set_zone(options_.zone);
  report.set_query_address(GetName());
  report.set_grpc_address(GetName());
  *report.mutable_log() = GetLogStatus()->MakeReport();
  if (!CanAnswer()) report.mutable_log()->set_is_caught_up(false);
  for (const internal::VersionEntry* version : cluster::ListVersions(*GetTable())) {
    const auto query_time = manifests_.find(version->name());
    if (query_time == manifests_.end()) continue;
    internal::ManifestReport& manifest = *report.add_manifests();
    manifest.set_manifest_digest(version->name());
    manifest.set_idle_seconds(ToSeconds(GetScheduler().GetTime() - query_time->second));
  }
  return report.SerializeAsString();
}

void SimulatedNode::ApplyEntry(const change_log::Entry& entry) {
  if (!applied_position_ || entry.GetPosition() <= *applied_position_) return;
  LOCKSTEP_CHECK(entry.GetPosition() == ++*applied_position_);
  entry.ForEachChange(
      [&](const v1::Change& change) { items_.ApplyChange(*applied_position_, change); });
}

void SimulatedNode::HandleLogStatus(change_log::LogFollower& follower, Incarnation& incarnation) {
  if (!applied_position_) ReplayLog(follower, incarnation);
  if (!incarnation.IsAlive()) return;
  const auto position =
      CanAnswer() ? std::optional(GetLogStatus()->history.end().position()) : std::nullopt;
  if (std::exchange(announced_position_, position) == position) return;
  for (const auto& [name, send_frame] : connections_) send_frame(AnswerFrame({}));
}

// After a failure, the next status of the follower repeats the replay.
void SimulatedNode::ReplayLog(change_log::LogFollower& follower, const Incarnation& incarnation) {
  ItemHistory items;
  const absl::StatusOr<change_log::ReplayResult> result =
      follower.ReplayChanges(0, [&](uint64_t position, int64_t, const v1::Change& change) {
        items.ApplyChange(position, change);
        return absl::OkStatus();
      });
  if (!result.ok() || !incarnation.IsAlive()) return;
  items_ = std::move(items);
  oldest_position_ = result->first_exact_position;
  applied_position_ = result->end.position();
  announced_position_.reset();
}

bool SimulatedNode::CanAnswer() const {
  return GetLogStatus()->CanAnswer() && applied_position_ &&
         oldest_position_ <= GetLogStatus()->history.end().position();
}

void SimulatedNode::ContinueLoad(const std::string& digest, internal::ReplicaState next_state) {
  PostEvent(GetScheduler().DrawDuration(5ms, 600ms), [this, digest, next_state] {
    if (reconciler_->GetState(digest) == internal::REPLICA_STATE_UNLOADING) {
      return ReleaseReplica(digest, absl::CancelledError("unassigned"));
    }
    if (next_state == internal::REPLICA_STATE_LOADING) {
      if (store_.IsCorrupt(digest)) return ReleaseReplica(digest, absl::DataLossError("corrupt"));
      if (GetScheduler().DrawChance(kFetchErrorProbability)) {
        return ReleaseReplica(digest, absl::UnavailableError("the store did not answer"));
      }
      ContinueLoad(digest, internal::REPLICA_STATE_WARM);
    }
    reconciler_->SetState(digest, next_state);
    resident_[digest] = next_state == internal::REPLICA_STATE_WARM;
    ApplyTable();
  });
}

void SimulatedNode::ReleaseReplica(const std::string& digest, const absl::Status& cause) {
  const TimePoint now = GetScheduler().GetTime();
  resident_.erase(digest);
  reconciler_->ReleaseReplica(digest, cause, now);
  // The longest backoff of a transient error, and the retry of a failed replica.
  for (const Duration delay : {Duration(1600ms), node::Reconciler::kFailedRetryDelay}) {
    if (!cause.ok()) PostEvent(delay, [this] { ApplyTable(); });
  }
  ApplyTable();
}

internal::SubReplyCode SimulatedNode::CheckBatch(const internal::RequestFrame& frame,
                                                 internal::ReplyFrame& reply) const {
  const std::string& name = frame.manifest_digest();
  for (const uint32_t shard : frame.shards()) {
    if (!manifests_.contains(name) ||
        !IsWarm(store_.GetVersion(name).version.segments(shard).digest())) {
      reply.add_absent_shards(shard);
    }
  }
  if (!reply.absent_shards().empty()) return internal::SUB_REPLY_CODE_NOT_RESIDENT;
  internal::LogPoint point;
  point.set_position(frame.log_position());
  point.set_term(frame.log_term());
  if (!CanAnswer() || point.position() < oldest_position_ ||
      !change_log::ContainsPoint(GetLogStatus()->history, point)) {
    return internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE;
  }
  return internal::SUB_REPLY_CODE_OK;
}

void SimulatedNode::AnswerQuery(const internal::RequestFrame& frame,
                                internal::SubReply& reply) const {
  internal::SubQuery query;
  LOCKSTEP_CHECK(query::DecodeSubQuery(frame, reply.query_index(), query));
  const std::vector shards(frame.shards().begin(), frame.shards().end());
  for (const index::Hit& hit :
       store_.SearchShards(frame.manifest_digest(), shards, items_, frame.log_position())) {
    if (query.has_minimum_score() && hit.score < query.minimum_score()) break;
    if (GetBlocklist()->BlocksId(hit.id) ||
        std::ranges::binary_search(query.exclude_ids(), hit.id)) {
      continue;
    }
    reply.set_truncated(static_cast<uint32_t>(reply.ids_size()) == query.limit());
    if (reply.truncated()) break;
    reply.add_ids(hit.id);
    reply.add_scores(hit.score);
  }
}

}  // namespace lockstep::simulation
