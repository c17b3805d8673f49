// The stored form of the blocklist. A BlocklistRecord names a blob of ids (ascending and unique
// little-endian uint64 values) and holds a bounded delta against it. No I/O.

#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/table.h"
#include "common/status.h"
#include "index/columns/string_ids.h"
#include "index/filter/id_set.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/internal/reports.pb.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

inline constexpr size_t kMaxBlockedIdCount = 1'000'000;
// The largest delta, and the largest blob whose content the routing table carries.
inline constexpr size_t kMaxInlineBlocklistBytes = 16 << 10;

// Both lists are ascending and unique.
struct BlockedItems {
  std::vector<uint64_t> ids;
  std::vector<std::string> string_ids;

  size_t CountEntries() const { return ids.size() + string_ids.size(); }
  bool operator==(const BlockedItems&) const = default;
};

class Blocklist;
using BlocklistPointer = std::shared_ptr<const Blocklist>;

// The result of the log's takedowns. An integer and its decimal string, signed or unsigned, are one
// id, whichever of them the list holds. Immutable.
class Blocklist {
 public:
  // Returns the list after `takedown`, which the log's entry at `position` holds. The amortized
  // time and memory are proportional to the size of `takedown`. One thread at a time may call it on
  // the lists that derive from one another.
  BlocklistPointer ApplyTakedown(const internal::Takedown& takedown, uint64_t position) const;

  // Returns the takedown that implements `request` on this list, with each removal expanded to all
  // entries that block its id. Fails with INVALID_ARGUMENT, with FAILED_PRECONDITION if
  // `replace_without_unblocking` would unblock an id, and with RESOURCE_EXHAUSTED if the list would
  // exceed kMaxBlockedIdCount entries. It calls ApplyTakedown.
  absl::StatusOr<internal::Takedown> MakeTakedown(const v1::UpdateBlocklistRequest& request) const;

  // Of the last takedown; 0 for none.
  uint64_t GetPosition() const { return position_; }
  size_t CountEntries() const;
  // Both lists are ascending.
  v1::ListBlocklistResponse ListEntries() const;

  // For SearchQuery::blocked_id_set. Null if there are none.
  const index::IdSet* GetIdSet() const { return ids_.GetSize() > 0 ? &ids_ : nullptr; }
  bool BlocksId(uint64_t id) const { return ids_.ContainsId(id); }
  // An item with a string id is blocked if this holds for its string, or BlocksId for its id.
  bool BlocksStringId(std::string_view string_id) const;
  // False if BlocksStringId is false for every string.
  bool MayBlockStringIds() const { return CountStringIds() > 0 || hashed_id_count_ > 0; }
  size_t CountStringIds() const { return string_ids_.GetSize(); }

  // OBSOLETE, as is everything after this class apart from ParseDecimalId.
  explicit Blocklist(BlockedItems items = {}, internal::BlocklistRecord record = {},
                     std::string cluster_id = "");
  const internal::BlocklistRecord& GetRecord() const { return record_; }
  const std::string& GetClusterId() const { return cluster_id_; }
  const std::string& GetDigest() const;
  std::span<const uint64_t> GetIds() const { return sorted_ids_; }
  const absl::flat_hash_set<std::string>& GetStringIds() const { return old_string_ids_; }
  const Blocklist& SelectForQuery(const internal::SubQuery& query) const;
  bool IsLoadedByRouter(const internal::SubQuery& query) const;

 private:
  void ChangeEntries(const internal::Takedown& takedown);
  bool HasIntegerEntry(uint64_t id) const {
    return ids_.ContainsId(id) && !parsed_ids_.ContainsElement(id);
  }

  internal::BlocklistRecord record_;
  std::string cluster_id_;
  std::vector<uint64_t> sorted_ids_;
  absl::flat_hash_set<std::string> old_string_ids_;

  uint64_t position_ = 0;
  // The integer entries, and the values of the decimal string entries.
  index::IdSet ids_;
  // Those of `ids_` that the list holds only as a string.
  index::PersistentSet<uint64_t> parsed_ids_;
  // Of the integer entries, those for which index::IsHashedId holds.
  size_t hashed_id_count_ = 0;
  index::PersistentSet<std::string, absl::string_view> string_ids_;
};

