// The tags of one row as a byte string, in memory only: for each, a TagHeader and then its name.

#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>

#include "absl/hash/hash.h"

namespace lockstep::index {

struct TagHeader {
  uint32_t hash;
  uint32_t size_bytes;
};

inline uint32_t HashTag(std::string_view name) { return absl::HashOf(name); }

inline std::string EncodeTagList(std::span<const std::string> names) {
  std::string bytes;
  for (const std::string& name : names) {
    const TagHeader header = {HashTag(name), static_cast<uint32_t>(name.size())};
    bytes.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(name);
  }
  return bytes;
}

// Calls `visit(name, hash)` for each tag.
template <typename Visit>
void VisitTagList(std::string_view bytes, Visit visit) {
  for (size_t offset = 0; offset < bytes.size();) {
    TagHeader header;
    std::memcpy(&header, bytes.data() + offset, sizeof(header));
    visit(std::string_view(bytes.data() + offset + sizeof(header), header.size_bytes), header.hash);
    offset += sizeof(header) + header.size_bytes;
  }
}

}  // namespace lockstep::index
