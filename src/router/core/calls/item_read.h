#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/blocklist/blocklist.h"
#include "common/status.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::router {

// One GetItems call. The engine runs it as a lookup, for a SearchRequest that only chooses the
// version and the log position, and states the cost. Not thread-safe.
class ItemRead {
 public:
  v1::GetItemsRequest& GetRequest() { return request_; }
  // FinishLookup then does not fail for an id that spells the hash of an item.
  void AllowHashes() { allows_hashes_ = true; }
  // Validates the request. The result has no vector, or one with a space and no values.
  absl::StatusOr<v1::SearchRequest> MakeSearchRequest() const;

  // Discards all replies. Fails with INVALID_ARGUMENT for an id that `id_type` cannot hold.
  absl::Status StartLookup(v1::IdType id_type);
  const internal::ItemQuery& GetItemQuery() const { return item_query_; }
  bool IsValidReply(const internal::SubReply& reply) const;
  // `reply` is valid. Replies may overlap.
  void StoreReply(const internal::SubReply& reply);
  // The items then do not depend on the shards that have not replied.
  bool HasAllItems() const;
  size_t GetSizeBytes() const { return size_bytes_; }
  // Applies `blocklist`, which may be null, to the replies of `log_position`. Fails with
  // INVALID_ARGUMENT if the items are too large.
  absl::Status FinishLookup(const cluster::Blocklist* blocklist, uint64_t log_position);

  // Follows FinishLookup. `index` is in GetItemsRequest.ids.
  bool IsHash(size_t index) const { return entries_[index].is_hash; }
  // Follows FinishLookup. `labels` is the response to the SearchRequest.
  v1::GetItemsResponse MakeResponse(const v1::SearchResponse& labels) const;

 private:
  struct Entry {
    uint64_t id = 0;
    // As in SubReply.items; empty unless a node has the item.
    std::string encoded_item;
    bool is_blocked = false;
    // No item has the string id, which spells `id`, the hash of another item's.
    bool is_hash = false;
  };

  v1::GetItemsRequest request_;
  internal::ItemQuery item_query_;
  // One for each id.
  std::vector<Entry> entries_;
  size_t size_bytes_ = 0;
  bool has_truncated_reply_ = false;
  bool allows_hashes_ = false;
};

}  // namespace lockstep::router
