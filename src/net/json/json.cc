#include "net/json/json.h"

#include <google/protobuf/util/json_util.h>

#include "net/parsed_size.h"

namespace lockstep {

std::string FormatJson(const google::protobuf::Message& message, JsonLayout layout) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = layout == JsonLayout::kIndented;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string text;
  LOCKSTEP_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return text;
}

absl::Status ParseJson(std::string_view text, google::protobuf::Message& message) {
  // Protobuf's parser takes time and memory for every level, however deep.
  LOCKSTEP_RETURN_IF_ERROR(EstimateParsedJsonBytes(text, SIZE_MAX).status());
  const auto status =
      google::protobuf::util::JsonStringToMessage({text.data(), text.size()}, &message);
  if (status.ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("invalid JSON for {}: {:.300}",
                                                message.GetDescriptor()->name(),
                                                status.message().ToString()));
}

}  // namespace lockstep
