#include "net/search_json.h"

#include <charconv>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "net/json.h"

namespace lockstep {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Every integer up to this magnitude is a float.
constexpr int64_t kMaxExactFloatInteger = 1 << 24;
// The same for a double.
constexpr int64_t kMaxExactDoubleInteger = int64_t{1} << 53;

template <typename Integer>
std::optional<Integer> ParseCanonicalInteger(const std::string& text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const bool is_padded = text.size() > 1 && text[text[0] == '-' ? 1 : 0] == '0';
  if (error != std::errc() || end != text.data() + text.size() || is_padded) return std::nullopt;
  return value;
}

// Fills a message from the usual spelling of its fields. It stops the parse at anything else, valid
// or not, so that protobuf alone defines the rare forms and the error messages. It also
// moves an id or a bound that its field cannot hold to the field that can.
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
    const auto* const oneof = level.field->real_containing_oneof();
    if (oneof != nullptr && level.message->GetReflection()->HasOneof(*level.message, oneof))
      return false;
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
    if (Expects(FieldDescriptor::CPPTYPE_DOUBLE)) {
      return StoreValue(&Reflection::SetDouble, &Reflection::AddDouble, value);
    }
    return Expects(FieldDescriptor::CPPTYPE_FLOAT) &&
           std::abs(value) <= std::numeric_limits<float>::max() &&
           StoreValue(&Reflection::SetFloat, &Reflection::AddFloat, static_cast<float>(value));
  }

  // Called for negative integers only.
  bool number_integer(int64_t value) override {
    if (Expects(FieldDescriptor::CPPTYPE_UINT64))
      return value != 0 && StoreStringId(fmt::to_string(value));
    if (ExpectsBound()) return StoreBound(value);
    return value >= -kMaxExactFloatInteger && number_float(value, {});
  }

  bool number_unsigned(uint64_t value) override {
    if (Expects(FieldDescriptor::CPPTYPE_UINT64)) {
      return StoreValue(&Reflection::SetUInt64, &Reflection::AddUInt64, value);
    }
    if (ExpectsBound()) {
      return std::in_range<int64_t>(value) ? StoreBound(value) : number_float(value, {});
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
    if (ExpectsBound()) {
      const auto bound = ParseCanonicalInteger<int64_t>(text);
      return bound && StoreBound(*bound);
    }
    if (!Expects(FieldDescriptor::CPPTYPE_UINT64)) return false;
    const auto value = ParseCanonicalInteger<uint64_t>(text);
    return value ? number_unsigned(*value) : StoreStringId(text);
  }

  // As in protobuf, a field that is null is absent.
  bool null() override { return !levels_.empty() && !levels_.back().is_in_array; }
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

  bool ExpectsBound() const {
    return Expects(FieldDescriptor::CPPTYPE_DOUBLE) || Expects(FieldDescriptor::CPPTYPE_INT64);
  }

  bool StoreBound(int64_t value) {
    Level& level = levels_.back();
    if (Expects(FieldDescriptor::CPPTYPE_DOUBLE)) {
      if (value >= -kMaxExactDoubleInteger && value <= kMaxExactDoubleInteger)
        return number_float(value, {});
      level.field =
          level.message->GetDescriptor()->FindFieldByName("integer_" + level.field->name());
    }
    return level.field != nullptr &&
           StoreValue(&Reflection::SetInt64, &Reflection::AddInt64, value);
  }

  bool StoreStringId(const std::string& text) {
    const Level& level = levels_.back();
    auto* const request =
        google::protobuf::DynamicCastToGenerated<v1::SearchRequest>(level.message);
    if (request == nullptr) return false;
    if (level.field->number() == v1::SearchRequest::kExcludeIdsFieldNumber) {
      request->add_exclude_string_ids(text);
      return true;
    }
    if (level.field->number() != v1::SearchRequest::kItemIdFieldNumber ||
        request->has_string_item_id())
      return false;
    request->set_string_item_id(text);
    return true;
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

}  // namespace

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
