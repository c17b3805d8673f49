#include "builder/input/vector_file.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "absl/strings/ascii.h"
#include "builder/input/npy.h"
#include "common/file.h"
#include "index/types.h"

namespace lockstep::builder {
namespace {

// Where the elements of a matrix are in its file.
struct MatrixLayout {
  ElementType element_type;
  uint64_t row_count = 0;
  uint64_t dimension = 0;
  uint64_t data_offset = 0;
  bool column_major = false;
  // In .fvecs and .bvecs, each row starts with its dimension as a 32-bit integer.
  uint32_t row_prefix_bytes = 0;

  uint64_t GetRowBytes() const { return row_prefix_bytes + dimension * element_type.size_bytes; }
};

template <typename Element, typename Output>
void ConvertElementsOf(std::span<const std::byte> bytes, bool big_endian, Output* output,
                       size_t output_stride) {
  for (size_t index = 0; index < bytes.size() / sizeof(Element); ++index) {
    std::array<std::byte, sizeof(Element)> element_bytes;
    std::memcpy(element_bytes.data(), &bytes[index * sizeof(Element)], sizeof(Element));
    if (big_endian) std::ranges::reverse(element_bytes);
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): int8 elements are numbers.
    output[index * output_stride] = static_cast<Output>(std::bit_cast<Element>(element_bytes));
  }
}

template <typename Output>
void ConvertElements(std::span<const std::byte> bytes, ElementType type, Output* output,
                     size_t output_stride = 1) {
  const auto convert_as = [&]<typename... Elements>() {
    ((sizeof(Elements) == type.size_bytes
          ? ConvertElementsOf<Elements>(bytes, type.big_endian, output, output_stride)
          : void()),
     ...);
  };
  if (type.kind == 'i') convert_as.template operator()<int8_t, int16_t, int32_t, int64_t>();
  if (type.kind == 'u') convert_as.template operator()<uint8_t, uint16_t, uint32_t, uint64_t>();
  if (type.kind == 'f') convert_as.template operator()<Eigen::half, float, double>();
}

// Requires a dimension of at most kMaxDimension, so that no product overflows.
absl::Status CheckFileSize(const File& file, const MatrixLayout& layout) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  const uint64_t data_bytes = file_size - layout.data_offset;
  const uint64_t complete_row_count = data_bytes / layout.GetRowBytes();
  if (complete_row_count < layout.row_count) {
    return absl::InvalidArgumentError(fmt::format(
        "{} is truncated at row {}: expected {} rows of {} bytes, but the file has {} bytes",
        file.GetPath().string(), complete_row_count, layout.row_count, layout.GetRowBytes(),
        file_size));
  }
  if (const uint64_t extra_bytes = data_bytes - layout.row_count * layout.GetRowBytes()) {
    return absl::InvalidArgumentError(
        fmt::format("{} has {} bytes after the {} rows that its header declares",
                    file.GetPath().string(), extra_bytes, layout.row_count));
  }
  return absl::OkStatus();
}

absl::StatusOr<MatrixLayout> ReadNpyLayout(const File& file) {
  LOCKSTEP_ASSIGN_OR_RETURN(const NpyHeader header, ReadNpyHeader(file));
  if (header.shape.empty() || header.shape.size() > 2) {
    return absl::InvalidArgumentError(fmt::format("{} has shape ({}), expected (rows, dimension)",
                                                  file.GetPath().string(),
                                                  fmt::join(header.shape, ", ")));
  }
  // An array that NumPy makes of an empty list has no dimension.
  if (header.shape.front() == 0 && header.shape.back() == 0)
    return MatrixLayout{header.element_type, 0, 1, header.data_offset};
  return MatrixLayout{.element_type = header.element_type,
                      .row_count = header.shape.size() == 1 ? 1 : header.shape[0],
                      .dimension = header.shape.back(),
                      .data_offset = header.data_offset,
                      .column_major = header.fortran_order};
}

absl::StatusOr<MatrixLayout> ReadBinLayout(const File& file, ElementType type) {
  std::array<uint32_t, 2> header{};
  LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(0, std::as_writable_bytes(std::span(header))));
  return MatrixLayout{
      .element_type = type, .row_count = header[0], .dimension = header[1], .data_offset = 8};
}

absl::StatusOr<MatrixLayout> ReadVecsLayout(const File& file, ElementType type) {
  std::array<uint32_t, 1> header{};
  LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(0, std::as_writable_bytes(std::span(header))));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  MatrixLayout layout{.element_type = type, .dimension = header[0], .row_prefix_bytes = 4};
  layout.row_count = (file_size + layout.GetRowBytes() - 1) / layout.GetRowBytes();
  return layout;
}

absl::StatusOr<MatrixLayout> ReadLayout(const File& file) {
  // big-ann names a subset like base.fbin.crop_nb_1000000.
  std::filesystem::path name = absl::AsciiStrToLower(file.GetPath().filename().string());
  if (name.extension().string().starts_with(".crop_nb_")) name = name.stem();
  const std::string extension = name.extension().string();
  if (extension == ".npy") return ReadNpyLayout(file);
  if (extension == ".fbin" || extension == ".bin") return ReadBinLayout(file, {'f', 4});
  if (extension == ".u8bin") return ReadBinLayout(file, {'u', 1});
  if (extension == ".i8bin") return ReadBinLayout(file, {'i', 1});
  if (extension == ".fvecs") return ReadVecsLayout(file, {'f', 4});
  if (extension == ".bvecs") return ReadVecsLayout(file, {'u', 1});
  return absl::InvalidArgumentError(fmt::format(
      "{} has extension \"{}\", expected .npy, .fvecs, .bvecs, .fbin, .bin, .u8bin or .i8bin",
      file.GetPath().string(), extension));
}

