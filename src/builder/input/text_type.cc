#include "builder/input/text_type.h"

#include <algorithm>
#include <array>
#include <string>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "common/text.h"

namespace lockstep::builder {
namespace {

using index::ValueType;

// Different words on more than this share of the rows make a column of strings, such as sizes.
constexpr double kMaxWordShare = 0.1;

std::string_view RemoveMinusSign(std::string_view text) {
  return text.substr(text.starts_with('-') ? 1 : 0);
}

// How spreadsheets, databases and data frames export a missing value.
bool IsMissingValueMarker(std::string_view text) {
  constexpr auto kMarkers = std::to_array<std::string_view>(
      {"n/a", "#n/a", "na", "<na>", "nan", "null", "\\n", "none", "nil", "-", "--", "?"});
  return std::ranges::count(kMarkers, absl::AsciiStrToLower(std::string(text))) > 0;
}

// Returns whether `text` is a number with digit groups, a decimal comma, a currency or a percent
// sign, or the parentheses or the minus sign of a spreadsheet.
bool IsFormattedNumber(std::string_view text) {
  const std::string bare = absl::StrReplaceAll(std::string(text), {{"$", ""},
                                                                   {"€", ""},
                                                                   {"£", ""},
                                                                   {"¥", ""},
                                                                   {"%", ""},
                                                                   {"(", ""},
                                                                   {")", ""},
                                                                   {"\u2212", "-"},
                                                                   {"\u00a0", " "},
                                                                   {"\u202f", " "},
                                                                   {"\u2019", "'"}});
  const std::string_view number = TrimText(bare);
  std::string plain;
  for (size_t index = 0; index < number.size(); ++index) {
    const size_t next_end =
        std::min(number.size(), number.find_first_not_of("0123456789", index + 1));
    const bool is_group_separator =
        index > 0 && next_end == index + 4 &&
        std::string_view(",.' ").find(number[index]) != std::string_view::npos;
    if (!is_group_separator) plain += number[index] == ',' ? '.' : number[index];
  }
  return ParseNumber(plain).has_value();
}

}  // namespace

bool IsCode(std::string_view text) {
  const std::string_view digits = RemoveMinusSign(text);
  return digits.starts_with('+') ||
         (digits.size() > 1 && digits[0] == '0' && absl::ascii_isdigit(digits[1])) ||
         (digits.find_first_of(".+-") == std::string_view::npos &&
          !std::ranges::all_of(digits, absl::ascii_isdigit));
}

ValueType InferTextType(const index::ValueList& lines) {
  bool has_number = false;
  bool has_float_syntax = false;
  bool has_fraction = false;
  bool has_large_integer = false;
  for (size_t row = 0; row < lines.GetRowCount(); ++row) {
    const std::string_view text = lines.GetValue(row);
    if (text.empty()) continue;
    const std::optional<long double> number = ParseNumber(text);
    if (!number || IsCode(text)) return ValueType::kString;
    has_number = true;
    if (RemoveMinusSign(text).find_first_of(".+-") != std::string_view::npos) {
      has_float_syntax = true;
      has_fraction |= !IsExactInteger(*number, text);
    } else if (*number < -0x1p63 || *number >= 0x1p63) {
      return ValueType::kString;
    }
    has_large_integer |= *number != static_cast<double>(*number);
  }
  if (has_fraction || (has_float_syntax && !has_large_integer)) return ValueType::kFloat64;
  return has_number ? ValueType::kInt64 : ValueType::kString;
}

std::optional<size_t> FindIrregularNumber(const index::ValueList& lines) {
  std::optional<size_t> irregular_row;
  std::optional<size_t> code_row;
  size_t number_count = 0;
  size_t word_count = 0;
  std::string_view last_word;
  bool has_different_words = false;
  bool has_fraction = false;
  for (size_t row = 0; row < lines.GetRowCount(); ++row) {
    const std::string_view text = lines.GetValue(row);
    if (text.empty()) continue;
    if (ParseNumber(text).has_value()) {
      ++number_count;
      has_fraction |= text.find('.') != std::string_view::npos && !IsCode(text);
      if (!code_row && IsCode(text)) code_row = row;
      continue;
    }
    if (!irregular_row) irregular_row = row;
    if (IsMissingValueMarker(text)) continue;
    if (text.find_first_of("0123456789") != std::string_view::npos && IsFormattedNumber(text)) {
      ++number_count;
      continue;
    }
    has_different_words |= word_count++ > 0 && text != last_word;
    last_word = text;
  }
  // Integers beside codes are codes too, as postal codes are.
  if (code_row && !has_fraction) return std::nullopt;
  // One repeated word, such as "unknown", stands for a missing value.
  const double max_word_share = has_different_words ? kMaxWordShare : 0.5;
  if (number_count == 0 || word_count > max_word_share * (number_count + word_count))
    return std::nullopt;
  return irregular_row ? irregular_row : code_row;
}

}  // namespace lockstep::builder
