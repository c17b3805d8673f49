#include "tools/generator/dataset_writer.h"

#include <fmt/ranges.h>
#include <oneapi/tbb/parallel_invoke.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "builder/input/npy.h"
#include "builder/progress_bar.h"
#include "common/byte_view.h"
#include "common/file.h"
#include "common/parallel.h"
#include "index/ivf/calibration/calibration.h"
#include "version/id_hash.h"

namespace lockstep::generator {
namespace {

constexpr size_t kBatchValueCount = 16 << 20;
constexpr size_t kTaskRowCount = 256;

absl::Status GenerateRows(const builder::RowSource& generator, std::span<const uint64_t> rows,
                          std::vector<float>& values) {
  const size_t dimension = generator.GetDimension();
  values.resize(rows.size() * dimension);
  return RunInParallel((rows.size() + kTaskRowCount - 1) / kTaskRowCount, [&](size_t task) {
    const size_t end = std::min(rows.size(), (task + 1) * kTaskRowCount);
    for (size_t index = task * kTaskRowCount; index < end; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(
          generator.ReadRows(rows[index], std::span(values).subspan(index * dimension, dimension)));
    }
    return absl::OkStatus();
  });
}

// `rows` is ascending.
absl::Status WriteVectors(const GeneratorOptions& options, RowKind kind,
                          std::span<const uint64_t> rows, const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto generator,
                            CreateGenerator(options, kind, rows.empty() ? 0 : rows.back() + 1));
  LOCKSTEP_ASSIGN_OR_RETURN(AtomicFile file, AtomicFile::Create(path));
  LOCKSTEP_RETURN_IF_ERROR(file.AppendBytes(
      builder::FormatNpyHeader("<f4", std::array<uint64_t, 2>{rows.size(), options.dimension})));
  builder::ProgressBar progress("generating " + path.filename().string(), rows.size());
  std::vector<float> previous_values;
  std::vector<float> values;
  while (!rows.empty()) {
    const auto batch = rows.first(std::min(rows.size(), kBatchValueCount / options.dimension));
    absl::Status write_status;
    absl::Status generate_status;
    tbb::parallel_invoke([&] { write_status = file.AppendBytes(ViewBytes(previous_values)); },
                         [&] { generate_status = GenerateRows(*generator, batch, values); });
    LOCKSTEP_RETURN_IF_ERROR(write_status);
    LOCKSTEP_RETURN_IF_ERROR(generate_status);
    previous_values.swap(values);
    rows = rows.subspan(batch.size());
    progress.AddWork(batch.size());
  }
  LOCKSTEP_RETURN_IF_ERROR(file.AppendBytes(ViewBytes(previous_values)));
  return file.CommitReplacing();
}

absl::Status WriteQueries(const GeneratorOptions& options, RowKind kind, uint64_t query_count,
                          const std::filesystem::path& path) {
  std::vector<uint64_t> rows(query_count);
  std::iota(rows.begin(), rows.end(), 0);
  return WriteVectors(options, kind, rows, path);
}

absl::Status WriteIds(std::span<const uint64_t> ids, const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(AtomicFile file, AtomicFile::Create(path));
  LOCKSTEP_RETURN_IF_ERROR(
      file.AppendBytes(builder::FormatNpyHeader("<u8", std::array<uint64_t, 1>{ids.size()})));
  LOCKSTEP_RETURN_IF_ERROR(file.AppendBytes(ViewBytes(ids)));
  return file.CommitReplacing();
}

absl::Status WriteTags(const GeneratorOptions& options, std::span<const uint64_t> rows,
                       const std::filesystem::path& path) {
  std::string text;
  for (const uint64_t row : rows) {
    fmt::format_to(std::back_inserter(text), "{}\n", fmt::join(ListRowTags(options, row), ","));
  }
  return WriteFileAtomically(path, text);
}

std::vector<uint64_t> SelectIds(const DatasetOptions& options) {
  std::vector<bool> selected(options.shard_count, options.only_shards.empty());
  for (const uint32_t shard : options.only_shards) selected[shard] = true;
  std::vector<uint64_t> ids;
  for (uint64_t id = options.first_row; id != options.first_row + options.row_count; ++id) {
    if (options.only_changed && !FindChangedRowSeed(options.generator, id)) continue;
    if (options.only_shards.empty() ||
        selected[version::GetDefaultShard(id, options.shard_count)]) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace

absl::StatusOr<uint64_t> WriteDataset(const DatasetOptions& options,
                                      const std::filesystem::path& output_directory) {
  const std::vector<uint64_t> ids = SelectIds(options);
  LOCKSTEP_RETURN_IF_ERROR(
      WriteVectors(options.generator, RowKind::kItem, ids, output_directory / "vectors.npy"));
  LOCKSTEP_RETURN_IF_ERROR(WriteIds(ids, output_directory / "ids.npy"));
  if (options.writes_tags) {
    LOCKSTEP_RETURN_IF_ERROR(WriteTags(options.generator, ids, output_directory / "tags.txt"));
  }
  LOCKSTEP_RETURN_IF_ERROR(WriteQueries(options.generator, RowKind::kQuery, options.query_count,
                                        output_directory / "queries.npy"));
  LOCKSTEP_RETURN_IF_ERROR(WriteQueries(options.generator, RowKind::kCalibrationQuery,
                                        index::kMaxCalibrationQueryCount,
                                        output_directory / "calibration_queries.npy"));
  return ids.size();
}

}  // namespace lockstep::generator
