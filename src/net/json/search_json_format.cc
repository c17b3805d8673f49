#include <fmt/compile.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "net/json/json.h"
#include "net/json/search_json.h"

namespace lockstep {
namespace {

void AppendText(std::string_view text, fmt::memory_buffer& output) { output.append(text); }

void AppendString(const std::string& text, fmt::memory_buffer& output) {
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  if (!std::ranges::all_of(text, is_plain)) {
    return AppendText(
        nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
        output);
  }
  output.push_back('"');
  AppendText(text, output);
  output.push_back('"');
}

void AppendStrings(const google::protobuf::RepeatedPtrField<std::string>& texts,
                   fmt::memory_buffer& output) {
  for (int index = 0; index < texts.size(); ++index) {
    if (index > 0) output.push_back(',');
    AppendString(texts[index], output);
  }
}

// Protobuf's JSON mapping has 64-bit integers in quotes.
template <typename Integer>
void AppendIntegers(std::span<const Integer> values, fmt::memory_buffer& output) {
  if (values.empty()) return;
  fmt::format_to(fmt::appender(output), FMT_COMPILE("\"{}\""), fmt::join(values, "\",\""));
}

// The values are finite, because the builder refuses others.
void AppendAttribute(const v1::AttributeValues& values, fmt::memory_buffer& output) {
  AppendText(R"({"attribute":)", output);
  AppendString(values.attribute(), output);
  AppendText(R"(,"strings":[)", output);
  AppendStrings(values.strings(), output);
  AppendText(R"(],"integers":[)", output);
  AppendIntegers(std::span(values.integers().data(), values.integers_size()), output);
  fmt::format_to(fmt::appender(output),
                 FMT_COMPILE(R"(],"floats":[{}],"doubles":[{}],"missing_indexes":[{}]}})"),
                 fmt::join(values.floats(), ","), fmt::join(values.doubles(), ","),
                 fmt::join(values.missing_indexes(), ","));
}

// A version with unsigned ids, and a request without attributes, get none of these fields.
void AppendCatalogFields(const v1::SearchResponse& response, fmt::memory_buffer& output) {
  if (response.id_type() != v1::ID_TYPE_UNSIGNED) {
    AppendText(R"(,"id_type":)", output);
    AppendString(v1::IdType_Name(response.id_type()), output);
  }
  if (response.id_type() == v1::ID_TYPE_STRING) {
    AppendText(R"(,"string_ids":[)", output);
    AppendStrings(response.string_ids(), output);
    output.push_back(']');
  }
  for (int index = 0; index < response.attributes_size(); ++index) {
    AppendText(index == 0 ? R"(,"attributes":[)" : ",", output);
    AppendAttribute(response.attributes(index), output);
  }
  if (!response.attributes().empty()) output.push_back(']');
}

template <typename Response>
void AppendVersionFields(const Response& response, fmt::memory_buffer& output) {
  fmt::format_to(fmt::appender(output), R"(,"epoch":"{}","version":)", response.epoch());
  AppendString(response.version(), output);
  fmt::format_to(fmt::appender(output), R"(,"version_epoch":"{}","space":)",
                 response.version_epoch());
  AppendString(response.space(), output);
}

template <typename Response>
void AppendPositionFields(const Response& response, fmt::memory_buffer& output) {
  fmt::format_to(fmt::appender(output), R"(,"log_position":"{}","staleness_ms":{})",
                 response.log_position(), response.staleness_ms());
}

void AppendResponse(const v1::SearchResponse& response, fmt::memory_buffer& output) {
  // JSON has no number for these.
  if (!std::ranges::all_of(response.scores(), [](float score) { return std::isfinite(score); })) {
    return AppendText(FormatJson(response), output);
  }
  AppendText(R"({"ids":[)", output);
  const std::span ids(response.ids().data(), response.ids_size());
  if (response.id_type() == v1::ID_TYPE_SIGNED) {
    AppendIntegers(std::span(reinterpret_cast<const int64_t*>(ids.data()), ids.size()), output);
  } else {
    AppendIntegers(ids, output);
  }
  const fmt::appender appender(output);
  fmt::format_to(appender, FMT_COMPILE(R"(],"scores":[{}])"), fmt::join(response.scores(), ","));
  AppendVersionFields(response, output);
  fmt::format_to(appender, R"(,"missing_shards":[{}])", fmt::join(response.missing_shards(), ","));
  AppendPositionFields(response, output);
  AppendCatalogFields(response, output);
  output.push_back('}');
}

void AppendValue(const v1::AttributeValue& value, fmt::memory_buffer& output) {
  if (value.has_string_value()) return AppendString(value.string_value(), output);
  if (!value.has_integer_value()) return AppendText(fmt::to_string(value.float_value()), output);
  // A reader that parses numbers as doubles, such as JavaScript, would round a larger integer.
  constexpr int64_t kMaxSafeInteger = (int64_t{1} << 53) - 1;
  const int64_t integer = value.integer_value();
  if (integer < -kMaxSafeInteger || integer > kMaxSafeInteger) {
    return AppendString(fmt::to_string(integer), output);
  }
  AppendText(fmt::to_string(integer), output);
}

void AppendItem(const v1::Item& item, fmt::memory_buffer& output) {
  AppendText(R"({"id":)", output);
  AppendString(item.id(), output);
  fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"state":"{}","vector":[{}],"tags":[)"),
                 v1::ItemState_Name(item.state()), fmt::join(item.vector(), ","));
  AppendStrings(item.tags(), output);
  AppendText(R"(],"attributes":{)", output);
  std::vector<const std::string*> names;
  for (const auto& [name, value] : item.attributes()) names.push_back(&name);
  std::ranges::sort(names, {}, [](const std::string* name) { return std::string_view(*name); });
  for (const std::string* name : names) {
    if (name != names.front()) output.push_back(',');
    AppendString(*name, output);
    output.push_back(':');
    AppendValue(item.attributes().at(*name), output);
  }
  AppendText("}}", output);
}

}  // namespace

std::string FormatSearchJson(const v1::GetItemsResponse& response) {
  fmt::memory_buffer text;
  AppendText(R"({"items":[)", text);
  for (int index = 0; index < response.items_size(); ++index) {
    if (index > 0) text.push_back(',');
    AppendItem(response.items(index), text);
  }
  text.push_back(']');
  AppendVersionFields(response, text);
  AppendPositionFields(response, text);
  text.push_back('}');
  return fmt::to_string(text);
}

std::string FormatSearchJson(const v1::SearchResponse& response) {
  fmt::memory_buffer text;
  AppendResponse(response, text);
  return fmt::to_string(text);
}

std::string FormatSearchJson(const v1::BatchSearchResponse& batch) {
  fmt::memory_buffer text;
  text.append(std::string_view(R"({"responses":[)"));
  for (int index = 0; index < batch.responses_size(); ++index) {
    if (index > 0) text.push_back(',');
    AppendResponse(batch.responses(index), text);
  }
  text.append(std::string_view("]}"));
  return fmt::to_string(text);
}

}  // namespace lockstep
