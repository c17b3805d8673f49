#include "manifest/tag_digests.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "manifest/stored_shard.h"

namespace lockstep::manifest {
namespace {

constexpr uint32_t kSingleTagBit = 1;

uint32_t HashText(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

void AddToField(uint32_t name, uint32_t tag_hash, TagDigests& digests) {
  auto field = std::ranges::lower_bound(digests, name, {}, &TagFieldDigest::name);
  if (field == digests.end() || field->name != name) field = digests.insert(field, {name, 0});
  field->value += tag_hash;
}

void AddTag(std::string_view tag, TagDigests& digests) {
  const size_t separator = tag.find('=');
  const bool has_name = separator != std::string_view::npos;
  const uint32_t tag_hash = HashText(tag);
  AddToField(HashText(tag.substr(0, has_name ? separator + 1 : 0)) & ~kSingleTagBit, tag_hash,
             digests);
  if (!has_name) AddToField(tag_hash | kSingleTagBit, tag_hash, digests);
}

}  // namespace

absl::StatusOr<std::vector<TagDigests>> ReadTagDigests(store::Store& store,
                                                       const internal::Manifest& manifest,
                                                       const RowLocations& locations) {
  std::vector<TagDigests> digests(locations.size());
  const auto read_layer = [&](StoredShard& stored, size_t layer,
                              std::span<const uint32_t> rows) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const index::Segment* segment, stored.LoadMetadata(layer));
    if (segment->GetRowCount() != stored.GetRowCount(layer)) {
      return absl::DataLossError(
          fmt::format("segment {} does not match its manifest", stored.GetBlob(layer).digest()));
    }
    const index::RowTags tags = segment->GetTags().DecodeTags();
    for (const uint32_t row : rows) {
      const uint32_t layer_row = segment->GetRowsById()[locations[row]->id_rank];
      for (uint64_t offset = tags.offsets[layer_row]; offset < tags.offsets[layer_row + 1];
           ++offset) {
        AddTag(tags.names[tags.name_indexes[offset]], digests[row]);
      }
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(VisitLayers(store, manifest, locations, read_layer));
  return digests;
}

bool HasTagField(const TagDigests& digests, TagFieldDigest field) {
  const auto found = std::ranges::lower_bound(digests, field.name, {}, &TagFieldDigest::name);
  return field.value == (found != digests.end() && found->name == field.name ? found->value : 0);
}

std::vector<TagFieldDigest> ListReplacedTagFields(const TagDigests& old_digests,
                                                  const TagDigests& new_digests) {
  std::vector<TagFieldDigest> replaced;
  for (const TagFieldDigest field : old_digests) {
    if (!HasTagField(new_digests, field)) replaced.push_back(field);
  }
  for (const TagFieldDigest field : new_digests) {
    const TagFieldDigest absent = {field.name, 0};
    if ((field.name & kSingleTagBit) == 0 && HasTagField(old_digests, absent)) {
      replaced.push_back(absent);
    }
  }
  return replaced;
}

}  // namespace lockstep::manifest
