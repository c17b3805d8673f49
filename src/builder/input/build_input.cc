#include "builder/input/build_input.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "builder/input/id_file.h"
#include "builder/input/tag_file.h"
#include "builder/input/vector_file.h"
#include "common/parallel.h"
#include "common/text.h"
#include "index/columns/numbers.h"
#include "index/columns/string_ids.h"
#include "index/kernels/score.h"
#include "version/column_schema.h"
#include "version/id_hash.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

constexpr uint64_t kMaxRowCount = std::numeric_limits<uint32_t>::max();
// 1 MiB, which stays in the cache between the read, the validation and the copy.
constexpr size_t kChunkValueCount = 1 << 18;

absl::Status CheckRowCount(const BuildInput& input, const std::string& path, size_t row_count) {
  const bool has_vectors = input.vectors != nullptr;
  const size_t expected_count = has_vectors ? input.vectors->GetRowCount() : input.ids.size();
  if (row_count == expected_count) return absl::OkStatus();
  const bool may_have_empty_lines = row_count > expected_count && !path.ends_with(".npy");
  return absl::InvalidArgumentError(
      fmt::format("mismatched row counts: {} has {} rows, but {} has {} rows{}", path, row_count,
                  has_vectors ? input.files.vectors : input.files.ids, expected_count,
                  may_have_empty_lines ? "; a header line or an empty line counts as a row" : ""));
}

absl::Status CheckRowLimit(const std::string& path, uint64_t row_count) {
  if (row_count <= kMaxRowCount) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} has {} rows; the limit is {}", path, row_count, kMaxRowCount));
}

absl::Status LoadIds(BuildInput& input, const internal::ColumnSchema* base) {
  const std::string& path = input.files.ids;
  IdList list;
  if (path.empty()) {
    list.ids.resize(input.vectors->GetRowCount());
    std::iota(list.ids.begin(), list.ids.end(), 0);
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(
        list, input.files.has_string_ids ? ReadStringIdFile(path) : ReadIntegerIdFile(path));
    LOCKSTEP_RETURN_IF_ERROR(CheckRowLimit(path, list.ids.size()));
    LOCKSTEP_RETURN_IF_ERROR(MakeIdsUnique(list, path));
  }
  if (base != nullptr) {
    LOCKSTEP_RETURN_IF_ERROR(
        CheckIdType(list, path.empty() ? input.files.vectors : path, base->id_type()));
  }
  input.id_type = base != nullptr ? base->id_type() : list.type;
  input.ids = std::move(list.ids);
  if (input.id_type == v1::ID_TYPE_STRING) {
    input.columns.string_ids = std::move(list.string_ids).value_or(index::ValueList());
  }
  return CheckRowCount(input, path, input.ids.size());
}

absl::Status AssignShards(BuildInput& input, uint32_t shard_count) {
  const std::string& path = input.files.shard_assignment;
  IdList shards;
  if (!path.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(shards, ReadIntegerIdFile(path));
    LOCKSTEP_RETURN_IF_ERROR(CheckRowCount(input, path, shards.ids.size()));
  }
  input.shard_rows.resize(shard_count);
  for (uint32_t row = 0; row < input.ids.size(); ++row) {
    // Strings with one hash share a shard, so a build of any shards sees all of them or none.
    const uint64_t key =
        input.columns.string_ids ? index::GetStringHash(input.ids[row]) : input.ids[row];
    const uint64_t shard =
        path.empty() ? version::GetDefaultShard(key, shard_count) : shards.ids[row];
    if (shard >= shard_count) {
      return absl::InvalidArgumentError(
          fmt::format("{}: row {}: shard {} is out of range: the shard count is {}", path, row,
                      version::FormatIntegerId(shard, shards.type), shard_count));
    }
    input.shard_rows[shard].push_back(row);
  }
  return absl::OkStatus();
}

absl::Status LoadTags(BuildInput& input) {
  if (input.files.tags.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(input.tags, ReadTagFile(input.files.tags, input.files.tag_separator));
  return CheckRowCount(input, input.files.tags, input.tags->offsets.size() - 1);
}

bool HasDefaultType(const internal::ColumnSchema& schema, std::string_view name) {
  return std::ranges::any_of(schema.attributes(), [&](const internal::AttributeSchema& attribute) {
    return attribute.name() == name && attribute.has_default_type();
  });
}

absl::Status LoadAttribute(BuildInput& input, size_t position, const internal::ColumnSchema* base) {
  const AttributeFile& file = input.files.attributes[position];
  index::Attribute& attribute = input.columns.attributes[position];
  if (base == nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(attribute, ReadAttributeFile(file));
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto type, version::GetAttributeType(*base, file.name));
    LOCKSTEP_ASSIGN_OR_RETURN(ConvertedAttribute converted, ReadAttributeFile(file, type));
    attribute = std::move(converted.attribute);
    if (converted.has_numbers_as_strings && HasDefaultType(*base, file.name) &&
        HasValues(attribute)) {
      return absl::InvalidArgumentError(fmt::format(
          "{0} has numbers, but attribute \"{1}\" has type string, because its build had no value; "
          "declare a numeric type in a full build, as in --attribute {1}:float64=FILE, or store "
          "strings with --attribute {1}:string=FILE",
          file.path, file.name));
    }
  }
  return CheckRowCount(input, file.path, attribute.values.GetRowCount());
}

