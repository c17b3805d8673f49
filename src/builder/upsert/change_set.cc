#include "builder/upsert/change_set.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "builder/cell_sharding.h"
#include "builder/input/id_file.h"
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
  LOCKSTEP_ASSIGN_OR_RETURN(IdList list, id_type == v1::ID_TYPE_STRING ? ReadStringIdFile(path)
                                                                       : ReadIntegerIdFile(path));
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

std::vector<std::optional<uint16_t>> GetShards(const ResolvedIds& resolved,
                                               std::span<const uint64_t> ids) {
  std::vector<std::optional<uint16_t>> shards(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto found = resolved.base_shards.find(ids[index]);
    if (found != resolved.base_shards.end()) shards[index] = found->second;
  }
  return shards;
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

// Returns the flags of the fields that `base` has and `input` lacks.
std::vector<std::string> ListOmittedFields(const internal::Manifest& base,
                                           const BuildInput& input) {
  std::vector<std::string> flags;
  if (input.vectors == nullptr) flags.emplace_back("--vectors");
  if (base.has_tags() && !input.tags.has_value()) flags.emplace_back("--tags");
  for (const internal::AttributeSchema& attribute : base.columns().attributes()) {
    if (input.columns.FindAttribute(attribute.name()) != nullptr) continue;
    flags.push_back(fmt::format("--attribute {}=FILE", attribute.name()));
  }
  return flags;
}

absl::Status AssignRows(const internal::Manifest& base,
                        std::span<const std::optional<uint16_t>> base_shards, ChangeSet& changes) {
  BuildInput& input = changes.input;
  const std::vector<std::string> omitted_flags = ListOmittedFields(base, input);
  // A row follows its new vector to another cell's shard only if the input has all of its fields.
  const bool moves_rows = !input.files.shard_assignment.empty() ||
                          (manifest::HasCellShards(base) && omitted_flags.empty());
  std::vector<uint32_t> input_shards(input.ids.size());
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    for (const uint32_t row : std::exchange(input.shard_rows[shard], {})) input_shards[row] = shard;
  }
  for (uint32_t row = 0; row < input.ids.size(); ++row) {
    const std::optional<uint16_t> base_shard = base_shards[row];
    const uint32_t shard = base_shard && !moves_rows ? *base_shard : input_shards[row];
    input.shard_rows[shard].push_back(row);
    if (base_shard) {
      changes.changed_ids.replaced_rows.push_back({input.ids[row], *base_shard, shard});
    } else {
      changes.changed_ids.added_ids.push_back(input.ids[row]);
    }
    ShardUpdate& update = changes.updates[shard];
    update.keeps_fields = !omitted_flags.empty();
    if (base_shard == shard) continue;
    if (update.keeps_fields) {
      return absl::InvalidArgumentError(fmt::format(
          "{}: row {}: id {} is not in {}base \"{}\", so it needs {}", input.files.ids, row,
          input.FormatId(row), base_shard ? fmt::format("shard {} of ", shard) : "", base.name(),
          fmt::join(omitted_flags, " and ")));
    }
    ++update.added_count;
    if (base_shard) changes.updates[*base_shard].deleted_ids.push_back(input.ids[row]);
  }
  changes.changed_ids.has_vectors = input.vectors != nullptr;
  changes.summary.set_replaced_count(changes.changed_ids.replaced_rows.size());
  changes.summary.set_added_count(changes.changed_ids.added_ids.size());
  return absl::OkStatus();
}

void AssignDeletions(std::span<const uint64_t> ids,
                     std::span<const std::optional<uint16_t>> base_shards, ChangeSet& changes) {
  changes.changed_ids.deleted_ids.assign(ids.begin(), ids.end());
  for (size_t index = 0; index < ids.size(); ++index) {
    const std::optional<uint16_t> shard = base_shards[index];
    if (!shard.has_value()) continue;
    changes.updates[*shard].deleted_ids.push_back(ids[index]);
    changes.summary.set_deleted_count(changes.summary.deleted_count() + 1);
  }
  for (ShardUpdate& update : changes.updates) std::ranges::sort(update.deleted_ids);
}

}  // namespace

absl::StatusOr<ChangeSet> LoadChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, const InputFiles& files,
                                        const std::string& delete_ids_file) {
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, LoadInput(base, files));
  LOCKSTEP_ASSIGN_OR_RETURN(IdList deleted, ReadDeletedIds(delete_ids_file, input.id_type));
  return MakeChangeSet(store, base, builder, std::move(input), std::move(deleted), delete_ids_file);
}

absl::StatusOr<ChangeSet> MakeChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, BuildInput input,
                                        IdList deleted, const std::string& delete_ids_file) {
  ChangeSet changes{.input = std::move(input),
                    .updates = std::vector<ShardUpdate>(base.segments_size())};
  // A row that keeps fields of the base also keeps its shard.
  if (ListOmittedFields(base, changes.input).empty()) {
    LOCKSTEP_RETURN_IF_ERROR(AssignRowsByCell(builder, changes.input));
  }
  std::optional<ResolvedIds> resolved;
  if (changes.input.id_type == v1::ID_TYPE_STRING) {
    LOCKSTEP_ASSIGN_OR_RETURN(resolved, ResolveIds(store, base, changes.input, deleted));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> deleted_ids,
                            SortDeletedIds(std::move(deleted.ids), delete_ids_file, changes.input));
  std::vector<uint64_t> ids = changes.input.ids;
  ids.insert(ids.end(), deleted_ids.begin(), deleted_ids.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto base_shards, resolved
                                                        ? GetShards(*resolved, ids)
                                                        : manifest::FindShards(store, base, ids));
  LOCKSTEP_RETURN_IF_ERROR(
      AssignRows(base, std::span(base_shards).first(changes.input.ids.size()), changes));
  AssignDeletions(deleted_ids, std::span(base_shards).last(deleted_ids.size()), changes);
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
