#include "common/text.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>
#include <memory>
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

}  // namespace

std::string NormalizeText(std::string_view text, bool strips_selectors) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return std::string(TrimText(text));
  std::vector<utf8proc_int32_t> code_points;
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
  std::vector<utf8proc_uint8_t> bytes(text.size());
  ptrdiff_t size_bytes = 0;
  for (const utf8proc_int32_t code_point : code_points) {
    if (is_visibly_ascii && code_point >= 0x80) continue;
    size_bytes += utf8proc_encode_char(code_point, &bytes[size_bytes]);
  }
  utf8proc_uint8_t* composed = nullptr;
  size_bytes = utf8proc_map(
      bytes.data(), size_bytes, &composed,
      // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the options are a bit mask.
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(composed, &std::free);
  if (size_bytes < 0) return std::string(text);
  return std::string(
      TrimText({reinterpret_cast<char*>(composed), static_cast<size_t>(size_bytes)}));
}

std::string_view TrimText(std::string_view text) {
  if (text.empty() || (absl::ascii_isgraph(text.front()) && absl::ascii_isgraph(text.back()))) {
    return text;
  }
  size_t begin = text.size();
  size_t end = 0;
  for (size_t offset = 0; offset < text.size();) {
    utf8proc_int32_t code_point = 0;
    const utf8proc_ssize_t length =
        utf8proc_iterate(GetBytes(text) + offset, std::ssize(text) - offset, &code_point);
    const size_t next_offset = offset + std::max<utf8proc_ssize_t>(1, length);
    if (length < 0 || !(IsSpace(code_point) || code_point == kByteOrderMark)) {
      begin = std::min(begin, offset);
      end = next_offset;
    }
    offset = next_offset;
  }
  return begin < end ? text.substr(begin, end - begin) : std::string_view();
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
