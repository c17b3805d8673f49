#include "change_log/storage/damaged_copy.h"

#include <map>
#include <string>
#include <utility>

#include "change_log/history.h"

namespace lockstep::change_log {
namespace {

class DamagedCopySource final : public LogSource {
 public:
  explicit DamagedCopySource(std::shared_ptr<LogSource> process) : process_(std::move(process)) {}

  absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                    const std::stop_token& stop_token) override {
    internal::ReadLogRequest copy_request = request;
    copy_request.set_reads_damaged_copy(true);
    return process_->ReadLog(copy_request, stop_token);
  }

 private:
  const std::shared_ptr<LogSource> process_;
};

// Returns an empty entry that follows `history`, and has the digest that `next` names.
Entry MakePlaceholder(const internal::LogHistory& history, const internal::LogEntry& next) {
  Entry entry{.bytes = next.previous_digest()};
  entry.header.mutable_point()->set_position(GetNextPosition(history));
  const uint64_t term = next.starts_term_time() ? history.end().term() : next.point().term();
  entry.header.mutable_point()->set_term(term);
  entry.header.set_starts_term_time(term != history.end().term());
  entry.header.set_previous_digest(history.end_digest());
  entry.header.set_time_ms(next.time_ms());
  return entry;
}

absl::StatusOr<Entry> ParsePlaceholder(const std::string& bytes) {
  Entry entry{.bytes = bytes.substr(0, kEntryDigestBytes)};
  if (entry.bytes.size() < kEntryDigestBytes ||
      !entry.header.ParseFromString(bytes.substr(kEntryDigestBytes))) {
    return absl::InternalError("one of placeholder_entries cannot be parsed");
  }
  return entry;
}

// Returns whether `remote_store` provably lacks the damaged entry that follows `history` on `disk`.
// The term of that entry is unknown.
bool LacksDamagedEntry(const LogStore& remote_store, const LogStore& disk,
                       const internal::LogHistory& history) {
  const absl::StatusOr<StoredHistory> remote = remote_store.LoadHistory();
  if (!remote.ok()) return false;
  if (remote->history.end().position() <= history.end().position()) return true;
  const uint64_t position = GetNextPosition(history);
  // A merge may have taken the entry from another process.
  if (remote->history.cluster_id() != history.cluster_id() ||
      IsReusedPosition(remote->history, position)) {
    return false;
  }
  if (!ContainsPoint(remote->history, history.end())) return true;
  const absl::StatusOr<EntryPointer> stored = remote_store.ReadEntry(position);
  const absl::StatusOr<std::string> bytes = disk.ReadObject(GetEntryKey(position));
  // A term has one entry per position. A crash may leave a file that is empty or has only zeros.
  if (!stored.ok() || !bytes.ok() || (*stored)->header.point().term() == history.end().term() ||
      bytes->size() < kEntryDigestBytes || bytes->find_first_not_of('\0') >= kEntryDigestBytes) {
    return false;
  }
  return !bytes->starts_with((*stored)->GetDigest()) &&
         !bytes->ends_with(std::string_view((*stored)->bytes).substr(kEntryDigestBytes));
}

}  // namespace

