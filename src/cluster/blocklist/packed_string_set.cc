#include "cluster/blocklist/packed_string_set.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "absl/hash/hash.h"

namespace lockstep::cluster {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

uint32_t HashString(std::string_view text) { return absl::Hash<std::string_view>()(text); }

// A vector that doubled would waste a third of the blocklist's memory.
template <typename Element>
void ReserveTightly(std::vector<Element>& elements, size_t added_count) {
  const size_t size = elements.size() + added_count;
  if (size > elements.capacity()) elements.reserve(size + size / 32);
}

}  // namespace

PackedStringSet::PackedStringSet(const PackedStringSet& other) {
  ReserveTightly(entries_, other.entries_.size());
  ReserveTightly(bytes_, other.bytes_.size());
  entries_ = other.entries_;
  bytes_ = other.bytes_;
}

std::string_view PackedStringSet::GetString(const Entry& entry) const {
  const char* const start = bytes_.data() + entry.offset;
  CodedInputStream input(reinterpret_cast<const uint8_t*>(start),
                         static_cast<int>(bytes_.size() - entry.offset));
  uint32_t size_bytes = 0;
  input.ReadVarint32(&size_bytes);
  return {start + input.CurrentPosition(), size_bytes};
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
  const size_t prefix_bytes = CodedOutputStream::VarintSize32(text.size());
  ReserveTightly(bytes_, prefix_bytes + text.size());
  const Entry entry = {HashString(text), static_cast<uint32_t>(bytes_.size())};
  bytes_.resize(entry.offset + prefix_bytes);
  CodedOutputStream::WriteVarint32ToArray(text.size(),
                                          reinterpret_cast<uint8_t*>(&bytes_[entry.offset]));
  entries_.insert(std::ranges::lower_bound(entries_, entry.hash, {}, &Entry::hash), entry);
  bytes_.insert(bytes_.end(), text.begin(), text.end());
}

void PackedStringSet::EraseElement(std::string_view text) {
  const auto position = FindEntry(text);
  const Entry erased = *position;
  const size_t erased_bytes = CodedOutputStream::VarintSize32(text.size()) + text.size();
  entries_.erase(position);
  const auto first_byte = bytes_.begin() + erased.offset;
  bytes_.erase(first_byte, first_byte + static_cast<ptrdiff_t>(erased_bytes));
  for (Entry& entry : entries_) {
    if (entry.offset > erased.offset) entry.offset -= erased_bytes;
  }
}

}  // namespace lockstep::cluster
