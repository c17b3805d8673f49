#include "net/json/json_reader.h"

#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <vector>

#include "common/text.h"
#include "lockstep/v1/write.pb.h"
#include "net/json/search_json.h"

namespace lockstep {
namespace {

using google::protobuf::DynamicCastToGenerated;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

// Returns the value of a decimal number without a sign or leading zeros.
std::optional<uint64_t> ParseCanonicalId(const std::string& text) {
  uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
  const bool is_padded = text.size() > 1 && text[0] == '0';
  if (error != std::errc() || end != text.data() + text.size() || is_padded) return std::nullopt;
  return id;
}

class RequestReader final : public JsonReader {
 public:
  explicit RequestReader(Message& request) : request_(request) {}

  const std::string& GetError() const override { return error_; }

  bool start_object(size_t /*size*/) override {
    if (levels_.empty()) {
      levels_.push_back({&request_});
      return true;
    }
    if (ExpectsAttributeValue() || !Expects(FieldDescriptor::CPPTYPE_MESSAGE)) {
      return RejectValue("an object");
    }
    const Level& level = levels_.back();
    if (level.field->is_map()) {
      auto* const put = DynamicCastToGenerated<v1::PutItem>(level.message);
      attributes_ =
          put != nullptr
              ? put->mutable_attributes()
              : DynamicCastToGenerated<v1::UpdateItem>(level.message)->mutable_attributes();
      return true;
    }
    if (!CheckOneofIsUnset()) return false;
    const Reflection& reflection = *level.message->GetReflection();
    levels_.push_back({level.field->is_repeated()
                           ? reflection.AddMessage(level.message, level.field)
                           : reflection.MutableMessage(level.message, level.field)});
    return true;
  }

  bool end_object() override {
    if (std::exchange(attributes_, nullptr) == nullptr) levels_.pop_back();
    attribute_ = nullptr;
    return true;
  }

  bool key(std::string& name) override {
    if (attributes_ != nullptr) {
      attribute_name_ = name;
      attribute_ = &(*attributes_)[name];
      return attribute_->value_case() == v1::AttributeValue::VALUE_NOT_SET ||
             SetError("the attribute is repeated");
    }
    Level& level = levels_.back();
    const auto& descriptor = *level.message->GetDescriptor();
    level.field = descriptor.FindFieldByName(name);
    if (level.field == nullptr) level.field = descriptor.FindFieldByCamelcaseName(name);
    if (level.field == nullptr) return SetError("unknown field " + QuoteText(name));
    const uint64_t field_bit = uint64_t{1} << level.field->index();
    return (std::exchange(level.seen_fields, level.seen_fields | field_bit) & field_bit) == 0 ||
           SetError("the field is repeated");
  }

  bool start_array(size_t /*size*/) override {
    if (levels_.empty() || !levels_.back().field->is_repeated() || levels_.back().field->is_map())
      return RejectValue("an array");
    ++levels_.back().array_depth;
    return true;
  }

  bool end_array() override {
    --levels_.back().array_depth;
    return true;
  }

  bool boolean(bool value) override {
    if (attribute_ != nullptr) return number_integer(value ? 1 : 0);
    if (!Expects(FieldDescriptor::CPPTYPE_BOOL)) return RejectValue(fmt::to_string(value));
    return StoreValue(&Reflection::SetBool, &Reflection::AddBool, value);
  }

  bool number_float(double value, const std::string& text) override {
    if (ExpectsAttributeValue()) {
      AddAttributeValue().set_float_value(value);
      return true;
    }
    const long double number =
        std::abs(value) < kExactDoubleLimit ? value : ParseNumber(text).value_or(value);
    return StoreNumber(number, text);
  }

  bool number_integer(int64_t value) override {
    if (!ExpectsAttributeValue()) return StoreNumber(value, {});
    AddAttributeValue().set_integer_value(value);
    return true;
  }

  bool number_unsigned(uint64_t value) override {
    if (!ExpectsAttributeValue()) return StoreNumber(value, {});
    if (std::in_range<int64_t>(value)) return number_integer(static_cast<int64_t>(value));
    // A build also stores larger integers as strings.
    AddAttributeValue().set_string_value(fmt::to_string(value));
    return true;
  }

