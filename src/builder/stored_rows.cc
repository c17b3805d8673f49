#include "builder/stored_rows.h"

#include <fcntl.h>

#include <memory>

#include "common/byte_view.h"
#include "common/file.h"
#include "index/columns/string_ids.h"
#include "version/id_hash.h"

namespace lockstep::builder {
namespace {

// Row-major float32 vectors in a file.
class SpilledRows final : public RowSource {
 public:
  SpilledRows(File file, uint32_t dimension) : file_(std::move(file)), dimension_(dimension) {}

  uint64_t GetRowCount() const override { return row_count_; }
  uint32_t GetDimension() const override { return dimension_; }
  absl::Status ReadRows(uint64_t first_row, std::span<float> output) const override {
    return file_.ReadAt(first_row * dimension_ * sizeof(float), std::as_writable_bytes(output));
  }

  absl::Status AppendRows(const index::Segment& segment, std::span<const uint32_t> rows) {
    std::vector<float> values(rows.size() * dimension_);
    for (size_t index = 0; index < rows.size(); ++index) {
      segment.ReadVectors(rows[index], std::span(values).subspan(index * dimension_, dimension_));
    }
    const uint64_t first_row = std::exchange(row_count_, row_count_ + rows.size());
    return file_.WriteAt(first_row * dimension_ * sizeof(float), ViewBytes(std::span(values)));
  }

 private:
  File file_;
  uint32_t dimension_;
  uint64_t row_count_ = 0;
};

}  // namespace

absl::StatusOr<StoredRows> StoredRows::Create(const internal::Manifest& source) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
  if (error) return absl::InvalidArgumentError("TMPDIR: " + error.message());
  LOCKSTEP_ASSIGN_OR_RETURN(File file, File::Open(directory, O_TMPFILE | O_RDWR));
  StoredRows rows;
  BuildInput& input = rows.input_;
  input.files.vectors = fmt::format("version \"{}\"", source.name());
  input.vectors = std::make_unique<SpilledRows>(std::move(file), source.dimension());
  input.id_type = source.columns().id_type();
  input.shard_rows.resize(source.segments_size());
  if (source.has_tags()) input.tags.emplace();
  return rows;
}

absl::Status StoredRows::AppendRows(const index::Segment& segment, std::span<const uint32_t> rows,
                                    std::optional<uint32_t> shard) {
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint64_t id = segment.GetIds()[rows[index]];
    const uint64_t key = input_.id_type == v1::ID_TYPE_STRING ? index::GetStringHash(id) : id;
    input_.shard_rows[shard.value_or(version::GetDefaultShard(key, input_.shard_rows.size()))]
        .push_back(metadata_.ids.size() + index);
  }
  builder::AppendRows(SelectRows(segment, rows), metadata_);
  return static_cast<SpilledRows&>(*input_.vectors).AppendRows(segment, rows);
}

BuildInput StoredRows::TakeInput() && {
  input_.ids = std::move(metadata_.ids);
  input_.columns = std::move(metadata_.columns);
  if (input_.tags.has_value()) input_.tags = std::move(metadata_.tags);
  return std::move(input_);
}

}  // namespace lockstep::builder
