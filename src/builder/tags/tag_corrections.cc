#include "builder/tags/tag_corrections.h"

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "change_log/change_values.h"
#include "change_log/schema/cluster_schema.h"
#include "change_log/storage/log_garbage.h"
#include "version/manifest.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

absl::StatusOr<std::vector<std::string>> ReadTagNames(store::Store& store,
                                                      const internal::SegmentReference& reference) {
  version::StoredShard stored(store, reference);
  LOCKSTEP_ASSIGN_OR_RETURN(const index::Segment* const segment, stored.LoadMetadata());
  std::vector<std::string> names;
  names.reserve(segment->GetTags().GetTagCount());
  for (size_t tag = 0; tag < segment->GetTags().GetTagCount(); ++tag)
    names.emplace_back(segment->GetTags().GetName(tag));
  return names;
}

bool ContainsText(const auto& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

// Returns the tags that may come from other sources than `added_columns`.
absl::StatusOr<absl::flat_hash_set<std::string>> ListEarlierTags(
    store::Store& store, const std::string& cluster_name, const internal::Manifest& earlier,
    std::span<const std::string> added_columns) {
  absl::flat_hash_set<std::string> tags;
  for (const internal::SegmentReference& segment : earlier.segments()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto names, ReadTagNames(store, segment));
    tags.insert(names.begin(), names.end());
  }
  const auto record_change = [&](uint64_t, int64_t, const v1::Change& change) {
    const auto is_replaced = [&](const std::string& column) {
      return ContainsText(change.update().tag_columns(), column);
    };
    if (std::ranges::none_of(added_columns, is_replaced)) {
      const auto& written = change.has_put() ? change.put().tags() : change.update().add_tags();
      tags.insert(written.begin(), written.end());
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(change_log::ReplayStoredChanges(store, cluster_name,
                                                           version::GetExportPosition(earlier),
                                                           record_change)
                               .status());
  return tags;
}

}  // namespace

void SetOrdinaryTagFields(const internal::LogState& log, const internal::Manifest& manifest,
                          std::span<internal::PendingItems> shards) {
  for (const std::string& field : manifest.derived_tag_fields()) {
    const auto derives_field = [&](const internal::VersionEntry& version) {
      return ContainsText(version.derived_tag_fields(), field);
    };
    if (std::ranges::any_of(log.schema().active_versions(), derives_field)) continue;
    if (!ContainsText(log.tag_fields(), field) &&
        !change_log::ContainsName(log.schema().ordinary_tag_fields(), field)) {
      continue;
    }
    for (internal::PendingItems& items : shards) items.add_ordinary_tag_fields(field);
  }
}

absl::Status SetAddedColumnTags(store::Store& store, const std::string& cluster_name,
                                const internal::Manifest& earlier,
                                const internal::Manifest& manifest,
                                std::span<internal::PendingItems> shards) {
  std::vector<std::string> columns;
  for (const std::string& name : manifest.declared_tag_fields()) {
    if (name.size() > 1 && name.starts_with(change_log::kUnnamedTagField) &&
        !ContainsText(earlier.declared_tag_fields(), name)) {
      columns.push_back(name);
    }
  }
  if (columns.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto earlier_tags,
                            ListEarlierTags(store, cluster_name, earlier, columns));
  for (const uint32_t shard : version::ListUnsharedShards(manifest, earlier)) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto names, ReadTagNames(store, manifest.segments(shard)));
    for (std::string& tag : names) {
      const std::string_view field = change_log::GetTagField(tag);
      // Such a `clear_tags` keeps the declared fields anyway.
      const bool is_declared = field != change_log::kUnnamedTagField &&
                               ContainsText(manifest.declared_tag_fields(), field);
      if (!is_declared && !earlier_tags.contains(tag))
        shards[shard].add_added_column_tags(std::move(tag));
    }
    if (!shards[shard].added_column_tags().empty())
      shards[shard].mutable_added_tag_columns()->Add(columns.begin(), columns.end());
  }
  return absl::OkStatus();
}

}  // namespace lockstep::builder
