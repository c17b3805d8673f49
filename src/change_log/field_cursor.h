#pragma once

#include <optional>
#include <string>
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

  // Returns the next serialized value, or nothing at the end or at malformed bytes. The fields that
  // it skips are appended to `other_fields`, unless that is null.
  std::optional<std::string_view> ReadValue(std::string* other_fields = nullptr);
  // False while values remain, and after malformed bytes.
  bool IsAtEnd() const { return remainder_.empty(); }

 private:
  std::string_view remainder_;
  int field_number_ = 0;
};

}  // namespace lockstep::change_log
