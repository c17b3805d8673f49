#include "common/text.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <utility>
#include <vector>

#include "absl/strings/ascii.h"

namespace lockstep {
namespace {

constexpr size_t kMaxQuotedBytes = 60;
constexpr utf8proc_int32_t kNextLine = 0x85;
constexpr utf8proc_int32_t kByteOrderMark = 0xFEFF;
static_assert(std::numeric_limits<long double>::digits >= 64);

const utf8proc_uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

bool IsSpace(utf8proc_int32_t code_point) {
  if (code_point < 0x80) return absl::ascii_isspace(code_point);
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category == UTF8PROC_CATEGORY_ZS || category == UTF8PROC_CATEGORY_ZL ||
         category == UTF8PROC_CATEGORY_ZP || code_point == kNextLine;
}

// The soft hyphen, zero-width spaces and bidirectional controls. The other default-ignorable code
// points (joiners, variation selectors, emoji tags) select the glyph of a non-ASCII neighbour.
bool IsLayoutControl(utf8proc_int32_t code_point) {
  return code_point == 0xAD || code_point == 0x61C || code_point == 0x200B ||
         code_point == 0x200E || code_point == 0x200F || code_point == kByteOrderMark ||
         (code_point >= 0x202A && code_point <= 0x206F &&
          utf8proc_get_property(code_point)->ignorable);
}

// Returns the UTF-8 of the NFC of `code_points`. utf8proc_map would order the combining marks in
// quadratic time.
std::string ComposeText(const std::vector<utf8proc_int32_t>& code_points) {
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the options are a bit mask.
  constexpr auto kOptions = static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE);
  struct Part {
    utf8proc_int32_t code_point;
    utf8proc_propval_t combining_class;
  };
  std::vector<Part> parts;
  parts.reserve(code_points.size());
  for (const utf8proc_int32_t code_point : code_points) {
    // Unicode limits a canonical decomposition to 4 code points.
    std::array<utf8proc_int32_t, 4> buffer{};
    const utf8proc_ssize_t count =
        utf8proc_decompose_char(code_point, buffer.data(), buffer.size(), kOptions, nullptr);
    for (ptrdiff_t index = 0; index < std::min(count, std::ssize(buffer)); ++index) {
      parts.push_back({buffer[index], utf8proc_get_property(buffer[index])->combining_class});
    }
  }
  for (auto begin = parts.begin(); begin != parts.end();) {
    const auto end = std::ranges::find(begin, parts.end(), 0, &Part::combining_class);
    if (!std::ranges::is_sorted(begin, end, {}, &Part::combining_class)) {
      std::ranges::stable_sort(begin, end, {}, &Part::combining_class);
    }
    begin = end == parts.end() ? end : end + 1;
  }
  // The encoding overwrites this, and appends a null character.
  std::vector<utf8proc_int32_t> buffer(parts.size() + 1);
  std::ranges::transform(parts, buffer.begin(), &Part::code_point);
  const utf8proc_ssize_t size_bytes = utf8proc_reencode(buffer.data(), std::ssize(parts), kOptions);
  return {reinterpret_cast<const char*>(buffer.data()), static_cast<size_t>(size_bytes)};
}

bool IsTrimmed(std::string_view character) {
  utf8proc_int32_t code_point = 0;
  return utf8proc_iterate(GetBytes(character), std::ssize(character), &code_point) ==
             std::ssize(character) &&
         (IsSpace(code_point) || code_point == kByteOrderMark);
}

}  // namespace

std::string NormalizeText(std::string_view text, bool strips_selectors) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return std::string(TrimText(text));
  std::vector<utf8proc_int32_t> code_points;
  code_points.reserve(text.size());
  for (ptrdiff_t offset = 0, length = 0; offset < std::ssize(text); offset += length) {
    utf8proc_int32_t code_point = 0;
    length = utf8proc_iterate(GetBytes(text) + offset, std::ssize(text) - offset, &code_point);
    if (length < 0) return std::string(text);
    if (code_point >= 0x80 && IsSpace(code_point)) code_point = ' ';
    if (strips_selectors && utf8proc_get_property(code_point)->ignorable) continue;
    if (!IsLayoutControl(code_point)) code_points.push_back(code_point);
  }
  const bool is_visibly_ascii = std::ranges::all_of(code_points, [](utf8proc_int32_t code_point) {
    return code_point < 0x80 || utf8proc_get_property(code_point)->ignorable;
  });
  if (!is_visibly_ascii) return std::string(TrimText(ComposeText(code_points)));
  std::string ascii_text;
  for (const utf8proc_int32_t code_point : code_points) {
    if (code_point < 0x80) ascii_text += static_cast<char>(code_point);
  }
  return std::string(TrimText(ascii_text));
}

std::string_view TrimText(std::string_view text) {
  // Every space has 1 to 3 bytes.
  constexpr size_t kMaxSpaceBytes = 3;
  for (size_t size = 1;
       size <= std::min(kMaxSpaceBytes, text.size()) && !absl::ascii_isgraph(text.front());
       ++size) {
    if (IsTrimmed(text.substr(0, size))) text.remove_prefix(std::exchange(size, 0));
  }
  for (size_t size = 1;
       size <= std::min(kMaxSpaceBytes, text.size()) && !absl::ascii_isgraph(text.back()); ++size) {
    if (IsTrimmed(text.substr(text.size() - size))) text.remove_suffix(std::exchange(size, 0));
  }
  return text;
}

std::optional<long double> ParseNumber(std::string_view text) {
  text = TrimText(text);
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  long double exact_number = number;
  if (std::abs(number) >= kExactDoubleLimit && std::abs(number) <= 0x1p64) {
    std::from_chars(text.data(), end, exact_number);
  }
  return exact_number;
}

bool IsExactInteger(long double number, std::string_view text) {
  return std::isfinite(number) && number == std::rint(number) &&
         (std::abs(number) < kExactDoubleLimit ||
          text.find_first_of("eE") == std::string_view::npos);
}

std::string QuoteText(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

}  // namespace lockstep
