#include "change_log/writer/write_assembler.h"

namespace lockstep::change_log {
namespace {

constexpr Duration kPartTimeout = std::chrono::minutes(1);
constexpr size_t kMaxIncompleteWriteCount = 1024;

}  // namespace

absl::StatusOr<std::optional<ChangeList>> WriteAssembler::AddPart(const v1::WriteRequest& request,
                                                                  ChangeList changes,
                                                                  TimePoint now) {
  DropExpiredWrites(now);
  const v1::WritePart& part = request.part();
  const auto known = writes_.find(part.write_id());
  const uint32_t part_count = known == writes_.end() ? 0 : known->second.part_count;
  if (part.index() < part_count && !part.is_last()) return std::nullopt;
  if (part.index() != part_count) {
    if (part.is_last()) writes_.erase(part.write_id());
    const bool may_be_applied = part.is_last() && request.producer_id().empty();
    return absl::AbortedError(fmt::format(
        "the leader has {} parts of the write, and got part {}; send all parts again{}", part_count,
        part.index(),
        may_be_applied ? ". If this part was sent before, the write may have been applied" : ""));
  }
  const uint64_t part_bytes = changes.GetSizeBytes();
  if (known != writes_.end() &&
      known->second.changes.GetSizeBytes() + part_bytes > kMaxWriteBytes) {
    writes_.erase(known);
    return absl::InvalidArgumentError("the write is larger than 1 GiB; split its input");
  }
  uint64_t total_bytes = part_bytes;
  for (const auto& [write_id, write] : writes_) total_bytes += write.changes.GetSizeBytes();
  if (total_bytes > 2 * kMaxWriteBytes ||
      (known == writes_.end() && writes_.size() >= kMaxIncompleteWriteCount)) {
    return absl::ResourceExhaustedError("the leader holds too many incomplete writes");
  }
  IncompleteWrite& write = writes_[part.write_id()];
  write.changes.AddChanges(std::move(changes));
  ++write.part_count;
  write.expiry_time = now + kPartTimeout;
  if (!part.is_last()) return std::nullopt;
  return std::move(writes_.extract(part.write_id()).mapped().changes);
}

void WriteAssembler::DropExpiredWrites(TimePoint now) {
  std::erase_if(writes_, [&](const auto& entry) { return entry.second.expiry_time < now; });
}

}  // namespace lockstep::change_log
