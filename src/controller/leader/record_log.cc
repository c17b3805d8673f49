#include "controller/leader/record_log.h"

#include "common/digest.h"

namespace lockstep::controller {
namespace {

constexpr size_t kKeptRecordCount = 4;
constexpr size_t kDigestLength = 64;
constexpr uint64_t kMaxRecordBytes = 64 << 20;

}  // namespace

absl::Status RecordLog::ReadLatest(google::protobuf::MessageLite& record) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store_.ListObjects(prefix_));
  if (objects.empty()) return absl::OkStatus();
  const std::string& key = objects.back().key;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                            store::ReadWholeObject(store_, key, kMaxRecordBytes));
  const std::string payload = bytes.substr(std::min(kDigestLength, bytes.size()));
  if (!bytes.starts_with(ComputeDigest(payload)) || !record.ParseFromString(payload)) {
    return absl::DataLossError(fmt::format("{} in store {} is corrupt", key, store_.GetUri()));
  }
  return absl::OkStatus();
}

absl::Status RecordLog::AppendRecord(uint64_t sequence,
                                     const google::protobuf::MessageLite& record) const {
  const std::string payload = record.SerializeAsString();
  LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(fmt::format("{}{:020}", prefix_, sequence),
                                            ComputeDigest(payload) + payload,
                                            store::PutMode::kIfAbsent));
  // The next append deletes whatever this one cannot.
  const auto objects = store_.ListObjects(prefix_);
  for (size_t index = 0; objects.ok() && index + kKeptRecordCount < objects->size(); ++index) {
    store_.DeleteObject((*objects)[index].key).IgnoreError();
  }
  return absl::OkStatus();
}

}  // namespace lockstep::controller
