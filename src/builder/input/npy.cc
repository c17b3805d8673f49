#include "builder/input/npy.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <regex>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"

namespace lockstep::builder {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
// The limit of numpy.load.
constexpr uint32_t kMaxHeaderBytes = 10'000;

// Returns the first group of `pattern` in the header's dictionary, or an empty string.
std::string FindField(const std::string& dictionary, const char* pattern) {
  std::smatch match;
  return std::regex_search(dictionary, match, std::regex(pattern)) ? match.str(1) : "";
}

absl::StatusOr<ElementType> ParseElementType(const std::string& descriptor) {
  if (!std::regex_match(descriptor, std::regex("[<>|=]?(f[248]|[iu][1248])"))) {
    return absl::InvalidArgumentError(
        fmt::format("dtype \"{}\" is not supported; expected float16, float32, float64 or an "
                    "integer type",
                    descriptor.empty() ? "structured" : absl::CHexEscape(descriptor)));
  }
  return ElementType{descriptor[descriptor.size() - 2],
                     static_cast<uint32_t>(descriptor.back() - '0'), descriptor[0] == '>'};
}

absl::StatusOr<NpyHeader> ParseDictionary(const std::string& dictionary) {
  const std::string order =
      FindField(dictionary, R"(['"]fortran_order['"] {0,8}: {0,8}(True|False))");
  const std::string shape = FindField(dictionary, R"(['"]shape['"] {0,8}: {0,8}(\([^)]{0,200}\)))");
  if (order.empty() || shape.empty()) {
    return absl::InvalidArgumentError("the .npy header lacks fortran_order or shape");
  }
  NpyHeader header{.fortran_order = order == "True"};
  LOCKSTEP_ASSIGN_OR_RETURN(header.element_type,
                            ParseElementType(FindField(
                                dictionary, R"(['"]descr['"] {0,8}: {0,8}['"]([^'"]{1,20})['"])")));
  // Python 2 wrote an L after each length.
  for (const absl::string_view length :
       absl::StrSplit(shape, absl::ByAnyChar("(), L"), absl::SkipEmpty())) {
    if (!absl::SimpleAtoi(length, &header.shape.emplace_back())) {
      return absl::InvalidArgumentError(
          fmt::format("shape {} is malformed", absl::CHexEscape(shape)));
    }
  }
  return header;
}

}  // namespace

absl::StatusOr<NpyHeader> ReadNpyHeader(const File& file) {
  const std::string path = file.GetPath().string();
  std::array<unsigned char, 12> preamble{};
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  const auto preamble_bytes = std::as_writable_bytes(std::span(preamble));
  const size_t magic_size = std::min<uint64_t>(file_size, kMagic.size());
  LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(0, preamble_bytes.first(magic_size)));
  if (std::memcmp(preamble.data(), kMagic.data(), magic_size) != 0) {
    return absl::InvalidArgumentError(fmt::format("{} is not a .npy file: wrong magic", path));
  }
  LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(0, preamble_bytes));
  const unsigned major_version = preamble[6];
  if (major_version < 1 || major_version > 3) {
    return absl::InvalidArgumentError(
        fmt::format("{} has .npy format version {}, expected 1 to 3", path, major_version));
  }
  const uint32_t offset = major_version == 1 ? 10 : 12;
  const uint32_t size_bytes = major_version == 1 ? boost::endian::load_little_u16(&preamble[8])
                                                 : boost::endian::load_little_u32(&preamble[8]);
  if (size_bytes > kMaxHeaderBytes) {
    return absl::InvalidArgumentError(fmt::format("{} has a header of {} bytes; the limit is {}",
                                                  path, size_bytes, kMaxHeaderBytes));
  }
  std::string dictionary(size_bytes, '\0');
  LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(offset, std::as_writable_bytes(std::span(dictionary))));
  absl::StatusOr<NpyHeader> header = ParseDictionary(dictionary);
  if (!header.ok()) return AddContext(header.status(), path);
  header->data_offset = offset + size_bytes;
  return header;
}

std::string FormatNpyHeader(std::string_view descriptor, std::span<const uint64_t> shape) {
  // With the 10 bytes before it, the dictionary aligns the data to 128 bytes.
  constexpr char kDictionaryBytes = 118;
  const std::string dictionary =
      fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({},), }}", descriptor,
                  fmt::join(shape, ", "));
  return fmt::format("{}\x01{}{}{}{:<117}\n", kMagic, '\0', kDictionaryBytes, '\0', dictionary);
}

}  // namespace lockstep::builder
