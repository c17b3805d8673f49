#include "cluster/blocklist/record_log.h"

#include <ranges>

#include "absl/strings/numbers.h"
#include "common/digest.h"

namespace lockstep::cluster {
namespace {

constexpr size_t kKeptRecordCount = 4;
constexpr size_t kDigestLength = 64;
constexpr uint64_t kMaxRecordBytes = 64 << 20;
// Stored records may start with it.
constexpr std::string_view kSecondFormatMarker = "v2\n";

}  // namespace

RecordLog RecordLog::OpenLog(store::Store& store, const std::string& cluster_id,
                             const std::string& name) {
  return {store, fmt::format("{}{}/{}/", store::kControlPrefix, cluster_id, name)};
}

RecordLog RecordLog::OpenTableLog(store::Store& store, const std::string& cluster_id) {
  return OpenLog(store, cluster_id, "tables");
}

RecordLog RecordLog::OpenBlocklistLog(store::Store& store, const std::string& cluster_id) {
  return OpenLog(store, cluster_id, "blocklist");
}

absl::StatusOr<uint64_t> RecordLog::FindLatestSequence() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store_.ListObjects(prefix_));
  for (const store::ObjectInfo& object : objects | std::views::reverse) {
    uint64_t sequence = 0;
    if (absl::SimpleAtoi(object.key.substr(prefix_.size()), &sequence)) return sequence;
  }
  return 0;
}

absl::Status RecordLog::ReadRecord(uint64_t sequence, google::protobuf::MessageLite& record) const {
  const std::string key = GetKey(sequence);
  LOCKSTEP_ASSIGN_OR_RETURN(std::string bytes,
                            store::ReadWholeObject(store_, key, kMaxRecordBytes));
  if (bytes.starts_with(kSecondFormatMarker)) bytes.erase(0, kSecondFormatMarker.size());
  const std::string payload = bytes.substr(std::min(kDigestLength, bytes.size()));
  if (!bytes.starts_with(ComputeDigest(payload)) || !record.ParseFromString(payload)) {
    return absl::DataLossError(fmt::format("{} in store {} is corrupt", key, store_.GetUri()));
  }
  return absl::OkStatus();
}

absl::Status RecordLog::ReadLatest(google::protobuf::MessageLite& record) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t sequence, FindLatestSequence());
  return sequence == 0 ? absl::OkStatus() : ReadRecord(sequence, record);
}

absl::Status RecordLog::AppendRecord(uint64_t sequence,
                                     const google::protobuf::MessageLite& record) const {
  const std::string payload = record.SerializeAsString();
  LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(GetKey(sequence), ComputeDigest(payload) + payload,
                                            store::PutMode::kIfAbsent));
  // The next append deletes whatever this one cannot.
  const auto objects = store_.ListObjects(prefix_);
  for (size_t index = 0; objects.ok() && index + kKeptRecordCount < objects->size(); ++index) {
    store_.DeleteObject((*objects)[index].key).IgnoreError();
  }
  return absl::OkStatus();
}

std::string RecordLog::GetKey(uint64_t sequence) const {
  return fmt::format("{}{:020}", prefix_, sequence);
}

}  // namespace lockstep::cluster
