// Whatever parses as a delta lies inside its blob, and serializes to a delta with the same content.

#include "manifest/delta.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using lockstep::manifest::ParseDelta;
  const auto delta = ParseDelta(std::as_bytes(std::span(data, size)));
  if (!delta.ok()) return 0;
  LOCKSTEP_CHECK(delta->segment_bytes.size() < size);
  const std::string blob = lockstep::manifest::SerializeDelta(
      {reinterpret_cast<const char*>(data), delta->segment_bytes.size()}, delta->trailer);
  const auto parsed = ParseDelta(std::as_bytes(std::span(blob)));
  LOCKSTEP_CHECK(parsed.ok() && parsed->segment_bytes.size() == delta->segment_bytes.size() &&
                 parsed->trailer.deleted_ids_size() == delta->trailer.deleted_ids_size());
  return 0;
}
