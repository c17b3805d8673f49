#include "builder/input/text_lines.h"

#include <algorithm>
#include <fstream>
#include <vector>

#include "absl/strings/match.h"
#include "common/text.h"

namespace lockstep::builder {
namespace {

// The magic number, and the first byte of the Thrift structure that follows it.
constexpr std::string_view kParquetPrefix = "PAR1\x15";

// `text` starts with a quote. Removes the field from it.
absl::StatusOr<std::string> ConsumeQuotedField(std::string_view& text) {
  std::string field;
  while (true) {
    const size_t end = text.find('"', 1);
    if (end == std::string_view::npos) {
      return absl::InvalidArgumentError(
          fmt::format("the double quote in {} is not closed", QuoteText(text)));
    }
    field += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (!text.starts_with('"')) return field;
    field += '"';
  }
}

bool IsCsvFile(const std::filesystem::path& path) {
  return absl::EqualsIgnoreCase(path.extension().string(), ".csv");
}

// Returns a consumer of lines that passes each line's value to `read_value`, which must outlive it.
TextConsumer MakeValueReader(const std::filesystem::path& path, const TextConsumer& read_value) {
  return [&read_value, is_csv = IsCsvFile(path),
          fields = std::vector<std::string>()](std::string_view line) mutable {
    const auto is_syntax = [](char character) { return character == '"' || character == ','; };
    if (!is_csv || std::ranges::none_of(line, is_syntax))
      return read_value(line == R"("")" ? "" : line);
    LOCKSTEP_RETURN_IF_ERROR(SplitFields(line, fields));
    if (std::all_of(fields.begin() + 1, fields.end(), std::mem_fn(&std::string::empty)))
      return read_value(fields[0]);
    return absl::InvalidArgumentError(fmt::format(
        "{} has several columns, expected one; a value with a comma needs double quotes",
        QuoteText(line)));
  };
}

}  // namespace

absl::Status SplitFields(std::string_view text, std::vector<std::string>& fields, char separator) {
  fields.clear();
  while (true) {
    std::string_view field = TrimText(text.substr(0, text.find(separator)));
    if (field.starts_with('"')) {
      text.remove_prefix(field.data() - text.data());
      LOCKSTEP_ASSIGN_OR_RETURN(const std::string content, ConsumeQuotedField(text));
      if (!TrimText(text.substr(0, text.find(separator))).empty()) {
        return absl::InvalidArgumentError(
            fmt::format("expected {} after the quoted field {}, got {}",
                        separator == ',' ? "a comma" : QuoteText({&separator, 1}),
                        QuoteText(content), QuoteText(text)));
      }
      fields.push_back(content);
    } else {
      fields.emplace_back(field);
    }
    const size_t end = text.find(separator);
    if (end == std::string_view::npos) return absl::OkStatus();
    text.remove_prefix(end + 1);
  }
}

absl::Status ReadTextLines(const std::filesystem::path& path, const TextConsumer& read_line) {
  std::ifstream stream(path, std::ios::binary);
  if (!stream) return MakeErrnoStatus("cannot open " + path.string());
  std::vector<char> buffer(kMaxLineBytes + 1);
  for (uint64_t row = 0;; ++row) {
    stream.getline(buffer.data(), std::ssize(buffer));
    if (stream.bad()) return MakeErrnoStatus("cannot read " + path.string());
    if (stream.gcount() == 0) return absl::OkStatus();
    // The count includes the line feed, if there was one.
    const std::string_view line(buffer.data(), stream.gcount() - (stream.good() ? 1 : 0));
    if (row == 0 && line.starts_with(kParquetPrefix)) {
      return absl::InvalidArgumentError(
          fmt::format("{} is a Parquet file, expected text with one line per row; see "
                      "docs/reference/parquet.md",
                      path.string()));
    }
    const absl::Status status = stream.fail()
                                    ? absl::InvalidArgumentError(fmt::format(
                                          "the line has more than {} bytes", kMaxLineBytes))
                                    : read_line(TrimText(line));
    if (!status.ok()) {
      return AddContext(status, fmt::format("{}: row {} (line {})", path.string(), row, row + 1));
    }
  }
}

absl::Status ReadTextValues(const std::filesystem::path& path, const TextConsumer& read_value) {
  return ReadTextLines(path, MakeValueReader(path, read_value));
}

absl::Status ReadTextIds(const std::filesystem::path& path, const TextConsumer& read_id) {
  const TextConsumer read_value = MakeValueReader(path, read_id);
  bool may_have_columns = IsCsvFile(path);
  std::string first_line;
  LOCKSTEP_RETURN_IF_ERROR(ReadTextLines(path, [&](std::string_view line) {
    if (may_have_columns && !line.empty()) {
      may_have_columns = !line.starts_with('"') && line.find(';') != std::string_view::npos;
      if (first_line.empty()) first_line = line;
    }
    return read_value(line);
  }));
  if (!may_have_columns || first_line.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{}: every line, such as {}, seems to have several columns, expected one; put an "
                  "id with a semicolon in double quotes, or name the file *.txt",
                  path.string(), QuoteText(first_line)));
}

}  // namespace lockstep::builder
