#pragma once

#include <span>
#include <vector>

#include "index/types.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// Sets the fields of the response that name the version and the log position.
void WriteLabels(const Query& query);

// Combines the replies of a query whose attempt tree is settled. The results are valid until the
// next MergeReplies. Not thread-safe.
class Merger {
 public:
  // Stops the process unless the replies, the missing and the skipped shards cover each shard
  // exactly once.
  void MergeReplies(const Query& query);

  // The best k hits, or all of them if there are fewer.
  std::span<const index::Hit> GetHits() const { return hits_; }
  // Ascending.
  std::span<const uint32_t> GetMissingShards() const { return missing_shards_; }
  // The attempts whose reply may have omitted one of the top k. The hits are final if it is empty.
  std::span<const AttemptIndex> GetIncompleteAttempts() const { return incomplete_attempts_; }

  void WriteResponse(const Query& query) const;

 private:
  void CheckCoverage(const Query& query);
  void MergeLists(size_t k, index::RankOrder order);
  bool MayHideHits(const Query& query, const Attempt& attempt) const;

  std::vector<AttemptIndex> cover_;
  std::vector<uint8_t> is_covered_;
  std::vector<std::span<const index::Hit>> lists_;
  std::vector<index::Hit> buffer_;
  std::span<const index::Hit> hits_;
  std::vector<uint32_t> missing_shards_;
  std::vector<AttemptIndex> incomplete_attempts_;
};

}  // namespace lockstep::router
