#include "change_log/field_cursor.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace lockstep::change_log {

std::optional<std::string_view> FieldCursor::ReadValue(std::string* other_fields) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  while (!remainder_.empty()) {
    google::protobuf::io::CodedInputStream input(
        reinterpret_cast<const uint8_t*>(remainder_.data()), static_cast<int>(remainder_.size()));
    const uint32_t tag = input.ReadTag();
    const bool is_value =
        tag == WireFormat::MakeTag(field_number_, WireFormat::WIRETYPE_LENGTH_DELIMITED);
    int value_size = 0;
    if (is_value ? !input.ReadVarintSizeAsInt(&value_size) || !input.Skip(value_size)
                 : !WireFormat::SkipField(&input, tag)) {
      return std::nullopt;
    }
    const std::string_view field = remainder_.substr(0, input.CurrentPosition());
    remainder_.remove_prefix(field.size());
    if (is_value) return field.substr(field.size() - value_size);
    if (other_fields != nullptr) other_fields->append(field);
  }
  return std::nullopt;
}

}  // namespace lockstep::change_log
