#include "common/units.h"

#include <array>
#include <charconv>
#include <cmath>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/time/time.h"

namespace lockstep {
namespace {

struct SizeUnit {
  const char* name;
  double size_bytes;
};

constexpr std::array<SizeUnit, 5> kBinaryUnits = {
    {{"TiB", 0x1p40}, {"GiB", 0x1p30}, {"MiB", 0x1p20}, {"KiB", 0x1p10}, {"B", 1}}};
constexpr std::array<SizeUnit, 5> kDecimalUnits = {
    {{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"kB", 1e3}, {"", 1}}};

}  // namespace

absl::StatusOr<Duration> ParseDuration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(std::string(text), &duration) || duration < absl::ZeroDuration() ||
      duration > absl::Hours(100 * 365 * 24)) {
    return absl::InvalidArgumentError(
        fmt::format("invalid duration {:?}: expected a value such as 250ms, 30s or 2m", text));
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string FormatDuration(Duration duration) {
  return absl::FormatDuration(absl::Trunc(absl::FromChrono(duration), absl::Milliseconds(1)));
}

absl::StatusOr<uint64_t> ParseSize(std::string_view text) {
  double count = 0;
  const char* const end = text.data() + text.size();
  const auto [suffix, error] = std::from_chars(text.data(), end, count);
  const absl::string_view name =
      absl::StripAsciiWhitespace(absl::string_view(suffix, end - suffix));
  for (const auto& units : {kBinaryUnits, kDecimalUnits}) {
    for (const SizeUnit& unit : units) {
      const double size_bytes = count * unit.size_bytes;
      if (error == std::errc() && absl::EqualsIgnoreCase(name, unit.name) && size_bytes >= 0 &&
          size_bytes < 0x1p63) {
        return std::llround(size_bytes);
      }
    }
  }
  return absl::InvalidArgumentError(
      fmt::format("invalid size {:?}: expected a byte count or a value such as 4GiB", text));
}

std::string FormatSize(uint64_t size_bytes) {
  for (const SizeUnit& unit : kBinaryUnits) {
    if (unit.size_bytes > 1 && static_cast<double>(size_bytes) >= unit.size_bytes) {
      return fmt::format("{:.1f} {}", static_cast<double>(size_bytes) / unit.size_bytes, unit.name);
    }
  }
  return fmt::format("{} B", size_bytes);
}

}  // namespace lockstep