// Returns the value of `text` if that is how a uint64 or an int64 prints.
std::optional<uint64_t> ParseDecimalId(std::string_view text);
// Adds to the removals of `request` the other entries that block the same ids.
void ExpandRemovals(v1::UpdateBlocklistRequest& request);

// Returns the id of the term of the latest change, or 0 without a history.
uint64_t GetLastTermId(const internal::BlocklistRecord& record);

internal::BlocklistRecord GetBlocklistRecord(const internal::RoutingTable& table);
void SetBlocklistRecord(const internal::BlocklistRecord& record, internal::RoutingTable& table);
// Returns `table`, or a copy with `record` if that is newer than the table's. A router relies on
// the nodes that apply its table's list, so that list must not be older than the one that it has
// loaded.
TablePointer WithNewerBlocklist(TablePointer table, const internal::BlocklistRecord& record);

// Identifies the content of the list, however it is divided between blob and delta.
const std::string& GetBlocklistDigest(const internal::BlocklistRecord& record);
const std::string& GetBlocklistDigest(const internal::RoutingTable& table);
// Returns the first 64 bits of a blocklist's digest, or 0 for an empty digest.
uint64_t GetBlocklistFingerprint(std::string_view digest);

// Returns whether the router has the content of the table's list, and will load no older list.
bool AppliesBlocklist(const internal::RouterReport& report, const internal::RoutingTable& table);

uint64_t CountBlockedItems(const internal::RoutingTable& table);
std::vector<internal::BlobReference> ListBlocklistBlobs(const internal::BlocklistRecord& record);
// Returns the content of `blob` if `table` carries it.
std::optional<std::string> FindInlineBlob(const internal::RoutingTable& table,
                                          const internal::BlobReference& blob);

std::string SerializeBlockedIds(std::span<const uint64_t> ids);
absl::StatusOr<std::vector<uint64_t>> ParseBlockedIds(std::string_view bytes);

// Returns the content of the blobs of `record`, without its delta.
absl::StatusOr<BlockedItems> ReadBlocklistBlobs(
    const internal::BlocklistRecord& record,
    const std::function<absl::StatusOr<std::string>(const internal::BlobReference&)>& read_blob);

// Returns `items` with the additions of `changes`, then without its removals. `changes` is a
// BlocklistDelta or a request with the same four lists, in any order and with repetitions.
template <typename Changes>
BlockedItems ApplyBlocklistChanges(BlockedItems items, const Changes& changes) {
  const auto edit = []<typename Id>(std::vector<Id>& ids, const auto& added, const auto& removed) {
    const auto old_size = std::ssize(ids);
    ids.insert(ids.end(), added.begin(), added.end());
    std::sort(ids.begin() + old_size, ids.end());
    std::ranges::inplace_merge(ids, ids.begin() + old_size);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    std::vector<Id> sorted_removed(removed.begin(), removed.end());
    std::ranges::sort(sorted_removed);
    std::erase_if(ids,
                  [&](const Id& id) { return std::ranges::binary_search(sorted_removed, id); });
  };
  edit(items.ids, changes.added_ids(), changes.removed_ids());
  edit(items.string_ids, changes.added_string_ids(), changes.removed_string_ids());
  return items;
}

struct EncodedBlocklist {
  // Without `sequence` and `removal_count`.
  internal::BlocklistRecord record;
  // The content of the blobs that the previous record does not have.
  std::vector<std::string> new_blobs;
};

// Encodes `items` as a delta against `base`, the content of the blobs of `previous`, if that delta
// takes at most `max_inline_bytes`. A list of ids below that size is always one blob.
EncodedBlocklist EncodeBlocklist(const BlockedItems& items,
                                 const internal::BlocklistRecord& previous,
                                 const BlockedItems& base, size_t max_inline_bytes);

}  // namespace lockstep::cluster