std::optional<internal::ReadLogResponse> DescribeDamagedCopy(const LogStore& disk,
                                                             const StoredHistory& log,
                                                             const LogStore& remote_store) {
  // Only the first entry has the cluster's id.
  if (!log.damaged_key.starts_with(kEntryPrefix) || log.history.end().position() == 0)
    return std::nullopt;
  internal::ReadLogResponse copy;
  copy.set_checkpoint_position(log.checkpoint_position);
  internal::LogHistory& history = *copy.mutable_history() = log.history;
  const auto add_placeholder = [&](const internal::LogEntry& next) {
    const Entry placeholder = MakePlaceholder(history, next);
    LOCKSTEP_CHECK(AdvanceHistory(placeholder, history).ok());
    copy.add_placeholder_entries(placeholder.bytes + placeholder.header.SerializeAsString());
  };
  for (const uint64_t position : disk.ListPositions(kEntryPrefix, history.end().position())
                                     .value_or(std::vector<uint64_t>())) {
    const absl::StatusOr<EntryPointer> entry = disk.ReadEntry(position);
    if (!entry.ok() || (*entry)->GetPosition() != position || position < GetNextPosition(history))
      continue;
    while (GetNextPosition(history) < position) add_placeholder((*entry)->header);
    // The rest is of another log.
    if (!AdvanceHistory(**entry, history).ok()) break;
  }
  if (!copy.placeholder_entries().empty()) return copy;
  // An intact entry that does not follow is of another log.
  if (!absl::IsDataLoss(disk.ReadEntry(GetNextPosition(history)).status())) return std::nullopt;
  if (!LacksDamagedEntry(remote_store, disk, history)) return std::nullopt;
  internal::LogEntry next;
  next.set_previous_digest(std::string(kEntryDigestBytes, '\0'));
  next.mutable_point()->set_term(history.end().term());
  add_placeholder(next);
  return copy;
}

absl::StatusOr<std::vector<DamagedCopy>> OpenDamagedCopies(
    const LogStore& store, std::span<const std::shared_ptr<LogSource>> sources) {
  internal::ReadLogRequest request;
  request.set_omits_entries(true);
  std::vector<internal::ReadLogResponse> responses;
  std::vector<ObjectSource> object_sources;
  for (const std::shared_ptr<LogSource>& process : sources) {
    const auto source = std::make_shared<DamagedCopySource>(process);
    LOCKSTEP_ASSIGN_OR_RETURN(internal::ReadLogResponse response, source->ReadLog(request, {}));
    if (response.placeholder_entries().empty()) continue;
    responses.push_back(std::move(response));
    object_sources.push_back(MakeObjectSource(source));
  }
  object_sources.push_back(store.MakeSource());
  for (const std::shared_ptr<LogSource>& process : sources)
    object_sources.push_back(MakeObjectSource(process));
  std::vector<DamagedCopy> copies;
  for (const internal::ReadLogResponse& response : responses) {
    const auto make_reader = [&](EntryCache cache) {
      return LogReader(store.GetScheduler(), object_sources, response.history(),
                       response.checkpoint_position(), std::move(cache));
    };
    std::map<uint64_t, EntryPointer> placeholders;
    std::vector<uint64_t> missing_positions;
    EntryPointer previous;
    for (const std::string& bytes : response.placeholder_entries()) {
      LOCKSTEP_ASSIGN_OR_RETURN(Entry placeholder, ParsePlaceholder(bytes));
      const uint64_t position = placeholder.GetPosition();
      const absl::StatusOr<EntryPointer> entry = make_reader(nullptr).ReadEntry(position);
      if (!IsLostEverywhere(entry.status())) LOCKSTEP_RETURN_IF_ERROR(entry.status());
      // Within a longer gap, a placeholder must link to the entries that other sources have.
      const bool follows_previous = previous && previous->GetPosition() + 1 == position;
      if (entry.ok() && follows_previous && placeholders.contains(position - 1)) {
        placeholders[position - 1] =
            std::make_shared<Entry>(previous->header, (*entry)->header.previous_digest());
      }
      if (follows_previous)
        placeholder.header.set_previous_digest(std::string(previous->GetDigest()));
      previous = entry.value_or(std::make_shared<Entry>(std::move(placeholder)));
      if (!entry.ok()) placeholders[missing_positions.emplace_back(position)] = previous;
    }
    const auto find_placeholder = [placeholders](uint64_t position) {
      return placeholders.contains(position) ? placeholders.at(position) : nullptr;
    };
    copies.push_back({make_reader(find_placeholder), std::move(missing_positions)});
  }
  return copies;
}

}  // namespace lockstep::change_log
