#include "common/text.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "absl/strings/ascii.h"

namespace lockstep {
namespace {

constexpr size_t kMaxQuotedBytes = 60;
constexpr utf8proc_int32_t kNextLine = 0x85;

const utf8proc_uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

bool IsSpace(utf8proc_int32_t code_point) {
  if (code_point < 0x80) return absl::ascii_isspace(code_point);
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category == UTF8PROC_CATEGORY_ZS || category == UTF8PROC_CATEGORY_ZL ||
         category == UTF8PROC_CATEGORY_ZP || code_point == kNextLine;
}

utf8proc_int32_t ReplaceSpace(utf8proc_int32_t code_point, void* /*context*/) {
  return code_point >= 0x80 && IsSpace(code_point) ? ' ' : code_point;
}

}  // namespace

std::string NormalizeText(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return std::string(TrimText(text));
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t size_bytes = utf8proc_map_custom(
      GetBytes(text), std::ssize(text), &bytes,
      // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the options are a bit mask.
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_IGNORE),
      ReplaceSpace, nullptr);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(bytes, &std::free);
  if (size_bytes < 0) return std::string(text);
  return std::string(TrimText({reinterpret_cast<char*>(bytes), static_cast<size_t>(size_bytes)}));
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
    if (length < 0 || !(IsSpace(code_point) || utf8proc_get_property(code_point)->ignorable)) {
      begin = std::min(begin, offset);
      end = next_offset;
    }
    offset = next_offset;
  }
  return begin < end ? text.substr(begin, end - begin) : std::string_view();
}

std::string QuoteText(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

}  // namespace lockstep
