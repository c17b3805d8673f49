#include "builder/rebuild.h"

#include <fcntl.h>

#include <numeric>

#include "builder/row_metadata.h"
#include "common/file.h"
#include "manifest/byte_view.h"
#include "manifest/cell_shards.h"
#include "manifest/id_list.h"
#include "manifest/rebuild_source.h"
#include "manifest/stored_shard.h"

namespace lockstep::builder {
namespace {

// Row-major float32 vectors in a file, so that a rebuild needs no more memory than a build.
class SpilledRows final : public RowSource {
 public:
  SpilledRows(File file, uint32_t dimension) : file_(std::move(file)), dimension_(dimension) {}

  uint64_t GetRowCount() const override { return row_count_; }
  uint32_t GetDimension() const override { return dimension_; }
  absl::Status ReadRows(uint64_t first_row, std::span<float> output) const override {
    return file_.ReadAt(first_row * dimension_ * sizeof(float), std::as_writable_bytes(output));
  }

  absl::Status AppendRows(const manifest::StoredShard::LayerRows& layer) {
    std::vector<float> values(layer.rows.size() * dimension_);
    for (size_t index = 0; index < layer.rows.size(); ++index) {
      layer.segment->ReadVectors(layer.rows[index],
                                 std::span(values).subspan(index * dimension_, dimension_));
    }
    const uint64_t first_row = std::exchange(row_count_, row_count_ + layer.rows.size());
    return file_.WriteAt(first_row * dimension_ * sizeof(float),
                         manifest::ViewBytes(std::span(values)));
  }

 private:
  File file_;
  uint32_t dimension_;
  uint64_t row_count_ = 0;
};

// Each row keeps its shard, which preserves a --shard-assignment. Cell sharding reassigns them.
absl::StatusOr<BuildInput> ReadLiveRows(store::Store& store, const internal::Manifest& source) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
  if (error) return absl::InvalidArgumentError("TMPDIR: " + error.message());
  LOCKSTEP_ASSIGN_OR_RETURN(File file, File::Open(directory, O_TMPFILE | O_RDWR));
  auto vectors = std::make_unique<SpilledRows>(std::move(file), source.dimension());
  BuildInput input{.files = {.vectors = fmt::format("version \"{}\"", source.name())},
                   .id_type = source.columns().id_type()};
  RowMetadata rows;
  ProgressBar progress("reading segments", source.segments_size());
  for (const internal::SegmentReference& segment : source.segments()) {
    std::vector<uint64_t> ids;
    LOCKSTEP_RETURN_IF_ERROR(manifest::VisitLiveIds(
        store, source, input.shard_rows.size(), [](uint64_t) { return true; },
        [&](uint64_t id, manifest::RowLocation) {
          ids.push_back(id);
          return absl::OkStatus();
        }));
    std::vector<uint32_t>& shard_rows = input.shard_rows.emplace_back(ids.size());
    std::iota(shard_rows.begin(), shard_rows.end(), rows.ids.size());
    manifest::StoredShard stored(store, segment);
    LOCKSTEP_ASSIGN_OR_RETURN(const auto layers, stored.FindLiveRows(std::move(ids)));
    for (const manifest::StoredShard::LayerRows& layer : layers) {
      LOCKSTEP_RETURN_IF_ERROR(vectors->AppendRows(layer));
      AppendRows(SelectRows(*layer.segment, layer.rows), rows);
    }
    progress.AddWork(1);
  }
  input.vectors = std::move(vectors);
  input.ids = std::move(rows.ids);
  input.columns = std::move(rows.columns);
  if (source.has_tags()) input.tags = std::move(rows.tags);
  return input;
}

}  // namespace

absl::StatusOr<manifest::StoredManifest> RebuildVersion(store::Store& store, BuildOptions options,
                                                        const manifest::StoredManifest& source) {
  VersionOptions& version = options.version;
  version.space = source.manifest.space();
  version.shard_count = source.manifest.segments_size();
  version.metric = manifest::GetSchema(source.manifest).metric;
  LOCKSTEP_ASSIGN_OR_RETURN(version.index_type,
                            index::ParseIndexType(source.manifest.index_type()));
  version.target_recall = source.manifest.recall().target();
  if (source.manifest.vector_type() == "float16") version.vector_type = index::VectorType::kFloat16;
  if (source.manifest.vector_type().empty()) version.vector_type = index::VectorType::kFloat32;
  version.fallback_reason = source.manifest.fallback_reason();
  LOCKSTEP_ASSIGN_OR_RETURN(version.rebuild_source, manifest::ResolveRebuildSource(store, source));
  if (manifest::HasCellShards(source.manifest)) {
    version.sharding =
        source.manifest.refreshes_by_hash() ? Sharding::kCellsRefreshedByHash : Sharding::kCells;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ManifestBuilder stored,
                            LoadManifestBuilder(store, source.manifest));
  version.tag_fields.assign(stored.samples.tag_fields().begin(), stored.samples.tag_fields().end());
  version.tags_keep_selectors = stored.samples.tags_keep_selectors();
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, ReadLiveRows(store, source.manifest));
  input.default_queries.assign(stored.samples.query_values().begin(),
                               stored.samples.query_values().end());
  return BuildVersion(store, options, input);
}

}  // namespace lockstep::builder
