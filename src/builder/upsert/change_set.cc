#include "builder/upsert/change_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/strings/str_join.h"
#include "builder/cell_sharding.h"
#include "builder/input/id_file.h"
#include "builder/refresh_check.h"
#include "builder/upsert/string_id_resolver.h"
#include "manifest/cell_shards.h"
#include "manifest/id_list.h"
#include "manifest/manifest.h"

namespace lockstep::builder {
namespace {

absl::StatusOr<BuildInput> LoadInput(const internal::Manifest& base, const InputFiles& files) {
  if (files.ids.empty()) {
    return BuildInput{.shard_rows = std::vector<std::vector<uint32_t>>(base.segments_size()),
                      .id_type = base.columns().id_type()};
  }
  return LoadBuildInput(files, base);
}

absl::StatusOr<IdList> ReadDeletedIds(const std::string& path, v1::IdType id_type) {
  if (path.empty()) return IdList();
  const bool is_text = id_type == v1::ID_TYPE_STRING && !path.ends_with(".npy");
  LOCKSTEP_ASSIGN_OR_RETURN(IdList list,
                            is_text ? ReadStringIdFile(path) : ReadIntegerIdFile(path));
  LOCKSTEP_RETURN_IF_ERROR(CheckIdType(list, path, id_type));
  return list;
}

// Replaces the hashes in `input` and `deleted` by the ids that their strings have in `base`.
absl::StatusOr<ResolvedIds> ResolveIds(store::Store& store, const internal::Manifest& base,
                                       BuildInput& input, IdList& deleted) {
  std::vector<std::string_view> string_ids;
  for (const auto* list : {&input.columns.string_ids, &deleted.string_ids}) {
    for (size_t row = 0; list->has_value() && row < (*list)->GetRowCount(); ++row) {
      string_ids.push_back((*list)->GetValue(row));
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ResolvedIds resolved, ResolveStringIds(store, base, string_ids));
  std::ranges::copy(std::span(resolved.ids).first(input.ids.size()), input.ids.begin());
  std::ranges::copy(std::span(resolved.ids).last(deleted.ids.size()), deleted.ids.begin());
  return resolved;
}

// Returns `ids`, which are from `path`, ascending and unique.
absl::StatusOr<std::vector<uint64_t>> SortDeletedIds(std::vector<uint64_t> ids,
                                                     const std::string& path,
                                                     const BuildInput& input) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  for (size_t row = 0; row < input.ids.size(); ++row) {
    if (!std::ranges::binary_search(ids, input.ids[row])) continue;
    return absl::InvalidArgumentError(
        fmt::format("{}: row {}: id {} is also in {}; an upsert either writes or deletes an id",
                    input.files.ids, row, input.FormatId(row), path));
  }
  return ids;
}

absl::StatusOr<TagFields> DivideTagFields(const std::vector<std::string>& input_fields,
                                          const ManifestBuilder& builder) {
  TagFields fields{.replaced = input_fields};
  for (const std::string& field : builder.samples.tag_fields()) {
    if (input_fields.empty() || std::ranges::count(input_fields, field) > 0) continue;
    if (!HasNoPrefix(field) || std::ranges::none_of(input_fields, HasNoPrefix)) {
      fields.kept.push_back(field);
    } else if (field != kOtherTagsField && std::ranges::count(input_fields, kOtherTagsField) == 0) {
      return absl::InvalidArgumentError(fmt::format(
          "tags without a prefix are replaced together, so the upsert also needs --tag-field {}, "
          "the Parquet column {}",
          field, field.substr(1)));
    }
  }
  return fields;
}

// Returns the flags of the fields that a new id needs and `input` lacks.
std::vector<std::string> ListOmittedFields(const internal::Manifest& base, const BuildInput& input,
                                           std::span<const std::string> kept_tag_fields) {
  std::vector<std::string> flags;
  if (input.vectors == nullptr) flags.emplace_back("--vectors");
  if (base.has_tags() && !input.tags.has_value()) flags.emplace_back("--tags");
  for (const std::string& field : kept_tag_fields) {
    // A base that was built without --tag-field has only this one, whatever its columns were.
    if (field != kOtherTagsField) flags.push_back("--tag-field " + field);
  }
  for (const internal::AttributeSchema& attribute : base.columns().attributes()) {
    if (input.columns.FindAttribute(attribute.name()) != nullptr) continue;
    flags.push_back(fmt::format("--attribute {}=FILE", attribute.name()));
  }
  return flags;
}

absl::Status AssignRows(const internal::Manifest& base, std::span<const std::string> omitted_flags,
                        ChangeSet& changes) {
  BuildInput& input = changes.input;
  const bool keeps_fields = !omitted_flags.empty() || !changes.tag_fields.kept.empty();
  // A row follows its new vector to another cell's shard only if the input has all of its fields.
  const bool moves_rows =
      !input.files.shard_assignment.empty() || (manifest::HasCellShards(base) && !keeps_fields);
  std::vector<uint32_t> input_shards(input.ids.size());
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    for (const uint32_t row : std::exchange(input.shard_rows[shard], {})) input_shards[row] = shard;
  }
  for (uint32_t row = 0; row < input.ids.size(); ++row) {
    const auto& location = changes.rows.base_locations[row];
    const uint32_t shard = location && !moves_rows ? location->shard : input_shards[row];
    ShardUpdate& update = changes.updates[shard];
    if (location && location->shard == shard) {
      if (keeps_fields) update.patched_positions.push_back(input.shard_rows[shard].size());
    } else if (location ? keeps_fields : !omitted_flags.empty()) {
      return absl::InvalidArgumentError(fmt::format(
          "{}: row {}: id {} is not in {}base \"{}\", so it needs {}", input.files.ids, row,
          input.FormatId(row), location ? fmt::format("shard {} of ", shard) : "", base.name(),
          omitted_flags.empty() ? "all of its tags" : absl::StrJoin(omitted_flags, " and ")));
    } else {
      ++update.added_count;
      if (location) changes.updates[location->shard].deleted_ids.push_back(input.ids[row]);
    }
    input.shard_rows[shard].push_back(row);
    if (location) changes.summary.set_replaced_count(changes.summary.replaced_count() + 1);
  }
  changes.summary.set_added_count(input.ids.size() - changes.summary.replaced_count());
  return absl::OkStatus();
}

void AssignDeletions(ChangeSet& changes) {
  for (size_t index = changes.rows.written_count; index < changes.rows.ids.size(); ++index) {
    const auto& location = changes.rows.base_locations[index];
    if (!location) continue;
    changes.updates[location->shard].deleted_ids.push_back(changes.rows.ids[index]);
    changes.summary.set_deleted_count(changes.summary.deleted_count() + 1);
  }
  for (ShardUpdate& update : changes.updates) std::ranges::sort(update.deleted_ids);
}

}  // namespace

