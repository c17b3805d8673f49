#include "builder/segment/merged_tag_size.h"

#include <algorithm>
#include <set>
#include <vector>

#include "common/parallel.h"
#include "index/merged_lists.h"
#include "version/vector_sample.h"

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

struct SegmentTags {
  internal::SegmentReference* reference = nullptr;
  bool is_new = false;
  uint64_t slot_count = 0;
  absl::flat_hash_map<std::string, uint64_t> tag_counts;

  TagGrowth ComputeGrowth(const std::string& tag) const {
    const auto entry = tag_counts.find(tag);
    const uint64_t list_bytes = entry == tag_counts.end() ? 0 : entry->second * sizeof(uint32_t);
    const uint64_t bitmap_bytes = slot_count / 8;
    const uint64_t stored_bytes = std::min(list_bytes, bitmap_bytes);
    return {bitmap_bytes - stored_bytes, list_bytes - stored_bytes};
  }
};

absl::Status ReadTagCounts(store::Store& store, const internal::Manifest& manifest,
                           std::vector<SegmentTags>& segments) {
  return RunInParallel(segments.size(), [&](size_t index) -> absl::Status {
    SegmentTags& segment = segments[index];
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::VectorSample vector_sample,
                              version::ReadVectorSampleBlob(store, segment.reference->fingerprint(),
                                                            manifest.dimension()));
    for (const auto& tag : vector_sample.summary().tag_counts()) {
      if (!tag.name().empty()) segment.tag_counts[tag.name()] = tag.row_count();
    }
    return absl::OkStatus();
  });
}

// Either form bounds the size of `tag` in a merge of any of `segments`, if all of them count the
// same one. The sizes of the base's segments are final, and which form they count is not recorded.
// So new segments count a form in which those do not grow, or else the larger form.
void AddTagGrowth(const std::string& tag, const std::vector<SegmentTags>& segments) {
  TagGrowth total;
  TagGrowth base_total;
  for (const auto& segment : segments) {
    const TagGrowth growth = segment.ComputeGrowth(tag);
    total.AddGrowth(growth);
    if (!segment.is_new) base_total.AddGrowth(growth);
  }
  const bool uses_bitmap = std::pair(base_total.bitmap_bytes, total.bitmap_bytes) <
                           std::pair(base_total.list_bytes, total.list_bytes);
  const bool grows_in_base = std::min(base_total.bitmap_bytes, base_total.list_bytes) > 0;
  for (const auto& segment : segments) {
    if (!segment.is_new) continue;
    const TagGrowth growth = segment.ComputeGrowth(tag);
    const uint64_t growth_bytes = std::max(uses_bitmap || grows_in_base ? growth.bitmap_bytes : 0,
                                           !uses_bitmap || grows_in_base ? growth.list_bytes : 0);
    segment.reference->set_merged_size_bytes(
        segment.reference->merged_size_bytes() +
        std::min({growth_bytes, total.bitmap_bytes, total.list_bytes}));
  }
}

absl::Status AddGrowthOfAllTags(store::Store& store, const internal::Manifest& manifest,
                                std::vector<SegmentTags>& segments) {
  if (std::ranges::none_of(segments, &SegmentTags::is_new)) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(ReadTagCounts(store, manifest, segments));
  std::set<std::string> bitmap_tags;
  for (const auto& segment : segments) {
    for (const auto& [tag, row_count] : segment.tag_counts) {
      if (segment.ComputeGrowth(tag).list_bytes > 0) bitmap_tags.insert(tag);
    }
  }
  for (const std::string& tag : bitmap_tags) AddTagGrowth(tag, segments);
  return absl::OkStatus();
}

}  // namespace

MergedSizes ListMergedSizes(const internal::Manifest& manifest) {
  MergedSizes sizes;
  for (const internal::SegmentReference& segment : manifest.segments()) {
    sizes[segment.blob().digest()] = segment.merged_size_bytes();
  }
  return sizes;
}

absl::Status AddMergedTagSizes(store::Store& store, const MergedSizes& base_sizes,
                               const index::Quantizer* quantizer, internal::Manifest& manifest) {
  if (!manifest.has_tags() || quantizer == nullptr) return absl::OkStatus();
  std::vector<SegmentTags> segments;
  for (internal::SegmentReference& reference : *manifest.mutable_segments()) {
    if (reference.merged_size_bytes() == 0) continue;
    const auto entry = base_sizes.find(reference.blob().digest());
    const bool is_new = entry == base_sizes.end();
    if (!is_new) reference.set_merged_size_bytes(entry->second);
    segments.push_back({&reference, is_new,
                        index::MergedLists::EstimateSlotCount(reference.row_count(), *quantizer)});
  }
  return AddGrowthOfAllTags(store, manifest, segments);
}

}  // namespace lockstep::builder
