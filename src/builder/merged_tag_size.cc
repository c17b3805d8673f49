#include "builder/merged_tag_size.h"

#include <algorithm>
#include <set>
#include <vector>

#include "common/parallel.h"
#include "manifest/cell_shards.h"
#include "manifest/fingerprint.h"

namespace lockstep::builder {
namespace {

// The bytes that a tag needs in addition, for each form that merged lists can give it.
struct TagGrowth {
  uint64_t bitmap_bytes = 0;
  uint64_t list_bytes = 0;

  void AddGrowth(const TagGrowth& other) {
    bitmap_bytes += other.bitmap_bytes;
    list_bytes += other.list_bytes;
  }
};

template <typename Reference>
struct Layer {
  Reference* reference = nullptr;
  bool is_new = false;
  absl::flat_hash_map<std::string, uint64_t> tag_counts;

  TagGrowth ComputeGrowth(const std::string& tag) const {
    const auto entry = tag_counts.find(tag);
    const uint64_t list_bytes = entry == tag_counts.end() ? 0 : entry->second * sizeof(uint32_t);
    const uint64_t bitmap_bytes = reference->row_count() / 8;
    const uint64_t stored_bytes = std::min(list_bytes, bitmap_bytes);
    return {bitmap_bytes - stored_bytes, list_bytes - stored_bytes};
  }
};

template <typename Reference>
absl::Status ReadTagCounts(store::Store& store, const internal::Manifest& manifest,
                           std::vector<Layer<Reference>>& layers) {
  return RunInParallel(layers.size(), [&](size_t index) -> absl::Status {
    Layer<Reference>& layer = layers[index];
    LOCKSTEP_ASSIGN_OR_RETURN(
        const internal::Fingerprint fingerprint,
        manifest::ReadFingerprintBlob(store, layer.reference->fingerprint(), manifest.dimension()));
    for (const auto& tag : fingerprint.summary().tag_counts()) {
      if (!tag.name().empty()) layer.tag_counts[tag.name()] = tag.row_count();
    }
    return absl::OkStatus();
  });
}

// Either form bounds the size of `tag` in a merge of any of `layers`, if all of them count the
// same one. The sizes of the base's layers are final, and which form they count is not recorded. So
// new layers count a form in which those do not grow, or else the larger form.
template <typename Reference>
void AddTagGrowth(const std::string& tag, const std::vector<Layer<Reference>>& layers) {
  TagGrowth total;
  TagGrowth base_total;
  for (const auto& layer : layers) {
    const TagGrowth growth = layer.ComputeGrowth(tag);
    total.AddGrowth(growth);
    if (!layer.is_new) base_total.AddGrowth(growth);
  }
  const bool uses_bitmap = std::pair(base_total.bitmap_bytes, total.bitmap_bytes) <
                           std::pair(base_total.list_bytes, total.list_bytes);
  const bool grows_in_base = std::min(base_total.bitmap_bytes, base_total.list_bytes) > 0;
  for (const auto& layer : layers) {
    if (!layer.is_new) continue;
    const TagGrowth growth = layer.ComputeGrowth(tag);
    const uint64_t growth_bytes = std::max(uses_bitmap || grows_in_base ? growth.bitmap_bytes : 0,
                                           !uses_bitmap || grows_in_base ? growth.list_bytes : 0);
    layer.reference->set_merged_size_bytes(
        layer.reference->merged_size_bytes() +
        std::min({growth_bytes, total.bitmap_bytes, total.list_bytes}));
  }
}

template <typename Reference>
absl::Status AddGrowthOfAllTags(store::Store& store, const internal::Manifest& manifest,
                                std::vector<Layer<Reference>>& layers) {
  if (std::ranges::none_of(layers, &Layer<Reference>::is_new)) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(ReadTagCounts(store, manifest, layers));
  std::set<std::string> bitmap_tags;
  for (const auto& layer : layers) {
    for (const auto& [tag, row_count] : layer.tag_counts) {
      if (layer.ComputeGrowth(tag).list_bytes > 0) bitmap_tags.insert(tag);
    }
  }
  for (const std::string& tag : bitmap_tags) AddTagGrowth(tag, layers);
  return absl::OkStatus();
}

}  // namespace

MergedSizes ListMergedSizes(const internal::Manifest& manifest) {
  MergedSizes sizes;
  for (const internal::SegmentReference& segment : manifest.segments()) {
    sizes[segment.blob().digest()] = segment.merged_size_bytes();
    for (const internal::DeltaReference& delta : segment.changes().deltas())
      sizes[delta.blob().digest()] = delta.merged_size_bytes();
  }
  return sizes;
}

absl::Status AddMergedTagSizes(store::Store& store, const MergedSizes& base_sizes,
                               internal::Manifest& manifest) {
  // Shards of cells are not merged with one another, and neither are segments with deltas.
  if (!manifest.has_tags() || manifest::HasCellShards(manifest)) return absl::OkStatus();
  std::vector<Layer<internal::SegmentReference>> segments;
  std::vector<Layer<internal::DeltaReference>> deltas;
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    const auto add_layer = [&](auto& reference, auto& layers) {
      if (reference.merged_size_bytes() == 0) return;
      const auto entry = base_sizes.find(reference.blob().digest());
      const bool is_new = entry == base_sizes.end();
      if (!is_new) reference.set_merged_size_bytes(entry->second);
      layers.push_back({&reference, is_new});
    };
    internal::SegmentReference& segment = *manifest.mutable_segments(shard);
    add_layer(segment, segments);
    if (!segment.has_changes()) continue;
    for (auto& delta : *segment.mutable_changes()->mutable_deltas()) add_layer(delta, deltas);
  }
  LOCKSTEP_RETURN_IF_ERROR(AddGrowthOfAllTags(store, manifest, segments));
  return AddGrowthOfAllTags(store, manifest, deltas);
}

}  // namespace lockstep::builder
