#include "builder/tags/tag_fields.h"

#include <set>
#include <vector>

#include "builder/segment/row_metadata.h"
#include "common/parallel.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

using FieldList = google::protobuf::RepeatedPtrField<std::string>;
using FieldSet = std::set<std::string, std::less<>>;

// Each holds the metadata of a segment in memory.
constexpr size_t kMaxConcurrentShardCount = 8;

void AddFields(std::span<const std::string> fields, FieldList& list) {
  FieldSet all_fields(list.begin(), list.end());
  all_fields.insert(fields.begin(), fields.end());
  list.Assign(all_fields.begin(), all_fields.end());
}

void AddFieldOfTag(std::string_view tag, FieldSet& fields) {
  const std::string_view name = tag.substr(0, tag.find('='));
  if (name.empty() || name == tag || fields.contains(name)) return;
  fields.emplace(name);
  if (fields.size() > kMaxFoundTagFieldCount) fields.erase(std::prev(fields.end()));
}

void AddFoundFields(const FieldSet& found_fields, internal::Manifest& manifest) {
  FieldSet fields(manifest.tag_fields().begin(), manifest.tag_fields().end());
  for (const std::string& field : found_fields) {
    if (fields.size() < kMaxFoundTagFieldCount) fields.insert(field);
  }
  manifest.mutable_tag_fields()->Assign(fields.begin(), fields.end());
}

}  // namespace

void DeclareTagFields(std::span<const std::string> fields,
                      std::span<const std::string> derived_fields, internal::Manifest& manifest,
                      internal::SampleQueries& samples) {
  std::vector<std::string> named_fields(fields.begin(), fields.end());
  std::erase(named_fields, kOtherTagsField);
  AddFields(named_fields, *samples.mutable_tag_fields());
  *manifest.mutable_declared_tag_fields() = samples.tag_fields();
  std::erase_if(named_fields, HasNoPrefix);
  AddFields(named_fields, *manifest.mutable_tag_fields());
  AddFields(derived_fields, *manifest.mutable_tag_fields());
  AddFields(derived_fields, *manifest.mutable_derived_tag_fields());
}

void AddFoundTagFields(std::span<const std::string> tags, internal::Manifest& manifest) {
  FieldSet fields;
  for (const std::string& tag : tags) AddFieldOfTag(tag, fields);
  AddFoundFields(fields, manifest);
}

absl::Status AddStoredTagFields(store::Store& store, internal::Manifest& manifest) {
  if (!manifest.has_tags()) return absl::OkStatus();
  std::vector<FieldSet> shard_fields(manifest.segments_size());
  const auto read_shard = [&](size_t shard) -> absl::Status {
    version::StoredShard stored(store, manifest.segments(static_cast<int>(shard)));
    LOCKSTEP_ASSIGN_OR_RETURN(const index::Segment* const segment, stored.LoadMetadata());
    for (size_t tag = 0; tag < segment->GetTags().GetTagCount(); ++tag)
      AddFieldOfTag(segment->GetTags().GetName(tag), shard_fields[shard]);
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel(shard_fields.size(), read_shard, kMaxConcurrentShardCount));
  FieldSet fields;
  for (FieldSet& found_fields : shard_fields) fields.merge(found_fields);
  AddFoundFields(fields, manifest);
  return absl::OkStatus();
}

}  // namespace lockstep::builder
