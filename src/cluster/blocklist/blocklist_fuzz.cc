// Any record and any blob give a valid list or an error, and that list survives a new encoding.

#include <fuzzer/FuzzedDataProvider.h>

#include "cluster/blocklist/blocklist.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  namespace cluster = lockstep::cluster;
  FuzzedDataProvider input(data, size_bytes);
  lockstep::internal::BlocklistRecord record;
  if (!record.ParseFromString(input.ConsumeRandomLengthString())) return 0;
  const absl::StatusOr<cluster::BlockedItems> base = cluster::ReadBlocklistBlobs(
      record, [&](const auto&) { return input.ConsumeRandomLengthString(); });
  if (!base.ok()) return 0;
  const cluster::BlockedItems items = cluster::ApplyBlocklistChanges(*base, record.delta());
  LOCKSTEP_CHECK(cluster::ParseBlockedIds(cluster::SerializeBlockedIds(items.ids)).ok());
  const cluster::EncodedBlocklist encoded = cluster::EncodeBlocklist(items, record, *base, 16);
  if (encoded.new_blobs.empty() && !items.ids.empty() && !items.string_ids.empty()) {
    LOCKSTEP_CHECK(cluster::ApplyBlocklistChanges(*base, encoded.record.delta()) == items);
  }
  return 0;
}
