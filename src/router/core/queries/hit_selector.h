// The part of a query that works on the string ids and attributes of its hits: group_limit, string
// ids that are excluded or blocked, and the values in the response. See journal/catalog-columns.md.

#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "cluster/blocklist/blocklist.h"
#include "index/types.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::router {

using StringIdSet = absl::flat_hash_set<std::string_view>;

// A query runs as passes, each an ordinary search for GetPassK() hits. If too many of a pass's hits
// are skipped, the next pass excludes their ids and groups. Values that nodes have left out of
// their replies are then fetched in parts. Not thread-safe.
class HitSelector {
 public:
  struct Options {
    const v1::SearchRequest& request;
    const internal::ColumnSchema& schema;
    internal::AttributeQuery attribute_query;
    // May be null.
    const cluster::Blocklist* blocklist = nullptr;
    uint64_t row_count = 0;
  };

  // A selected hit whose record is incomplete.
  struct FetchedHit {
    index::Hit hit;
    uint32_t shard = 0;
  };

  // Bounds the values that one turn of an event loop copies for a bulk query.
  static constexpr size_t kMaxPartBytes = 2 << 20;

  // Everything that `options` refers to outlives the selector.
  explicit HitSelector(Options options);

  uint32_t GetPassK() const { return pass_k_; }
  const internal::AttributeQuery& GetAttributeQuery() const { return options_.attribute_query; }

  // Returns whether `reply`, which is for `shards`, has a whole record for each hit.
  bool HasValidRecords(std::span<const uint32_t> shards, const internal::SubReply& reply) const;
  // Keeps the records of a valid reply, and points the locations of its `hits` at them.
  void StoreRecords(const internal::SubReply& reply, std::span<index::Hit> hits);

  // Takes the merged hits of a pass. Returns true if the selection is final. Otherwise it changes
  // the attribute query and the k of the next pass, and appends to `exclude_ids`.
  bool SelectHits(std::span<const index::Hit> hits, std::span<const uint32_t> missing_shards,
                  std::vector<uint64_t>& exclude_ids);

  // These require a final selection.
  std::span<const index::Hit> GetHits() const { return selected_hits_; }
  // Of all passes, ascending.
  std::span<const uint32_t> GetMissingShards() const { return missing_shards_; }
  // Writes the string ids, and the attributes up to the first hit whose record is incomplete.
  void WriteValues(v1::SearchResponse& response);
  // The hits whose records AppendValues needs next. Empty once the response is complete.
  std::span<const FetchedHit> GetNextPart() const { return next_part_; }
  // Returns those of GetNextPart that are in `shards`.
  std::vector<FetchedHit> ListFetchedHits(std::span<const uint32_t> shards) const;
  // `reply` answers the fetch of ListFetchedHits(shards). Storing it requires that it is valid.
  bool IsValidFetch(std::span<const uint32_t> shards, const internal::SubReply& reply) const;
  void StoreFetch(std::span<const uint32_t> shards, const internal::SubReply& reply);
  // Continues WriteValues. Returns false, and writes nothing, if a hit of the part was not fetched.
  bool AppendValues(v1::SearchResponse& response);

 private:
  static constexpr uint32_t kCompleteRecord = ~uint32_t{0};

  bool HasStringIds() const { return options_.schema.id_type() == v1::ID_TYPE_STRING; }
  // Returns the string ids of those `hits` that the request excludes, as strings or, in the
  // ascending `exclude_ids`, as the numbers that they spell.
  StringIdSet FindExcludedStringIds(std::span<const index::Hit> hits,
                                    std::span<const uint64_t> exclude_ids) const;
  bool IsBlocked(const index::Hit& hit) const;
  std::string_view GetField(const index::Hit& hit, size_t field) const {
    return fields_[hit.location + field];
  }
  std::string_view GetGroup(const index::Hit& hit) const {
    return GetField(hit, HasStringIds() ? 1 : 0);
  }
  // Returns the hit's shard, or kCompleteRecord.
  uint32_t GetFetchShard(const index::Hit& hit) const {
    return field_count_ == 0 ? kCompleteRecord : fetch_shards_[hit.location / field_count_];
  }
  bool HasRecords(std::string_view records, size_t record_count) const;
  void ChooseNextPart();
  void PrepareNextPass(const absl::flat_hash_set<std::string_view>& overfull_groups);

  Options options_;
  size_t field_count_;
  uint32_t pass_k_;
  // `fields_` points into these. A hit's location is the index of its first field.
  std::deque<std::string> buffers_;
  std::vector<std::string_view> fields_;
  // One per record of `fields_`.
  std::vector<uint32_t> fetch_shards_;
  // The records of `next_part_`, which are freed once they are written.
  std::deque<std::string> part_buffers_;
  std::vector<FetchedHit> next_part_;
  // Of `selected_hits_`: those whose attributes are in the response.
  size_t written_count_ = 0;
  // The selected members of the groups that later passes exclude, in rank order.
  std::vector<index::Hit> full_group_hits_;
  std::vector<index::Hit> selected_hits_;
  std::vector<uint32_t> missing_shards_;
};

}  // namespace lockstep::router
