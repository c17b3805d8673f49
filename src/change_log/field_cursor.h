#pragma once

#include <optional>
#include <string_view>

namespace lockstep::change_log {

// Iterates over the values of one repeated message field in a serialized message, without parsing
// or copying them. No I/O.
class FieldCursor {
 public:
  FieldCursor() = default;
  // `message` must outlive the cursor.
  FieldCursor(std::string_view message, int field_number)
      : remainder_(message), field_number_(field_number) {}

  // Returns the next serialized value, or nothing at the end or at malformed bytes.
  std::optional<std::string_view> ReadValue();
  // False while values remain, and after malformed bytes.
  bool IsAtEnd() const { return remainder_.empty(); }

 private:
  std::string_view remainder_;
  int field_number_ = 0;
};

// One field of a serialized message.
struct SerializedField {
  int number = 0;
  // With its tag and its length.
  std::string_view bytes;
  // Set if the field is length-delimited.
  std::optional<std::string_view> value;
};

// Removes the first field from `message`. Returns nothing at the end or at malformed bytes.
std::optional<SerializedField> ConsumeField(std::string_view& message);

}  // namespace lockstep::change_log
