#include "builder/input/id_file.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <utility>

#include "builder/input/text_lines.h"
#include "builder/input/vector_file.h"
#include "common/text.h"
#include "index/columns/string_ids.h"
#include "version/column_schema.h"
#include "version/id_list.h"

namespace lockstep::builder {
namespace {

using version::IdPosition;

absl::Status MakeDuplicateError(const std::string& path, std::string_view id, uint32_t first_row,
                                uint32_t second_row) {
  return absl::InvalidArgumentError(
      fmt::format("{}: row {}: duplicate id {}, also in row {}", path, second_row, id, first_row));
}

// `entries` are the rows with one hash, ascending.
absl::Status SeparateStringIds(std::span<IdPosition> entries, const index::ValueList& string_ids,
                               const std::string& path, std::vector<uint64_t>& ids) {
  const auto get_string = [&](const IdPosition& entry) {
    return string_ids.GetValue(entry.position);
  };
  std::ranges::stable_sort(entries, {}, get_string);
  if (const auto first = std::ranges::adjacent_find(entries, {}, get_string);
      first != entries.end()) {
    return MakeDuplicateError(path, QuoteText(get_string(*first)), first[0].position,
                              first[1].position);
  }
  if (entries.size() > index::kMaxCollisionCount) {
    return absl::InvalidArgumentError(
        fmt::format("{}: row {}: more than {} ids have this id's hash", path, entries[0].position,
                    index::kMaxCollisionCount));
  }
  for (size_t offset = 0; offset < entries.size(); ++offset)
    ids[entries[offset].position] += offset;
  return absl::OkStatus();
}

absl::StatusOr<IdList> ReadDecimalIdFile(const std::string& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(IdList list, ReadStringIdFile(path));
  const index::ValueList lines = *std::exchange(list.string_ids, std::nullopt);
  list.type = v1::ID_TYPE_UNSIGNED;
  for (size_t row = 0; row < list.ids.size(); ++row) {
    if (lines.GetValue(row).starts_with('-')) list.type = v1::ID_TYPE_SIGNED;
  }
  for (size_t row = 0; row < list.ids.size(); ++row) {
    const std::string_view line = lines.GetValue(row);
    const absl::StatusOr<uint64_t> id = version::ParseIntegerId(line, list.type);
    // A code such as 007 is a string id.
    if (!id.ok() || version::FormatIntegerId(*id, list.type) != line) {
      return absl::InvalidArgumentError(
          fmt::format("{}: line {}: {} is not a 64-bit integer without leading zeros", path,
                      row + 1, QuoteText(line)));
    }
    list.ids[row] = *id;
  }
  return list;
}

}  // namespace

absl::StatusOr<IdList> ReadIntegerIdFile(const std::string& path) {
  if (path.ends_with(".txt")) return ReadDecimalIdFile(path);
  LOCKSTEP_ASSIGN_OR_RETURN(NumberArray array, ReadNumberFile(path));
  if (auto* const ids = std::get_if<std::vector<uint64_t>>(&array.values)) {
    return IdList{.ids = std::move(*ids)};
  }
  const auto* const ids = std::get_if<std::vector<int64_t>>(&array.values);
  if (ids == nullptr) {
    // NumPy gives an empty list the type float64.
    if (std::get<std::vector<double>>(array.values).empty()) return IdList();
    return absl::InvalidArgumentError(fmt::format("{} has dtype float{}, expected an integer dtype",
                                                  path, 8 * array.element_type.size_bytes));
  }
  const bool has_negative_id = !ids->empty() && std::ranges::min(*ids) < 0;
  return IdList{.type = has_negative_id ? v1::ID_TYPE_SIGNED : v1::ID_TYPE_UNSIGNED,
                .ids = {ids->begin(), ids->end()}};
}

absl::StatusOr<IdList> ReadStringIdFile(const std::string& path) {
  IdList list = {.type = v1::ID_TYPE_STRING};
  index::ValueList& string_ids = list.string_ids.emplace();
  // Empty lines may end the file.
  bool has_empty_line = false;
  LOCKSTEP_RETURN_IF_ERROR(ReadTextIds(path, [&](std::string_view line) {
    if (line.empty()) {
      has_empty_line = true;
      return absl::OkStatus();
    }
    if (has_empty_line)
      return absl::InvalidArgumentError("the previous line is empty, expected an id");
    string_ids.AppendValue(line);
    return version::ValidateStringId(line);
  }));
  list.ids.resize(string_ids.GetRowCount());
  tbb::parallel_for(size_t{0}, list.ids.size(), [&](size_t row) {
    list.ids[row] = index::HashStringId(string_ids.GetValue(row));
  });
  return list;
}

absl::Status CheckIdType(const IdList& list, const std::string& path, v1::IdType id_type) {
  if (list.type == id_type || list.ids.empty()) return absl::OkStatus();
  if (list.type == v1::ID_TYPE_UNSIGNED && id_type == v1::ID_TYPE_SIGNED) {
    const auto id = std::ranges::find_if_not(list.ids, std::in_range<int64_t, uint64_t>);
    if (id == list.ids.end()) return absl::OkStatus();
    return absl::InvalidArgumentError(
        fmt::format("{}: row {}: id {} is above 2^63 - 1, but the version has signed ids; only a "
                    "full build changes the id type",
                    path, id - list.ids.begin(), *id));
  }
  return absl::InvalidArgumentError(fmt::format(
      "{} has {} ids, but the version has {} ids; only a full build changes the id type", path,
      version::GetIdTypeName(list.type), version::GetIdTypeName(id_type)));
}

absl::Status MakeIdsUnique(IdList& list, const std::string& path) {
  std::vector<IdPosition> sorted = version::SortIds(list.ids);
  for (auto first = sorted.begin();;) {
    first = std::ranges::adjacent_find(first, sorted.end(), {}, &IdPosition::id);
    if (first == sorted.end()) return absl::OkStatus();
    if (!list.string_ids) {
      return MakeDuplicateError(path, version::FormatIntegerId(first->id, list.type),
                                first[0].position, first[1].position);
    }
    const auto end = std::ranges::upper_bound(first, sorted.end(), first->id, {}, &IdPosition::id);
    LOCKSTEP_RETURN_IF_ERROR(SeparateStringIds({first, end}, *list.string_ids, path, list.ids));
    first = end;
  }
}

}  // namespace lockstep::builder
