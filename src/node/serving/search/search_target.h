#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "lockstep/internal/frames.pb.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// Some shards of one version at one log position, which the sub-queries of a frame share. It pins
// their memory. Immutable.
struct SearchTarget {
  // OK, or why the node refuses the sub-queries.
  internal::SubReplyCode code = internal::SUB_REPLY_CODE_OK;
  std::vector<uint32_t> shards;
  uint64_t log_position = 0;
  uint64_t log_term = 0;
  std::shared_ptr<const ReplicaSnapshot> replica_snapshot;
  // Points into `replica_snapshot`. These members are complete only if `code` is OK.
  const ServedVersion* version = nullptr;
  std::shared_ptr<const VersionSnapshot> snapshot;
  // Those of `shards` in `snapshot`.
  std::vector<const index::Segment*> segments;
  // The shards have about as many items as their manifest says, which a router's plan assumes.
  bool accepts_plans = false;
  // See ReplyFrame.unfit_log_position.
  uint64_t unfit_log_position = 0;

  bool IsResident(uint32_t shard) const {
    return version != nullptr && shard < version->replicas.size() && version->replicas[shard];
  }
  bool HasIdType(v1::IdType id_type) const {
    return version->loaded->manifest.columns().id_type() == id_type;
  }
  index::RankOrder GetRankOrder() const {
    return {.has_signed_ids = HasIdType(v1::ID_TYPE_SIGNED)};
  }
};

using TargetPointer = std::shared_ptr<const SearchTarget>;

// Also records a use of the version. Never null.
TargetPointer ResolveTarget(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                            std::string_view manifest_digest, std::span<const uint32_t> shards,
                            uint64_t log_position, uint64_t log_term, TimePoint now);

}  // namespace lockstep::node
