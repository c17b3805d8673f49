#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace lockstep::cluster {

// A set of up to a few thousand strings in two allocations, with 9 bytes of overhead each. A
// lookup takes logarithmic time, and a change linear time. For index::PersistentSet.
// Thread-compatible.
class PackedStringSet {
 public:
  PackedStringSet() = default;
  // A copy is made for a change, and so has spare capacity.
  PackedStringSet(const PackedStringSet& other);
  PackedStringSet& operator=(const PackedStringSet&) = delete;

  bool ContainsElement(std::string_view text) const { return FindEntry(text) != entries_.end(); }
  // Requires that the set lacks `text`.
  void InsertElement(std::string_view text);
  // Requires that the set has `text`.
  void EraseElement(std::string_view text);

  template <typename Visitor>
  void VisitElements(const Visitor& visit) const {
    for (const Entry& entry : entries_) visit(GetString(entry));
  }

 private:
  struct Entry {
    uint32_t hash = 0;
    // In `bytes_`, of the string's size as a varint, which the string follows.
    uint32_t offset = 0;
  };

  std::string_view GetString(const Entry& entry) const;
  std::vector<Entry>::const_iterator FindEntry(std::string_view text) const;

  // Ascending by hash.
  std::vector<Entry> entries_;
  std::vector<char> bytes_;
};

}  // namespace lockstep::cluster