class VectorFile final : public RowSource {
 public:
  VectorFile(File file, const MatrixLayout& layout) : file_(std::move(file)), layout_(layout) {}

  uint64_t GetRowCount() const override { return layout_.row_count; }
  uint32_t GetDimension() const override { return layout_.dimension; }

  absl::Status ReadRows(uint64_t first_row, std::span<float> output) const override {
    LOCKSTEP_CHECK(first_row + output.size() / layout_.dimension <= layout_.row_count);
    if (output.empty()) return absl::OkStatus();
    LOCKSTEP_RETURN_IF_ERROR(layout_.column_major ? ReadColumnMajor(first_row, output)
                                                  : ReadRowMajor(first_row, output));
    return CheckFinite(first_row, output);
  }

 private:
  absl::Status ReadRowMajor(uint64_t first_row, std::span<float> output) const {
    const ElementType& type = layout_.element_type;
    const uint64_t row_bytes = layout_.GetRowBytes();
    const uint64_t offset = layout_.data_offset + first_row * row_bytes;
    if (type.kind == 'f' && !type.big_endian && row_bytes == layout_.dimension * sizeof(float) &&
        type.size_bytes == sizeof(float)) {
      return file_.ReadAt(offset, std::as_writable_bytes(output));
    }
    const size_t row_count = output.size() / layout_.dimension;
    std::vector<std::byte> buffer(row_count * row_bytes);
    LOCKSTEP_RETURN_IF_ERROR(file_.ReadAt(offset, buffer));
    for (size_t row = 0; row < row_count; ++row) {
      const auto bytes = std::span(buffer).subspan(row * row_bytes, row_bytes);
      uint32_t row_dimension = layout_.dimension;
      std::memcpy(&row_dimension, bytes.data(), layout_.row_prefix_bytes);
      if (row_dimension != layout_.dimension) {
        return MakeRowError(first_row + row, fmt::format("the dimension is {}, but row 0 has {}",
                                                         row_dimension, layout_.dimension));
      }
      ConvertElements(bytes.subspan(layout_.row_prefix_bytes), type,
                      &output[row * layout_.dimension]);
    }
    return absl::OkStatus();
  }

  absl::Status ReadColumnMajor(uint64_t first_row, std::span<float> output) const {
    const uint64_t element_bytes = layout_.element_type.size_bytes;
    std::vector<std::byte> buffer(output.size() / layout_.dimension * element_bytes);
    for (uint64_t column = 0; column < layout_.dimension; ++column) {
      LOCKSTEP_RETURN_IF_ERROR(file_.ReadAt(
          layout_.data_offset + (column * layout_.row_count + first_row) * element_bytes, buffer));
      ConvertElements(buffer, layout_.element_type, &output[column], layout_.dimension);
    }
    return absl::OkStatus();
  }

  absl::Status CheckFinite(uint64_t first_row, std::span<const float> values) const {
    // The sum is zero unless a value is NaN or infinite; unlike a search, it is vectorized.
    if ((Eigen::Map<const Eigen::ArrayXf>(values.data(), std::ssize(values)) * 0.0F).sum() == 0) {
      return absl::OkStatus();
    }
    const size_t index =
        std::ranges::find_if(values, [](float value) { return !std::isfinite(value); }) -
        values.begin();
    return MakeRowError(
        first_row + index / layout_.dimension,
        fmt::format("column {} is {}, expected a finite float32 value", index % layout_.dimension,
                    std::isnan(values[index]) ? "NaN" : "infinite or too large"));
  }

  absl::Status MakeRowError(uint64_t row, std::string_view cause) const {
    return absl::InvalidArgumentError(
        fmt::format("{}: row {}: {}", file_.GetPath().string(), row, cause));
  }

  File file_;
  MatrixLayout layout_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<RowSource>> OpenVectorFile(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(File file, File::Open(path, O_RDONLY));
  LOCKSTEP_ASSIGN_OR_RETURN(const MatrixLayout layout, ReadLayout(file));
  if (layout.dimension < 1 || layout.dimension > index::kMaxDimension) {
    return absl::InvalidArgumentError(fmt::format("{} has dimension {}, expected 1 to {}",
                                                  path.string(), layout.dimension,
                                                  index::kMaxDimension));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckFileSize(file, layout));
  return std::make_unique<VectorFile>(std::move(file), layout);
}

absl::StatusOr<NumberArray> ReadNumberFile(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  LOCKSTEP_ASSIGN_OR_RETURN(const NpyHeader header, ReadNpyHeader(file));
  const ElementType type = header.element_type;
  if (header.shape.size() != 1 && (header.shape.size() != 2 || header.shape[1] != 1)) {
    return absl::InvalidArgumentError(
        fmt::format("{} has shape ({}), expected (rows,) or (rows, 1)", path.string(),
                    fmt::join(header.shape, ", ")));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckFileSize(file, {type, header.shape[0], 1, header.data_offset}));
  NumberArray array = {type};
  if (type.kind == 'i') array.values.emplace<std::vector<int64_t>>();
  if (type.kind == 'u') array.values.emplace<std::vector<uint64_t>>();
  const auto read_values = [&](auto& values) {
    constexpr size_t kChunkRowCount = 1 << 16;
    values.resize(header.shape[0]);
    std::vector<std::byte> buffer;
    for (size_t row = 0; row < values.size(); row += kChunkRowCount) {
      buffer.resize(std::min(kChunkRowCount, values.size() - row) * type.size_bytes);
      LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(header.data_offset + row * type.size_bytes, buffer));
      ConvertElements(buffer, type, &values[row]);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(std::visit(read_values, array.values));
  return array;
}

}  // namespace lockstep::builder
