#include "simulation/simulated_node.h"

#include <algorithm>

#include "manifest/format_version.h"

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
  internal::ReplyFrame reply;
  reply.set_table_number(GetTable()->number());
  for (const internal::SubQuery& query : frame.queries()) {
    *reply.add_replies() = AnswerQuery(query);
    if (manifests_.contains(query.manifest_digest())) {
      manifests_[query.manifest_digest()] = GetScheduler().GetTime();
    }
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
  if (GetBlocklist() != nullptr) {
    report.set_blocklist_digest(GetBlocklist()->GetDigest());
    report.set_blocklist_sequence(GetBlocklist()->GetRecord().sequence());
  }
  for (const internal::VersionEntry* version : cluster::ListVersions(*GetTable())) {
    const auto query_time = manifests_.find(version->name());
    if (query_time == manifests_.end()) continue;
    internal::ManifestReport& manifest = *report.add_manifests();
    manifest.set_manifest_digest(version->name());
    manifest.set_idle_seconds(ToSeconds(GetScheduler().GetTime() - query_time->second));
  }
  report.set_max_format_version(manifest::kMaxFormatVersion);
  return report.SerializeAsString();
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

internal::SubReply SimulatedNode::AnswerQuery(const internal::SubQuery& query) const {
  internal::SubReply reply;
  reply.set_request_id(query.request_id());
  const std::string& name = query.manifest_digest();
  for (const uint32_t shard : query.shards()) {
    if (GetBlocklist() == nullptr || !manifests_.contains(name) ||
        !IsWarm(store_.GetVersion(name).version.segments(shard).digest())) {
      reply.add_absent_shards(shard);
    }
  }
  if (!reply.absent_shards().empty()) {
    reply.set_code(internal::SUB_REPLY_CODE_NOT_RESIDENT);
    return reply;
  }
  reply.set_code(internal::SUB_REPLY_CODE_OK);
  reply.set_manifest_digest(name);
  const cluster::Blocklist& blocklist = GetBlocklist()->SelectForQuery(query);
  reply.set_blocklist_fingerprint(cluster::GetBlocklistFingerprint(blocklist.GetDigest()));
  *reply.mutable_shards() = query.shards();
  for (const index::Hit& hit :
       store_.SearchShards(name, std::vector(query.shards().begin(), query.shards().end()))) {
    if (query.has_minimum_score() && hit.score < query.minimum_score()) break;
    if (std::ranges::binary_search(blocklist.GetIds(), hit.id) ||
        std::ranges::binary_search(query.exclude_ids(), hit.id)) {
      continue;
    }
    reply.set_truncated(static_cast<uint32_t>(reply.ids_size()) == query.limit());
    if (reply.truncated()) break;
    reply.add_ids(hit.id);
    reply.add_scores(hit.score);
  }
  return reply;
}

}  // namespace lockstep::simulation
