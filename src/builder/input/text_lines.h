#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace lockstep::builder {

inline constexpr size_t kMaxLineBytes = 1 << 20;

using TextConsumer = std::function<absl::Status(std::string_view text)>;

// Replaces `fields` by those of the CSV record `text`, empty ones included. A field in double
// quotes may hold the separator, and "" for a quote. Any other is trimmed.
absl::Status SplitFields(std::string_view text, std::vector<std::string>& fields,
                         char separator = ',');

// Calls `read_line` for each line of a file or pipe, after TrimText, which also removes CR and byte
// order marks. Stops at the first error and adds the path and the position to it. A line longer
// than kMaxLineBytes is an error.
absl::Status ReadTextLines(const std::filesystem::path& path, const TextConsumer& read_line);

// The same for a file with one value per line. A file named *.csv has one CSV column, whose quoted
// fields are read byte for byte. In any file, the line "" is an empty value.
absl::Status ReadTextValues(const std::filesystem::path& path, const TextConsumer& read_value);

// The same for ids. It also fails, after the last value, for a file named *.csv in which every id
// is unquoted and has a semicolon, because spreadsheets of many locales separate columns with that.
absl::Status ReadTextIds(const std::filesystem::path& path, const TextConsumer& read_id);

}  // namespace lockstep::builder
