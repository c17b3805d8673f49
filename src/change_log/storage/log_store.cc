#include "change_log/storage/log_store.h"

#include <algorithm>

#include "absl/strings/numbers.h"
#include "change_log/history.h"
#include "common/digest.h"

namespace lockstep::change_log {
namespace {

// Shorter than every entry, and long enough for a ranged read of its digest.
constexpr std::string_view kFence = "a leader's term started here...\n";
static_assert(kFence.size() == kEntryDigestBytes);

}  // namespace

std::optional<uint64_t> ParsePosition(std::string_view key, std::string_view prefix) {
  uint64_t position = 0;
  if (key.starts_with(prefix) &&
      absl::SimpleAtoi(std::string(key.substr(prefix.size())), &position)) {
    return position;
  }
  return std::nullopt;
}

absl::Status RemoveLogObject(store::Store& store, const std::string& key, bool starts_term) {
  return starts_term ? store.PutObject(key, kFence, store::PutMode::kReplace)
                     : store.DeleteObject(key);
}

absl::StatusOr<std::string> LogStore::ReadObject(const std::string& key,
                                                 uint64_t max_size_bytes) const {
  std::string bytes;
  uint64_t limit_bytes = std::min(max_size_bytes, kObjectRangeBytes);
  const auto append_chunk = [&](std::string_view chunk) {
    if (bytes.size() + chunk.size() > limit_bytes) return MakeObjectSizeError(key, limit_bytes);
    bytes.append(chunk);
    return absl::OkStatus();
  };
  absl::Status status = store_.ReadObject(prefix_ + key, {}, append_chunk);
  if (absl::IsOutOfRange(status) && limit_bytes < max_size_bytes) {
    // A string that grows by doubling would need up to three times the size.
    LOCKSTEP_ASSIGN_OR_RETURN(const store::ObjectInfo object, store_.GetObjectInfo(prefix_ + key));
    limit_bytes = max_size_bytes;
    bytes.reserve(std::min(object.size_bytes, limit_bytes));
    status = store_.ReadObject(prefix_ + key, {.offset = bytes.size()}, append_chunk);
  }
  LOCKSTEP_RETURN_IF_ERROR(status);
  if (bytes == kFence) return absl::NotFoundError(key + " has been collected");
  return bytes;
}

absl::StatusOr<std::pair<std::string, uint64_t>> LogStore::ReadObjectRange(
    const std::string& key, store::ByteRange range) const {
  if (range.offset == 0) {
    absl::StatusOr<std::string> whole = ReadVerifiedObject(key, range.size_bytes);
    if (!absl::IsOutOfRange(whole.status())) {
      LOCKSTEP_RETURN_IF_ERROR(whole.status());
      const uint64_t size_bytes = whole->size();
      return std::pair(*std::move(whole), size_bytes);
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const store::ObjectInfo object, store_.GetObjectInfo(prefix_ + key));
  std::string bytes;
  LOCKSTEP_RETURN_IF_ERROR(store_.ReadObject(prefix_ + key, range, [&](std::string_view chunk) {
    bytes.append(chunk);
    return absl::OkStatus();
  }));
  return std::pair(std::move(bytes), object.size_bytes);
}

absl::Status LogStore::PutObject(const std::string& key, std::string_view bytes,
                                 store::PutMode mode) const {
  return store_.PutObject(prefix_ + key, bytes, mode);
}

absl::Status LogStore::DeleteObject(const std::string& key) const {
  return store_.DeleteObject(prefix_ + key);
}

absl::StatusOr<std::vector<store::ObjectInfo>> LogStore::ListObjects(
    std::string_view prefix) const {
  LOCKSTEP_ASSIGN_OR_RETURN(auto objects, store_.ListObjects(prefix_ + std::string(prefix)));
  for (store::ObjectInfo& object : objects) object.key.erase(0, prefix_.size());
  return objects;
}

absl::StatusOr<std::vector<uint64_t>> LogStore::ListPositions(std::string_view prefix,
                                                              uint64_t position) const {
  const std::string full_prefix = prefix_ + std::string(prefix);
  const std::string start_key =
      prefix_ + (prefix == kEntryPrefix ? GetEntryKey(position) : GetCheckpointKey(position));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store_.ListObjectsAfter(full_prefix, start_key));
  std::vector<uint64_t> positions;
  for (const store::ObjectInfo& object : objects) {
    // A server that ignores the start key lists everything.
    const uint64_t listed_position = ParsePosition(object.key, full_prefix).value_or(0);
    if (listed_position > position) positions.push_back(listed_position);
  }
  return positions;
}

absl::StatusOr<std::string> LogStore::ReadVerifiedObject(const std::string& key,
                                                         uint64_t max_size_bytes) const {
  absl::StatusOr<std::string> bytes = ReadObject(key, max_size_bytes);
  if (key.starts_with(kEntryPrefix)) return bytes;
  if (bytes.ok()) {
    const bool is_intact = key.starts_with(kPartPrefix) ? key.ends_with(ComputeDigest(*bytes))
                                                        : HasCheckpointDigest(*bytes);
    const absl::MutexLock lock(&findings_->mutex);
    if (is_intact) {
      findings_->corrupt_keys.erase(key);
    } else {
      findings_->corrupt_keys.insert(key);
      bytes = absl::DataLossError("it does not match its digest");
    }
  }
  if (IsDamage(bytes.status())) findings_->has_new_damage = true;
  return bytes;
}

absl::Status LogStore::CheckPart(const PartReference& part, PartCheck check) const {
  const std::string key = part.GetKey();
  {
    // Another process may have repaired it.
    const absl::MutexLock lock(&findings_->mutex);
    if (findings_->corrupt_keys.contains(key)) check = PartCheck::kDigest;
  }
  if (check == PartCheck::kDigest) return ReadVerifiedObject(key, kMaxObjectBytes).status();
  LOCKSTEP_ASSIGN_OR_RETURN(const store::ObjectInfo object, store_.GetObjectInfo(prefix_ + key));
  if (object.size_bytes == part.blob.size_bytes()) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("it has {} bytes instead of {}", object.size_bytes, part.blob.size_bytes()));
}