absl::StatusOr<ChangeSet> LoadChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, const BuildOptions& options,
                                        const std::string& delete_ids_file) {
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, LoadInput(base, options.files));
  LOCKSTEP_ASSIGN_OR_RETURN(IdList deleted, ReadDeletedIds(delete_ids_file, input.id_type));
  LOCKSTEP_ASSIGN_OR_RETURN(TagFields tag_fields,
                            DivideTagFields(options.version.tag_fields, builder));
  return MakeChangeSet(store, base, builder, std::move(input), std::move(deleted), delete_ids_file,
                       std::move(tag_fields));
}

absl::StatusOr<ChangeSet> MakeChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, BuildInput input,
                                        IdList deleted, const std::string& delete_ids_file,
                                        TagFields tag_fields) {
  LOCKSTEP_RETURN_IF_ERROR(CheckEmptyAttributes(store, base, input));
  ChangeSet changes{.input = std::move(input),
                    .tag_fields = std::move(tag_fields),
                    .updates = std::vector<ShardUpdate>(base.segments_size())};
  const auto omitted_flags = ListOmittedFields(base, changes.input, changes.tag_fields.kept);
  if (omitted_flags.empty()) LOCKSTEP_RETURN_IF_ERROR(AssignRowsByCell(builder, changes.input));
  std::optional<ResolvedIds> resolved;
  if (changes.input.id_type == v1::ID_TYPE_STRING) {
    LOCKSTEP_ASSIGN_OR_RETURN(resolved, ResolveIds(store, base, changes.input, deleted));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> deleted_ids,
                            SortDeletedIds(std::move(deleted.ids), delete_ids_file, changes.input));
  manifest::UpsertChanges& rows = changes.rows;
  rows.ids = changes.input.ids;
  rows.written_count = rows.ids.size();
  rows.written_digests = manifest::RowDigests(base, rows.written_count);
  rows.ids.insert(rows.ids.end(), deleted_ids.begin(), deleted_ids.end());
  if (resolved) {
    absl::flat_hash_map<uint64_t, uint64_t> checks(resolved->ids.size());
    for (size_t index = 0; index < resolved->ids.size(); ++index) {
      checks[resolved->ids[index]] = resolved->checks[index];
    }
    for (const uint64_t id : rows.ids) {
      rows.base_locations.push_back(resolved->base_locations[id]);
      rows.id_checks.push_back(checks[id]);
    }
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(rows.base_locations, manifest::LocateRows(store, base, rows.ids));
  }
  LOCKSTEP_RETURN_IF_ERROR(AssignRows(base, omitted_flags, changes));
  AssignDeletions(changes);
  if (const uint64_t absent_count = deleted_ids.size() - changes.summary.deleted_count();
      absent_count > 0) {
    spdlog::warn("{} of the {} ids of {} are not in base \"{}\"", absent_count, deleted_ids.size(),
                 delete_ids_file, base.name());
  }
  if (changes.summary.deleted_count() == manifest::GetRowCount(base) && changes.input.ids.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("{} deletes every item of base \"{}\"", delete_ids_file, base.name()));
  }
  return changes;
}

}  // namespace lockstep::builder
