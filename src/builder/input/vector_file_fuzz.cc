// Reads the input as each kind of input file. The first byte selects the extension, and whether the
// bytes stand alone, follow a valid .npy header, or overwrite a part of one.

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>

#include "builder/input/attribute_file.h"
#include "builder/input/id_file.h"
#include "builder/input/npy.h"
#include "builder/input/tag_file.h"
#include "builder/input/vector_file.h"
#include "common/testing/temporary_directory.h"

namespace lockstep::builder {
namespace {

// Returns a header whose type, order and shape come from the first four of `bytes`.
std::string MakeNpyHeader(std::span<const uint8_t, 4> bytes) {
  constexpr std::array kDescriptors = {"<f2", ">f4", "<f4", ">f8", "|i1", "<u2", ">i4", "<i8"};
  std::string header = FormatNpyHeader(kDescriptors[bytes[0] % kDescriptors.size()],
                                       std::array<uint64_t, 2>{bytes[1], bytes[2]});
  if (bytes[3] % 2 == 1) header.replace(header.find("False"), 5, "True ");
  return header;
}

void ReadAsEveryType(const std::filesystem::path& path) {
  ReadIntegerIdFile(path).IgnoreError();
  if (auto list = ReadStringIdFile(path); list.ok()) MakeIdsUnique(*list, path).IgnoreError();
  ReadAttributeFile({"a", path}).IgnoreError();
  ReadAttributeFile({"a", path, index::ValueType::kInt64}).IgnoreError();
  if (const auto tags = ReadTagFile(path); tags.ok()) {
    LOCKSTEP_CHECK(tags->offsets.back() == tags->name_indexes.size());
  }
  const auto file = OpenVectorFile(path);
  if (!file.ok()) return;
  if (const auto values = (*file)->ReadAllRows(); values.ok()) {
    LOCKSTEP_CHECK(values->size() <= std::filesystem::file_size(path));
    LOCKSTEP_CHECK(std::ranges::all_of(*values, [](float value) { return std::isfinite(value); }));
  }
}

}  // namespace
}  // namespace lockstep::builder

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const lockstep::TemporaryDirectory kDirectory;
  constexpr std::array kFileNames = {"a.fvecs", "a.fbin",  "a.npy",  "a.npy",
                                     "a.npy",   "a.bvecs", "a.i8bin"};
  if (size < 5) return 0;
  const size_t kind = data[0] % kFileNames.size();
  std::string bytes(reinterpret_cast<const char*>(data + 5), size - 5);
  const std::string header =
      lockstep::builder::MakeNpyHeader(std::span<const uint8_t, 4>(data + 1, 4));
  if (kind == 3) bytes = header + bytes;
  if (kind == 4) bytes = std::string(header).replace(data[4] % header.size(), bytes.size(), bytes);
  const std::filesystem::path path = kDirectory.GetPath() / kFileNames[kind];
  std::ofstream(path, std::ios::binary) << bytes;
  lockstep::builder::ReadAsEveryType(path);
  return 0;
}
