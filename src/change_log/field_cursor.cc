#include "change_log/field_cursor.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace lockstep::change_log {

std::optional<SerializedField> ConsumeField(std::string_view& message) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  if (message.empty()) return std::nullopt;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  const uint32_t tag = input.ReadTag();
  const bool has_value = WireFormat::GetTagWireType(tag) == WireFormat::WIRETYPE_LENGTH_DELIMITED;
  int value_size = 0;
  if (has_value ? !input.ReadVarintSizeAsInt(&value_size) || !input.Skip(value_size)
                : !WireFormat::SkipField(&input, tag)) {
    return std::nullopt;
  }
  SerializedField field = {WireFormat::GetTagFieldNumber(tag),
                           message.substr(0, input.CurrentPosition())};
  if (has_value) field.value = field.bytes.substr(field.bytes.size() - value_size);
  message.remove_prefix(field.bytes.size());
  return field;
}

std::optional<std::string_view> FieldCursor::ReadValue() {
  while (const std::optional<SerializedField> field = ConsumeField(remainder_)) {
    if (field->number == field_number_ && field->value) return field->value;
  }
  return std::nullopt;
}

}  // namespace lockstep::change_log
