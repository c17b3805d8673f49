// The items that no answer may hold. No I/O.

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/blocklist/packed_string_set.h"
#include "common/status.h"
#include "index/filter/id_set.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::cluster {

inline constexpr size_t kMaxBlockedIdCount = 1'000'000;

struct BlockedItems {
  std::vector<uint64_t> ids;
  std::vector<std::string> string_ids;
};

class Blocklist;
using BlocklistPointer = std::shared_ptr<const Blocklist>;

// The result of the log's takedowns. An integer and its decimal string, signed or unsigned, are one
// id, whichever of them the list holds. Immutable.
class Blocklist {
 public:
  using TakedownVisitor = std::function<void(const internal::Takedown&)>;

  // Returns the list after `takedown`, which the log's entry at `position` holds. The amortized
  // time and memory are proportional to the size of `takedown`. One thread at a time may call it on
  // the lists that derive from one another.
  BlocklistPointer ApplyTakedown(const internal::Takedown& takedown, uint64_t position) const;
  // The same for all takedowns that `visit_takedowns` passes to its argument, without a list for
  // each.
  BlocklistPointer ApplyTakedowns(absl::FunctionRef<void(const TakedownVisitor&)> visit_takedowns,
                                  uint64_t position) const;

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

 private:
  void ChangeEntries(const internal::Takedown& takedown);
  bool HasIntegerEntry(uint64_t id) const {
    return ids_.ContainsId(id) && !parsed_ids_.ContainsElement(id);
  }

  uint64_t position_ = 0;
  // The integer entries, and the values of the decimal string entries.
  index::IdSet ids_;
  // Those of `ids_` that the list holds only as a string.
  index::PersistentSet<uint64_t> parsed_ids_;
  // Of the integer entries, those for which index::IsHashedId holds.
  size_t hashed_id_count_ = 0;
  index::PersistentSet<std::string_view, PackedStringSet> string_ids_;
};

}  // namespace lockstep::cluster
