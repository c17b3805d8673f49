#include "cluster/blocklist/lost_takedowns.h"

namespace lockstep::cluster {

bool MustIncludeEntries(const internal::BlocklistRecord& current,
                        const internal::BlocklistRecord& held) {
  return current.sequence() < held.sequence() || current.removal_count() <= held.removal_count();
}

internal::BlocklistDelta ListMissingEntries(const Blocklist& current, const Blocklist& held) {
  internal::BlocklistDelta missing;
  size_t size_bytes = 0;
  // GetIds includes these, although they are no entries.
  absl::flat_hash_set<uint64_t> parsed_ids;
  for (const std::string& string_id : held.GetStringIds()) {
    if (current.GetStringIds().contains(string_id)) continue;
    if (size_bytes >= kMaxLostTakedownBytes) return missing;
    missing.add_added_string_ids(string_id);
    size_bytes += string_id.size();
    if (const std::optional<uint64_t> id = ParseDecimalId(string_id)) parsed_ids.insert(*id);
  }
  std::vector<uint64_t> ids;
  std::ranges::set_difference(held.GetIds(), current.GetIds(), std::back_inserter(ids));
  for (const uint64_t id : ids) {
    if (size_bytes >= kMaxLostTakedownBytes) break;
    if (parsed_ids.contains(id)) continue;
    missing.add_added_ids(id);
    size_bytes += sizeof(id);
  }
  return missing;
}

}  // namespace lockstep::cluster
