// The estimate must bound the memory of every message that protobuf accepts.

#include "lockstep/v1/search.pb.h"
#include "net/parsed_size.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  lockstep::EstimateParsedJsonBytes(bytes, SIZE_MAX).IgnoreError();
  lockstep::v1::BatchSearchRequest batch;
  const auto estimate = lockstep::EstimateParsedBytes(*batch.GetDescriptor(), bytes, SIZE_MAX);
  if (estimate.ok() && batch.ParseFromArray(data, static_cast<int>(size))) {
    LOCKSTEP_CHECK(batch.SpaceUsedLong() <= 1024 + 4 * *estimate);
  }
  return 0;
}
