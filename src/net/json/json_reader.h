// Reads the JSON of the routers' requests: protobuf's mapping, with the extensions that
// search_json.h and write_json.h describe.

#pragma once

#include <google/protobuf/message.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep {

// Fills a message from the events of a parse. Each method returns false after setting the error.
class JsonReader : public nlohmann::json::json_sax_t {
 public:
  // `message` is empty, and outlives the reader.
  static std::unique_ptr<JsonReader> Create(google::protobuf::Message& message);

  virtual const std::string& GetError() const = 0;
  // Fails with INVALID_ARGUMENT, and names `message_name`.
  absl::Status ReadText(std::string_view text, std::string_view message_name);
};

}  // namespace lockstep