absl::Status LogStore::DescribeDamage(const std::string& key, const absl::Status& status) const {
  return absl::DataLossError(
      fmt::format("{}{} in store {} is {}", prefix_, key, store_.GetUri(),
                  absl::IsNotFound(status) ? "missing" : fmt::format("corrupt: {}", status)));
}

absl::StatusOr<std::string> LogStore::ReadEntryDigest(uint64_t position) const {
  std::string digest;
  LOCKSTEP_RETURN_IF_ERROR(store_.ReadObject(prefix_ + GetEntryKey(position),
                                             {0, kEntryDigestBytes}, [&](std::string_view chunk) {
                                               digest.append(chunk);
                                               return absl::OkStatus();
                                             }));
  return digest;
}

absl::StatusOr<bool> LogStore::HoldsEnd(const internal::LogHistory& history) const {
  const uint64_t position = history.end().position();
  if (position == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoints, ListPositions(kCheckpointPrefix));
    return checkpoints.empty();
  }
  const absl::StatusOr<std::string> digest = ReadEntryDigest(position);
  if (digest.ok()) return *digest == history.end_digest();
  if (!absl::IsNotFound(digest.status())) return digest.status();
  // A copied checkpoint may lack its last entry. gc deletes a checkpoint before the later entries.
  const absl::StatusOr<std::string> bytes = ReadObject(GetCheckpointKey(position));
  if (absl::IsNotFound(bytes.status())) return false;
  LOCKSTEP_RETURN_IF_ERROR(bytes.status());
  const absl::StatusOr<internal::LogCheckpoint> checkpoint = DecodeCheckpoint(*bytes);
  return checkpoint.ok() && checkpoint->state().history().end_digest() == history.end_digest();
}