bool HasFractions(const index::Attribute& attribute) {
  if (attribute.type != index::ValueType::kInt64) return false;
  for (size_t row = 0; row < attribute.values.GetRowCount(); ++row) {
    if (attribute.values.GetValue(row).size() == index::kFractionBytes) return true;
  }
  return false;
}

internal::ColumnSchema MakeColumnSchema(const BuildInput& input) {
  internal::ColumnSchema schema;
  schema.set_id_type(input.id_type);
  for (const index::Attribute& attribute : input.columns.attributes) {
    internal::AttributeSchema& entry = *schema.add_attributes();
    entry.set_name(attribute.name);
    entry.set_type(std::string(index::GetValueTypeName(attribute.type)));
    const auto file =
        std::ranges::find(input.files.attributes, attribute.name, &AttributeFile::name);
    entry.set_has_default_type(file != input.files.attributes.end() && !file->type &&
                               attribute.type == index::ValueType::kString &&
                               !HasValues(attribute));
  }
  return schema;
}

// Returns `files` with one file of each attribute that has a string alternative.
absl::StatusOr<std::vector<AttributeFile>> SelectAttributeFiles(
    std::span<const AttributeFile> files, const internal::ColumnSchema* base) {
  std::vector<AttributeFile> selected;
  std::ranges::remove_copy_if(files, std::back_inserter(selected),
                              &AttributeFile::is_string_alternative);
  for (const AttributeFile& file : files) {
    if (!file.is_string_alternative) continue;
    const auto primary = std::ranges::find(selected, file.name, &AttributeFile::name);
    if (primary == selected.end()) {
      return absl::InvalidArgumentError(
          fmt::format("--attribute {0}:if-string needs --attribute {0}=FILE too", file.name));
    }
    if (base == nullptr) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto type, version::GetAttributeType(*base, file.name));
    if (type == index::ValueType::kString && !HasDefaultType(*base, file.name)) *primary = file;
  }
  return selected;
}

absl::StatusOr<BuildInput> LoadInput(const InputFiles& files, std::optional<uint32_t> shard_count,
                                     const internal::ColumnSchema* base) {
  BuildInput input{.files = files};
  if (!files.vectors.empty() || files.ids.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(input.vectors, OpenVectorFile(files.vectors));
    LOCKSTEP_RETURN_IF_ERROR(CheckRowLimit(files.vectors, input.vectors->GetRowCount()));
  }
  LOCKSTEP_RETURN_IF_ERROR(LoadIds(input, base));
  LOCKSTEP_ASSIGN_OR_RETURN(input.files.attributes, SelectAttributeFiles(files.attributes, base));
  std::ranges::sort(input.files.attributes, {}, &AttributeFile::name);
  input.columns.attributes.resize(input.files.attributes.size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(2 + input.files.attributes.size(), [&](size_t task) {
    if (task == 0)
      return AssignShards(input, shard_count.value_or(GetDefaultShardCount(input.ids.size())));
    return task == 1 ? LoadTags(input) : LoadAttribute(input, task - 2, base);
  }));
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateColumnSchema(MakeColumnSchema(input)));
  return input;
}

// Fills those parts of `targets` that lie in the rows [begin_row, end_row).
absl::Status GatherChunk(const BuildInput& input, index::Metric metric,
                         std::span<const GatherTarget> targets, uint64_t begin_row,
                         uint64_t end_row, ProgressBar* progress) {
  const size_t dimension = input.vectors->GetDimension();
  const size_t chunk_value_count = (end_row - begin_row) * dimension;
  std::unique_ptr<float[]> chunk;
  uint64_t gathered_count = 0;
  for (const GatherTarget& target : targets) {
    for (auto row = std::ranges::lower_bound(target.rows, begin_row);
         row != target.rows.end() && *row < end_row; ++row, ++gathered_count) {
      if (chunk == nullptr) {
        chunk = std::make_unique_for_overwrite<float[]>(chunk_value_count);
        LOCKSTEP_RETURN_IF_ERROR(
            input.vectors->ReadRows(begin_row, {chunk.get(), chunk_value_count}));
      }
      const std::span<const float> vector(&chunk[(*row - begin_row) * dimension], dimension);
      if (const absl::Status status = index::ValidateVector(metric, vector); !status.ok()) {
        return AddContext(status, fmt::format("{}: row {}", input.files.vectors, *row));
      }
      std::ranges::copy(vector, &target.values[(row - target.rows.begin()) * dimension]);
    }
  }
  if (progress != nullptr) progress->AddWork(gathered_count);
  return absl::OkStatus();
}

}  // namespace

