#include "cluster/blocklist/packed_string_set.h"

#include <algorithm>

#include "absl/hash/hash.h"

namespace lockstep::cluster {
namespace {

uint32_t HashString(std::string_view text) { return absl::Hash<std::string_view>()(text); }

// A vector that doubled would waste a third of the blocklist's memory.
template <typename Element>
void ReserveTightly(std::vector<Element>& elements, size_t added_count) {
  const size_t size = elements.size() + added_count;
  if (size > elements.capacity()) elements.reserve(size + size / 8);
}

}  // namespace

PackedStringSet::PackedStringSet(const PackedStringSet& other) {
  ReserveTightly(entries_, other.entries_.size());
  ReserveTightly(bytes_, other.bytes_.size());
  entries_ = other.entries_;
  bytes_ = other.bytes_;
}

std::vector<PackedStringSet::Entry>::const_iterator PackedStringSet::FindEntry(
    std::string_view text) const {
  const uint32_t hash = HashString(text);
  auto entry = std::ranges::lower_bound(entries_, hash, {}, &Entry::hash);
  for (; entry != entries_.end() && entry->hash == hash; ++entry) {
    if (GetString(*entry) == text) return entry;
  }
  return entries_.end();
}

void PackedStringSet::InsertElement(std::string_view text) {
  ReserveTightly(entries_, 1);
  ReserveTightly(bytes_, text.size());
  const Entry entry = {HashString(text), static_cast<uint32_t>(bytes_.size()),
                       static_cast<uint32_t>(text.size())};
  entries_.insert(std::ranges::lower_bound(entries_, entry.hash, {}, &Entry::hash), entry);
  bytes_.insert(bytes_.end(), text.begin(), text.end());
}

void PackedStringSet::EraseElement(std::string_view text) {
  const auto position = FindEntry(text);
  const Entry erased = *position;
  entries_.erase(position);
  const auto first_byte = bytes_.begin() + erased.offset;
  bytes_.erase(first_byte, first_byte + erased.size_bytes);
  for (Entry& entry : entries_) {
    if (entry.offset > erased.offset) entry.offset -= erased.size_bytes;
  }
}

}  // namespace lockstep::cluster
