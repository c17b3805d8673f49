#include "net/search_json.h"

#include <fmt/compile.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <vector>

#include "net/json.h"

namespace lockstep {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Every integer up to this magnitude is a float.
constexpr int64_t kMaxExactFloatInteger = 1 << 24;

// Fills a message from the usual spelling of its fields. It stops the parse at anything else, valid
// or not, so that protobuf alone defines the rare forms and the error messages.
class RequestReader final : public nlohmann::json::json_sax_t {
 public:
  explicit RequestReader(Message& request) : request_(request) {}

  bool start_object(size_t /*size*/) override {
    if (levels_.empty()) {
      levels_.push_back({&request_});
      return true;
    }
    if (!Expects(FieldDescriptor::CPPTYPE_MESSAGE)) return false;
    const Level& level = levels_.back();
    const auto& reflection = *level.message->GetReflection();
    levels_.push_back({level.is_in_array ? reflection.AddMessage(level.message, level.field)
                                         : reflection.MutableMessage(level.message, level.field)});
    return true;
  }

  bool end_object() override {
    levels_.pop_back();
    return true;
  }

  bool key(std::string& name) override {
    Level& level = levels_.back();
    const auto& descriptor = *level.message->GetDescriptor();
    level.field = descriptor.FindFieldByName(name);
    if (level.field == nullptr) level.field = descriptor.FindFieldByCamelcaseName(name);
    if (level.field == nullptr || level.field->index() >= 64) return false;
    const uint64_t field_bit = uint64_t{1} << level.field->index();
    return (std::exchange(level.seen_fields, level.seen_fields | field_bit) & field_bit) == 0;
  }

  bool start_array(size_t /*size*/) override {
    return !levels_.empty() && levels_.back().field->is_repeated() &&
           !std::exchange(levels_.back().is_in_array, true);
  }

  bool end_array() override {
    levels_.back().is_in_array = false;
    return true;
  }

  bool boolean(bool value) override {
    return Expects(FieldDescriptor::CPPTYPE_BOOL) &&
           StoreValue(&Reflection::SetBool, &Reflection::AddBool, value);
  }

  bool number_float(double value, const std::string& /*text*/) override {
    return Expects(FieldDescriptor::CPPTYPE_FLOAT) &&
           std::abs(value) <= std::numeric_limits<float>::max() &&
           StoreValue(&Reflection::SetFloat, &Reflection::AddFloat, static_cast<float>(value));
  }

  // Called for negative integers only.
  bool number_integer(int64_t value) override {
    return value >= -kMaxExactFloatInteger && number_float(value, {});
  }

  bool number_unsigned(uint64_t value) override {
    if (Expects(FieldDescriptor::CPPTYPE_UINT64)) {
      return StoreValue(&Reflection::SetUInt64, &Reflection::AddUInt64, value);
    }
    if (value > kMaxExactFloatInteger) return false;
    if (Expects(FieldDescriptor::CPPTYPE_UINT32)) {
      return StoreValue<uint32_t>(&Reflection::SetUInt32, &Reflection::AddUInt32, value);
    }
    if (Expects(FieldDescriptor::CPPTYPE_INT32)) {
      return StoreValue<int32_t>(&Reflection::SetInt32, &Reflection::AddInt32, value);
    }
    return number_float(value, {});
  }

  bool string(std::string& text) override {
    if (Expects(FieldDescriptor::CPPTYPE_STRING)) {
      return StoreValue(&Reflection::SetString, &Reflection::AddString, text);
    }
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    return Expects(FieldDescriptor::CPPTYPE_UINT64) && error == std::errc() &&
           end == text.data() + text.size() && number_unsigned(value);
  }

  bool null() override { return false; }
  bool binary(binary_t& /*bytes*/) override { return false; }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

 private:
  using Reflection = google::protobuf::Reflection;
  template <typename Value>
  using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, Value) const;

  // An open object.
  struct Level {
    Message* message = nullptr;
    const FieldDescriptor* field = nullptr;
    bool is_in_array = false;
    // One bit for each field index.
    uint64_t seen_fields = 0;
  };

  bool Expects(FieldDescriptor::CppType type) const {
    return !levels_.empty() && levels_.back().field->cpp_type() == type &&
           levels_.back().field->is_repeated() == levels_.back().is_in_array;
  }

  template <typename Value>
  bool StoreValue(Setter<Value> set_value, Setter<Value> add_value, Value value) {
    const Level& level = levels_.back();
    const Setter<Value> store_value = level.is_in_array ? add_value : set_value;
    (level.message->GetReflection()->*store_value)(level.message, level.field, std::move(value));
    return true;
  }

  Message& request_;
  std::vector<Level> levels_;
};

std::string QuoteString(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void AppendResponse(const v1::SearchResponse& response, fmt::memory_buffer& text) {
  // JSON has no number for these.
  if (!std::ranges::all_of(response.scores(), [](float score) { return std::isfinite(score); })) {
    text.append(FormatJson(response));
    return;
  }
  const fmt::appender output(text);
  const char* const id_quote = response.ids().empty() ? "" : "\"";
  fmt::format_to(output, FMT_COMPILE(R"({{"ids":[{}{}{}],"scores":[{}],)"), id_quote,
                 fmt::join(response.ids(), "\",\""), id_quote, fmt::join(response.scores(), ","));
  fmt::format_to(
      output,
      R"("epoch":"{}","version":{},"version_epoch":"{}","space":{},"missing_shards":[{}]}})",
      response.epoch(), QuoteString(response.version()), response.version_epoch(),
      QuoteString(response.space()), fmt::join(response.missing_shards(), ","));
}

}  // namespace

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

absl::Status ParseSearchJson(std::string_view text, Message& request) {
  RequestReader reader(request);
  // The reader would take a null character for the end of the text.
  if (text.find('\0') == std::string_view::npos && nlohmann::json::sax_parse(text, &reader)) {
    return absl::OkStatus();
  }
  request.Clear();
  return ParseJson(text, request);
}

}  // namespace lockstep