std::string BuildInput::FormatId(uint32_t row) const {
  return columns.string_ids ? QuoteText(columns.string_ids->GetValue(row))
                            : version::FormatIntegerId(ids[row], id_type);
}

uint32_t GetDefaultShardCount(uint64_t row_count) {
  constexpr uint64_t kMaxMeanShardRowCount = 8'000'000;
  uint32_t shard_count = 48;
  while (row_count > shard_count * kMaxMeanShardRowCount &&
         2 * shard_count <= version::kMaxShardCount) {
    shard_count *= 2;
  }
  return shard_count;
}

absl::StatusOr<BuildInput> LoadBuildInput(const InputFiles& files,
                                          std::optional<uint32_t> shard_count) {
  return LoadInput(files, shard_count, nullptr);
}

absl::StatusOr<BuildInput> LoadBuildInput(const InputFiles& files, const internal::Manifest& base) {
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input,
                            LoadInput(files, base.segments_size(), &base.columns()));
  if (input.vectors == nullptr || input.ids.empty() ||
      input.vectors->GetDimension() == base.dimension()) {
    return input;
  }
  return absl::InvalidArgumentError(
      fmt::format("{} has dimension {}, but version \"{}\" has dimension {}", files.vectors,
                  input.vectors->GetDimension(), base.name(), base.dimension()));
}

void SetColumnSchema(const BuildInput& input, internal::Manifest& manifest) {
  if (input.id_type == v1::ID_TYPE_UNSIGNED && input.columns.attributes.empty()) return;
  *manifest.mutable_columns() = MakeColumnSchema(input);
}

void RecordFractions(const BuildInput& input, internal::Manifest& manifest) {
  for (const index::Attribute& attribute : input.columns.attributes) {
    if (!HasFractions(attribute)) continue;
    std::ranges::find(*manifest.mutable_columns()->mutable_attributes(), attribute.name,
                      &internal::AttributeSchema::name)
        ->set_has_fractions(true);
  }
}

bool HasValues(const index::Attribute& attribute) {
  for (size_t row = 0; row < attribute.values.GetRowCount(); ++row) {
    if (!attribute.values.GetValue(row).empty()) return true;
  }
  return false;
}

absl::Status CheckAllAttributesGiven(const BuildInput& input, const internal::Manifest& base) {
  for (const internal::AttributeSchema& attribute : base.columns().attributes()) {
    if (input.ids.empty() || input.columns.FindAttribute(attribute.name()) != nullptr) continue;
    return absl::InvalidArgumentError(
        fmt::format("version \"{0}\" has attribute \"{1}\", so --attribute {1}=FILE is required",
                    base.name(), attribute.name()));
  }
  return absl::OkStatus();
}

absl::Status GatherVectors(const BuildInput& input, index::Metric metric,
                           std::span<const GatherTarget> targets, ProgressBar* progress) {
  const uint64_t row_count = input.ids.size();
  const uint64_t chunk_row_count = kChunkValueCount / input.vectors->GetDimension();
  return RunInParallel((row_count + chunk_row_count - 1) / chunk_row_count, [&](size_t chunk) {
    return GatherChunk(input, metric, targets, chunk * chunk_row_count,
                       std::min(row_count, (chunk + 1) * chunk_row_count), progress);
  });
}

absl::StatusOr<std::vector<float>> ReadVectors(const BuildInput& input, index::Metric metric,
                                               std::span<const uint32_t> rows) {
  const size_t dimension = input.vectors->GetDimension();
  std::vector<uint32_t> sorted_rows(rows.begin(), rows.end());
  std::ranges::sort(sorted_rows);
  std::vector<float> sorted_values(rows.size() * dimension);
  const GatherTarget target{sorted_rows, sorted_values};
  LOCKSTEP_RETURN_IF_ERROR(GatherVectors(input, metric, {&target, 1}, nullptr));
  std::vector<float> values;
  values.reserve(sorted_values.size());
  for (const uint32_t row : rows) {
    const auto vector = index::MatrixView{sorted_values, input.vectors->GetDimension()}.GetRow(
        std::ranges::lower_bound(sorted_rows, row) - sorted_rows.begin());
    values.insert(values.end(), vector.begin(), vector.end());
  }
  return values;
}

}  // namespace lockstep::builder