  bool string(std::string& text) override {
    if (attribute_ != nullptr && text.empty()) return null();
    if (ExpectsAttributeValue()) {
      AddAttributeValue().set_string_value(text);
      return true;
    }
    if (Expects(FieldDescriptor::CPPTYPE_STRING)) {
      return StoreValue(&Reflection::SetString, &Reflection::AddString, text);
    }
    if (ExpectsId()) {
      const std::optional<uint64_t> id = ParseCanonicalId(text);
      return id ? number_unsigned(*id) : StoreStringId(text);
    }
    if (Expects(FieldDescriptor::CPPTYPE_BOOL) && (text == "true" || text == "false")) {
      return boolean(text == "true");
    }
    const std::optional<long double> number = ParseNumber(text);
    return number ? StoreNumber(*number, text) : RejectValue(QuoteText(text));
  }

  // A field or an attribute that is null is absent.
  bool null() override {
    if (attribute_ != nullptr) {
      attributes_->erase(attribute_name_);
      attribute_ = nullptr;
      return true;
    }
    return (!levels_.empty() && levels_.back().array_depth == 0) || RejectValue("null");
  }
  bool binary(binary_t& /*bytes*/) override { return false; }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::json::exception& error) override {
    // The message ends with the bytes that were read last, which need not be UTF-8.
    const std::string_view message = error.what();
    return SetError(message.substr(0, message.find("; last read")).substr(message.find(' ') + 1));
  }

 private:
  template <typename Value>
  using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, Value) const;

  // An open object.
  struct Level {
    Message* message = nullptr;
    const FieldDescriptor* field = nullptr;
    size_t array_depth = 0;
    // One bit for each field index.
    uint64_t seen_fields = 0;
  };

  bool SetError(std::string_view cause) {
    for (const Level& level : levels_) {
      if (level.field != nullptr) error_ += level.field->name() + ": ";
    }
    if (attribute_ != nullptr) error_ += QuoteText(attribute_name_) + ": ";
    error_ += cause;
    return false;
  }

  bool RejectValue(std::string_view value) {
    if (ExpectsAttributeValue()) {
      return SetError(fmt::format("expected a string or a number, got {}", value));
    }
    return SetError(fmt::format("expected type {}, got {}",
                                levels_.empty() ? "message" : levels_.back().field->type_name(),
                                value));
  }

  bool Expects(FieldDescriptor::CppType type) const {
    return !levels_.empty() && levels_.back().field->cpp_type() == type;
  }

  bool ExpectsAttributeValue() const {
    return attribute_ != nullptr ||
           (Expects(FieldDescriptor::CPPTYPE_MESSAGE) &&
            levels_.back().field->message_type() == v1::AttributeValue::descriptor());
  }

  // Requires ExpectsAttributeValue.
  v1::AttributeValue& AddAttributeValue() {
    if (attribute_ != nullptr) return *attribute_;
    const Level& level = levels_.back();
    return *DynamicCastToGenerated<v1::AttributeValue>(
        level.message->GetReflection()->AddMessage(level.message, level.field));
  }

  bool ExpectsId() const {
    return Expects(FieldDescriptor::CPPTYPE_UINT64) &&
           (levels_.back().field->name() == "item_id" ||
            levels_.back().field->name() == "exclude_ids");
  }

