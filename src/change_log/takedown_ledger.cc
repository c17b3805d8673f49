#include "change_log/takedown_ledger.h"

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "change_log/origin.h"

namespace lockstep::change_log {
namespace {

constexpr int kTakedownIdCount = 100'000;
constexpr size_t kMaxUnblockedIdCount = 200'000;

void AddId(uint64_t id, bool is_blocked, internal::Takedown& takedown) {
  (is_blocked ? takedown.mutable_added_ids() : takedown.mutable_removed_ids())->Add(id);
}

void AddId(const std::string& id, bool is_blocked, internal::Takedown& takedown) {
  *(is_blocked ? takedown.add_added_string_ids() : takedown.add_removed_string_ids()) = id;
}

}  // namespace

void TakedownLedger::ApplyTakedown(const internal::Takedown& takedown,
                                   const internal::Origin& origin) {
  const auto own_index = static_cast<uint32_t>(origins.size());
  origins.push_back(origin);
  origins.insert(origins.end(), takedown.origins().begin(), takedown.origins().end());
  const auto unblock_all = [&](auto& states) {
    for (auto& [id, state] : states) {
      if (state.is_blocked) state = {own_index, false};
    }
  };
  if (takedown.clears_list()) {
    unblock_all(ids);
    unblock_all(string_ids);
  }
  auto index = takedown.origin_indexes().begin();
  const auto set_states = [&](const auto& changed_ids, bool is_blocked, auto& states) {
    for (const auto& id : changed_ids) {
      const bool has_origin = index != takedown.origin_indexes().end();
      states[id] = {has_origin ? own_index + 1 + *index++ : own_index, is_blocked};
    }
  };
  set_states(takedown.added_ids(), true, ids);
  set_states(takedown.added_string_ids(), true, string_ids);
  set_states(takedown.removed_ids(), false, ids);
  set_states(takedown.removed_string_ids(), false, string_ids);
}

void TakedownLedger::EvictUnblockedIds() {
  std::vector<size_t> counts(origins.size());
  for (const auto& [id, state] : ids) counts[state.origin_index] += state.is_blocked ? 0 : 1;
  for (const auto& [id, state] : string_ids) counts[state.origin_index] += state.is_blocked ? 0 : 1;
  std::vector<uint32_t> order(origins.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, [&](uint32_t left, uint32_t right) {
    return IsEarlier(origins[right], origins[left]);
  });
  size_t free_count = kMaxUnblockedIdCount;
  for (const uint32_t index : order) {
    counts[index] = std::min(counts[index], free_count);
    free_count -= counts[index];
  }
  const auto is_evicted = [&](const auto& entry) {
    if (entry.second.is_blocked) return false;
    size_t& kept_count = counts[entry.second.origin_index];
    if (kept_count == 0) return true;
    --kept_count;
    return false;
  };
  absl::erase_if(ids, is_evicted);
  absl::erase_if(string_ids, is_evicted);
}

absl::Status TakedownLedger::VisitTakedowns(
    absl::FunctionRef<absl::Status(const internal::Takedown&)> visitor) const {
  internal::Takedown takedown;
  // By index in `origins`.
  absl::flat_hash_map<uint32_t, uint32_t> takedown_indexes;
  const auto flush_takedown = [&] {
    takedown_indexes.clear();
    return takedown.origins().empty() ? absl::OkStatus() : visitor(std::exchange(takedown, {}));
  };
  const auto add_ids = [&](const auto& states, bool is_blocked) {
    for (const auto& [id, state] : states) {
      if (state.is_blocked != is_blocked) continue;
      AddId(id, is_blocked, takedown);
      const auto [index, is_new] =
          takedown_indexes.try_emplace(state.origin_index, takedown.origins_size());
      if (is_new) *takedown.add_origins() = origins[state.origin_index];
      takedown.add_origin_indexes(index->second);
      if (takedown.origin_indexes_size() == kTakedownIdCount) {
        LOCKSTEP_RETURN_IF_ERROR(flush_takedown());
      }
    }
    return absl::OkStatus();
  };
  // Removals come first, so that none can affect a blocked id with the same hash.
  for (const bool is_blocked : {false, true}) {
    LOCKSTEP_RETURN_IF_ERROR(add_ids(ids, is_blocked));
    LOCKSTEP_RETURN_IF_ERROR(add_ids(string_ids, is_blocked));
    LOCKSTEP_RETURN_IF_ERROR(flush_takedown());
  }
  return absl::OkStatus();
}

absl::StatusOr<TakedownLedger> ReadTakedownLedger(const LogReader& reader) {
  TakedownLedger ledger;
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, reader.ReadCheckpoint());
  const uint64_t position = checkpoint.state().history().takedown_position();
  for (const internal::BlobReference& blob : checkpoint.blocklist_parts()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, reader.ReadPart({position, blob}));
    internal::Takedown takedown;
    if (!takedown.ParseFromString(bytes)) {
      return absl::DataLossError("the checkpoint's blocklist cannot be parsed");
    }
    ledger.ApplyTakedown(takedown,
                         GetOrigin(reader.GetHistory(), position, checkpoint.state().time_ms()));
  }
  LOCKSTEP_RETURN_IF_ERROR(
      reader.ReadEntries(reader.GetCheckpointPosition(), [&](const EntryPointer& entry) {
        entry->ForEachTakedown([&](const internal::Takedown& takedown) {
          ledger.ApplyTakedown(takedown, GetOrigin(reader.GetHistory(), entry->GetPosition(),
                                                   entry->header.time_ms()));
        });
        return absl::OkStatus();
      }));
  return ledger;
}

}  // namespace lockstep::change_log
