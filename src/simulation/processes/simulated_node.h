#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "lockstep/internal/frames.pb.h"
#include "node/core/reconciler.h"
#include "simulation/model_store.h"
#include "simulation/processes/simulated_member.h"

namespace lockstep::simulation {

// The real node::Reconciler, with loads that take random times and searches of the model store
// at the position of a sub-query.
class SimulatedNode final : public SimulatedMember {
 public:
  struct Options {
    std::string name;
    std::string zone;
    uint64_t limit_bytes = 0;
    // Called when a warm replica is withdrawn.
    std::function<void(const SimulatedNode&, const std::string& digest)> on_unload;
    std::function<void(const SimulatedNode&)> on_crash;
  };

  using FrameSender = std::function<void(const internal::ReplyFrame&)>;

  SimulatedNode(const Services& services, const ModelStore& store, Options options);

  internal::ReplyFrame AnswerFrame(const internal::RequestFrame& frame);
  // Until the node crashes, `send_frame` gets a frame for each change of its log's end.
  void AcceptConnection(const std::string& router_name, FrameSender send_frame) {
    connections_[router_name] = std::move(send_frame);
  }

  bool IsWarm(const std::string& digest) const;
  // Returns whether a crash has ever taken a warm replica of the segment.
  bool WasWarmAtCrash(const std::string& digest) const { return crashed_digests_.contains(digest); }
  uint64_t GetIndexBytes() const;
  uint64_t GetLimitBytes() const { return options_.limit_bytes; }

 private:
  void StartRole() override;
  void StopRole() override;
  void ApplyTable() override;
  std::string SerializeReport() override;
  void ResetLog() override { applied_position_.reset(); }
  void ApplyEntry(const change_log::Entry& entry) override;
  void HandleLogStatus(change_log::LogFollower& follower, Incarnation& incarnation) override;
  void ReplayLog(change_log::LogFollower& follower, const Incarnation& incarnation);
  bool CanAnswer() const;
  void ContinueLoad(const std::string& digest, internal::ReplicaState next_state);
  void ReleaseReplica(const std::string& digest, const absl::Status& cause);
  // Sets `reply.absent_shards`.
  internal::SubReplyCode CheckBatch(const internal::RequestFrame& frame,
                                    internal::ReplyFrame& reply) const;
  // Adds the hits of the sub-query that `reply` names.
  void AnswerQuery(const internal::RequestFrame& frame, internal::SubReply& reply) const;

  const ModelStore& store_;
  const Options options_;
  std::optional<node::Reconciler> reconciler_;
  // The replicas that hold memory, and whether each is warm.
  std::map<std::string, bool> resident_;
  std::set<std::string> crashed_digests_;
  // When each loaded manifest was last queried.
  std::map<std::string, TimePoint> manifests_;
  std::map<std::string, FrameSender> connections_;
  // Exact from `oldest_position_` to `applied_position_`, which is unset until a replay has ended.
  ItemHistory items_;
  uint64_t oldest_position_ = 0;
  std::optional<uint64_t> applied_position_;
  std::optional<uint64_t> announced_position_;
};

}  // namespace lockstep::simulation