  // `text` is the spelling of `number`, or empty for an integer literal.
  bool StoreNumber(long double number, std::string_view text) {
    if (Expects(FieldDescriptor::CPPTYPE_FLOAT)) {
      const auto value = static_cast<float>(number);
      if (std::isfinite(value) == std::isfinite(number)) {
        return StoreValue(&Reflection::SetFloat, &Reflection::AddFloat, value);
      }
    } else if (Expects(FieldDescriptor::CPPTYPE_DOUBLE)) {
      if (!CheckOneofIsUnset()) return false;
      const Level& level = levels_.back();
      SetRangeBound(number, level.field->number() == v1::AttributeRange::kMinFieldNumber,
                    *DynamicCastToGenerated<v1::AttributeRange>(level.message));
      return true;
    } else if (text.empty() || IsExactInteger(number, text)) {
      if (ExpectsInteger<uint64_t>(FieldDescriptor::CPPTYPE_UINT64, number)) {
        return StoreValue<uint64_t>(&Reflection::SetUInt64, &Reflection::AddUInt64, number);
      }
      if (ExpectsInteger<int64_t>(FieldDescriptor::CPPTYPE_INT64, number)) {
        return StoreValue<int64_t>(&Reflection::SetInt64, &Reflection::AddInt64, number);
      }
      if (ExpectsInteger<uint32_t>(FieldDescriptor::CPPTYPE_UINT32, number)) {
        return StoreValue<uint32_t>(&Reflection::SetUInt32, &Reflection::AddUInt32, number);
      }
      if (ExpectsInteger<int32_t>(FieldDescriptor::CPPTYPE_INT32, number)) {
        return StoreValue<int32_t>(&Reflection::SetInt32, &Reflection::AddInt32, number);
      }
      if (Expects(FieldDescriptor::CPPTYPE_STRING) &&
          (levels_.back().field->name() == "id" || levels_.back().field->name() == "ids") &&
          number >= -0x1p63 && number < 0x1p64) {
        return StoreValue(&Reflection::SetString, &Reflection::AddString,
                          number < 0 ? fmt::to_string(static_cast<int64_t>(number))
                                     : fmt::to_string(static_cast<uint64_t>(number)));
      }
      if (ExpectsId() && number < 0 && number >= -0x1p63) {
        return StoreStringId(fmt::to_string(static_cast<int64_t>(number)));
      }
    }
    return RejectValue(text.empty() ? fmt::format("{:.0f}", number) : QuoteText(text));
  }

  template <typename Integer>
  bool ExpectsInteger(FieldDescriptor::CppType type, long double number) const {
    return Expects(type) && number >= std::numeric_limits<Integer>::min() &&
           number <= std::numeric_limits<Integer>::max();
  }

  bool StoreStringId(const std::string& text) {
    Level& level = levels_.back();
    const FieldDescriptor* const id_field = level.field;
    level.field = level.message->GetDescriptor()->FindFieldByNumber(
        id_field->is_repeated() ? v1::SearchRequest::kExcludeStringIdsFieldNumber
                                : v1::SearchRequest::kStringItemIdFieldNumber);
    const bool is_stored = StoreValue(&Reflection::SetString, &Reflection::AddString, text);
    level.field = id_field;
    return is_stored;
  }

  bool CheckOneofIsUnset() {
    const Level& level = levels_.back();
    const auto* const oneof = level.field->containing_oneof();
    return oneof == nullptr || !level.message->GetReflection()->HasOneof(*level.message, oneof) ||
           SetError("another field has already set this value");
  }

  template <typename Value>
  bool StoreValue(Setter<Value> set_value, Setter<Value> add_value, Value value) {
    if (!CheckOneofIsUnset()) return false;
    const Level& level = levels_.back();
    const Setter<Value> store_value = level.field->is_repeated() ? add_value : set_value;
    (level.message->GetReflection()->*store_value)(level.message, level.field, std::move(value));
    return true;
  }

  Message& request_;
  std::vector<Level> levels_;
  // Not null within the `attributes` of a change, which have no Level, and after one of their keys.
  google::protobuf::Map<std::string, v1::AttributeValue>* attributes_ = nullptr;
  v1::AttributeValue* attribute_ = nullptr;
  std::string attribute_name_;
  std::string error_;
};

}  // namespace

std::unique_ptr<JsonReader> JsonReader::Create(Message& message) {
  return std::make_unique<RequestReader>(message);
}

absl::Status JsonReader::ReadText(std::string_view text, std::string_view message_name) {
  // The parser would take a null character for the end of the text.
  const bool has_null = text.find('\0') != std::string_view::npos;
  if (!has_null && nlohmann::json::sax_parse(text, this)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("invalid JSON for {}: {:.300}", message_name,
                  has_null ? "the text has a null character" : GetError()));
}

}  // namespace lockstep