absl::Status LogStore::PutEntry(const Entry& entry) const {
  const std::string key = GetEntryKey(entry.GetPosition());
  if (const absl::Status status = PutObject(key, entry.bytes, store::PutMode::kIfAbsent);
      absl::IsAlreadyExists(status)) {
    // An earlier attempt may have succeeded without a response.
    const absl::StatusOr<std::string> digest = ReadEntryDigest(entry.GetPosition());
    if (!digest.ok()) return absl::UnavailableError(digest.status().message());
    if (*digest != entry.GetDigest()) {
      return absl::AbortedError(
          fmt::format("another leader has appended log entry {}", entry.GetPosition()));
    }
  } else if (!status.ok()) {
    return absl::UnavailableError(status.message());
  }
  return absl::OkStatus();
}

absl::Status LogStore::AppendEntry(const Entry& entry, const internal::LogHistory& history) const {
  LOCKSTEP_RETURN_IF_ERROR(PutEntry(entry));
  // The write also succeeds on a key that gc has freed, and in a store that was restored.
  LOCKSTEP_RETURN_IF_ERROR(CheckEnd(history));
  return CheckNoLaterCheckpoint(entry.GetPosition());
}

absl::Status LogStore::CheckNoLaterCheckpoint(uint64_t position) const {
  const auto later_checkpoints = ListPositions(kCheckpointPrefix, position);
  if (!later_checkpoints.ok()) return absl::UnavailableError(later_checkpoints.status().message());
  if (later_checkpoints->empty()) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("another leader has appended after log entry {}", position));
}

absl::Status LogStore::AppendEntryInTerm(const Entry& entry, const internal::LogHistory& history,
                                         const internal::LogHistory* earlier) const {
  absl::Status status;
  absl::Status end_status;
  absl::Status earlier_status;
  {
    const auto start_check = [this](const internal::LogHistory* checked, absl::Status& result) {
      if (checked == nullptr) return std::unique_ptr<Task>();
      return scheduler_.StartTask("log-check", [this, checked, &result](const std::stop_token&) {
        result = CheckEnd(*checked);
      });
    };
    const std::unique_ptr<Task> end_task = start_check(&history, end_status);
    const std::unique_ptr<Task> earlier_task = start_check(earlier, earlier_status);
    status = PutEntry(entry);
  }
  status.Update(end_status);
  status.Update(earlier_status);
  return status;
}

absl::Status LogStore::CheckEnd(const internal::LogHistory& history) const {
  const absl::StatusOr<bool> holds_end = HoldsEnd(history);
  if (!holds_end.ok()) return absl::UnavailableError(holds_end.status().message());
  if (*holds_end) return absl::OkStatus();
  const uint64_t position = history.end().position();
  LOCKSTEP_RETURN_IF_ERROR(CheckNoLaterCheckpoint(position));
  return absl::DataLossError(fmt::format("store {} has lost log entry {}; run `lockstep restore`",
                                         store_.GetUri(), position));
}

absl::StatusOr<std::vector<ReplacedObject>> LogStore::ListReplacedObjects(
    const internal::LogCheckpoint& checkpoint) const {
  const uint64_t position = checkpoint.state().history().end().position();
  std::set<std::string> used_keys;
  for (const PartReference& part : ListParts(checkpoint)) used_keys.insert(part.GetKey());
  std::set<std::string> term_keys;
  for (const internal::LogPoint& start : checkpoint.state().history().term_starts()) {
    if (start.position() > 1) term_keys.insert(GetEntryKey(start.position()));
  }
  std::vector<ReplacedObject> replaced;
  // A later checkpoint has only parts of this one, and parts with later positions.
  for (const auto& [prefix, end_key] :
       {std::pair(kCheckpointPrefix, GetCheckpointKey(position)),
        std::pair(kEntryPrefix, GetEntryKey(position)),
        std::pair(kPartPrefix, PartReference{position + 1}.GetKey())}) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto objects, ListObjects(prefix));
    for (store::ObjectInfo& object : objects) {
      const bool starts_term = term_keys.contains(object.key);
      const bool is_fence = starts_term && object.size_bytes == kFence.size();
      if (object.key < end_key && !used_keys.contains(object.key) && !is_fence) {
        replaced.push_back({std::move(object), starts_term});
      }
    }
  }
  return replaced;
}

}  // namespace lockstep::change_log
