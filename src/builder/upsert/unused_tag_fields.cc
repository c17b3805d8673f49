#include "builder/upsert/unused_tag_fields.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "manifest/manifest.h"
#include "manifest/stored_shard.h"

namespace lockstep::builder {
namespace {

// Returns whether a layer with one of `locations` has a tag of `field`.
absl::StatusOr<bool> HasStoredTag(store::Store& store, const internal::Manifest& base,
                                  const manifest::RowLocations& locations, std::string_view field) {
  std::atomic<bool> has_tag = false;
  const auto visit_layer = [&](manifest::StoredShard& shard, size_t layer,
                               std::span<const uint32_t> /*rows*/) -> absl::Status {
    if (has_tag) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(const index::Segment* const segment, shard.LoadMetadata(layer));
    const index::TagIndex& tags = segment->GetTags();
    for (size_t tag = 0; tag < tags.GetTagCount() && !has_tag; ++tag) {
      if (IsTagOfField(tags.GetName(tag), field)) has_tag = true;
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(manifest::VisitLayers(store, base, locations, visit_layer));
  return has_tag.load();
}

}  // namespace

absl::Status DropUnusedTagFields(store::Store& store, const internal::Manifest& base,
                                 const ChangeSet& changes, ManifestBuilder& builder) {
  std::vector<std::string> fields = changes.tag_fields.replaced;
  std::erase_if(fields, [&](std::string_view field) {
    const auto is_of_field = [&](std::string_view tag) { return IsTagOfField(tag, field); };
    return HasNoPrefix(field) ||
           (changes.input.tags && std::ranges::any_of(changes.input.tags->names, is_of_field));
  });
  if (fields.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleSet samples, manifest::ReadSamples(store, base));
  std::vector recorded(builder.samples.tag_fields().begin(), builder.samples.tag_fields().end());
  for (const std::string& field : fields) {
    if (std::ranges::count(samples.tag_fields(), field) > 0) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_tag,
                              HasStoredTag(store, base, changes.rows.base_locations, field));
    if (has_tag) continue;
    spdlog::warn(
        "--tag-field {0} replaces nothing: base \"{1}\" was not built with it, and neither the "
        "input "
        "nor its items in the base have a tag {0}=VALUE; check the spelling",
        field, base.name());
    std::erase(recorded, field);
  }
  builder.samples.clear_tag_fields();
  AddTagFields(recorded, builder.samples);
  return absl::OkStatus();
}

}  // namespace lockstep::builder
