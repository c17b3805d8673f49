// What an HTTP/2 client sends, for stream ids and header fields below 128.

#pragma once

#include <fmt/format.h>

#include <map>
#include <string>

namespace lockstep {

inline std::string MakeHttp2Frame(int type, int flags, int stream_id, const std::string& payload) {
  std::string frame;
  for (const size_t byte : std::initializer_list<size_t>{
           0, payload.size() >> 8, payload.size(), static_cast<size_t>(type),
           static_cast<size_t>(flags), 0, 0, 0, static_cast<size_t>(stream_id)}) {
    frame += static_cast<char>(byte);
  }
  return frame + payload;
}

inline std::string MakeHttp2Preface() {
  return "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + MakeHttp2Frame(4, 0, 0, "");
}

// Adds the headers of a gRPC call that `headers` lacks, except for :path.
inline std::string MakeCallHeaders(int stream_id, std::map<std::string, std::string> headers) {
  headers.insert({{":method", "POST"},
                  {":scheme", "http"},
                  {":authority", "router"},
                  {"content-type", "application/grpc"}});
  std::string block;
  for (const auto& [name, value] : headers) {
    block += fmt::format("{}{:c}{}{:c}{}", '\0', name.size(), name, value.size(), value);
  }
  return MakeHttp2Frame(1, 4, stream_id, block);
}

}  // namespace lockstep
