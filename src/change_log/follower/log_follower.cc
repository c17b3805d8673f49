#include "change_log/follower/log_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "absl/cleanup/cleanup.h"
#include "change_log/follower/followed_log.h"
#include "change_log/follower/log_mirror.h"
#include "change_log/follower/log_tree.h"
#include "change_log/history.h"
#include "change_log/storage/stored_checkpoints.h"
#include "common/backoff.h"
#include "common/metrics.h"

namespace lockstep::change_log {
namespace {

using namespace std::chrono_literals;

// An idle leader confirms the end of the log this often.
constexpr Duration kPollInterval = 200ms;
// A source whose confirmation is older is replaced.
constexpr Duration kMaxConfirmationAge = 600ms;
// A follower without its parent tries that again after this long.
constexpr Duration kParentRetryInterval = 5s;
// The store is read after one to two times this without a confirmation.
constexpr Duration kStorePollInterval = 1s;
// A checkpoint replaces entries on disk once it is this old, so that a replay stays exact at the
// positions that routers have pinned.
constexpr Duration kCheckpointDelay = 6s;
// After this long, a source that has not delivered its entries no longer excludes the others.
constexpr Duration kDownloadTimeout = 5s;
constexpr size_t kMaxConnectionCount = 2 * kTreeFanOut;

void ReportFailedCopy(const absl::Status& status) {
  spdlog::warn("cannot update the copy of the change log: {}", status);
  GetCounter("lockstep_log_failed_copies_total", "Failed updates of the log's copy on disk.")
      .Increment();
}

class TreeLogFollower final : public LogFollower {
 public:
  TreeLogFollower(LogFollowerOptions options, LogSubscriber& subscriber)
      : options_(std::move(options)),
        scheduler_(options_.scheduler),
        store_(scheduler_, options_.store, options_.cluster_name),
        mirror_(scheduler_, options_.local_store, options_.cluster_name),
        tail_(scheduler_, mirror_.GetStore()),
        log_(scheduler_, tail_, subscriber, [this] { return mirror_.GetSizeBytes(); }) {
    tasks_.push_back(
        scheduler_.StartTask("log-mirror", std::bind_front(&TreeLogFollower::RunMirror, this)));
    tasks_.push_back(
        scheduler_.StartTask("log-trim", std::bind_front(&TreeLogFollower::CopyCheckpoints, this)));
    tasks_.push_back(
        scheduler_.StartTask("log-store", std::bind_front(&TreeLogFollower::FollowStore, this)));
    tasks_.push_back(
        scheduler_.StartTask("log-follow", std::bind_front(&TreeLogFollower::FollowPeers, this)));
  }

  void FollowTable(std::shared_ptr<const internal::RoutingTable> table) override {
    log_.SetTable(table->epoch(), table->log_point());
    const absl::MutexLock lock(&mutex_);
    table_ = std::move(table);
    changed_->NotifyAll();
  }

  void RequirePosition(uint64_t position) override { log_.RequirePosition(position); }

  void StopFollowing() override {
    stop_source_.request_stop();
    while (!tasks_.empty()) tasks_.pop_back();
  }

  FollowerStatusPointer GetStatus() const override { return log_.GetStatus(); }

  absl::StatusOr<ReplayResult> ReplayChanges(uint64_t position,
                                             const ChangeVisitor& visitor) override {
    bool has_visited = false;
    absl::Status visitor_status;
    const auto visit = [&](auto&&... arguments) {
      has_visited = true;
      return visitor_status = visitor(arguments...);
    };
    const LogReader reader = tail_.MakeReader(position, ListRemoteSources());
    absl::StatusOr<ReplayResult> result = reader.ReplayChanges(position, visit);
    if (!absl::IsUnavailable(result.status()) || !visitor_status.ok()) return result;
    const uint64_t checkpoint_position = ChooseOtherCheckpoint(reader);
    tail_.SetRemoteCheckpointPosition(checkpoint_position);
    if (has_visited || checkpoint_position == reader.GetCheckpointPosition()) return result;
    return reader.ReplaceCheckpoint(checkpoint_position).ReplayChanges(position, visitor);
  }

  absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                    const std::stop_token& stop_token) override {
    // An empty history would tell a leader that this process holds nothing.
    if (!WaitUntilStarted(stop_token, /*needs_table=*/false,
                          scheduler_.GetTime() + kPollInterval)) {
      return absl::UnavailableError("the process is reading its copy of the log");
    }
    if (request.reads_damaged_copy()) return ReadDamagedCopy(request);
    LOCKSTEP_ASSIGN_OR_RETURN(auto response, tail_.ReadLog(request, stop_token));
    if (const FollowerStatusPointer status = GetStatus(); status->damaged_end)
      *response.mutable_damaged_end() = *status->damaged_end;
    return response;
  }

 private:
  absl::StatusOr<internal::ReadLogResponse> ReadDamagedCopy(
      const internal::ReadLogRequest& request) const {
    // The entries in memory may be those of another log.
    if (!request.object_key().empty())
      return LogTail(scheduler_, mirror_.GetStore()).ReadLog(request, {});
    const auto copy = mirror_.GetDamagedCopy();
    return copy == nullptr ? internal::ReadLogResponse() : *copy;
  }

  bool WaitUntilStarted(const std::stop_token& stop_token, bool needs_table = true,
                        TimePoint deadline = TimePoint::max()) {
    const absl::MutexLock lock(&mutex_);
    return changed_->WaitUntil(mutex_, deadline, stop_token,
                               [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
                                 return is_loaded_ && (table_ != nullptr || !needs_table);
                               });
  }

  SourceAddresses GetSources() {
    const absl::MutexLock lock(&mutex_);
    if (table_ == nullptr) return {};
    return ChooseSources(*table_, options_.node_name, router_seed_, scheduler_.DrawRandomBits());
  }

  std::shared_ptr<LogSource> Connect(const std::string& address) {
    const absl::MutexLock lock(&mutex_);
    if (connections_.size() >= kMaxConnectionCount && !connections_.contains(address)) {
      connections_.clear();
    }
    std::shared_ptr<LogSource>& connection = connections_[address];
    if (connection == nullptr) connection = options_.connect(address);
    return connection;
  }

  // The store, and then nodes.
  std::vector<ObjectSource> ListRemoteSources() {
    const auto read_store = [this](const std::string& key, uint64_t max_size_bytes) {
      absl::StatusOr<std::string> bytes = store_.MakeSource()(key, max_size_bytes);
      const std::string leader = absl::IsDataLoss(bytes.status()) ? GetSources().leader : "";
      if (leader.empty()) return bytes;
      // The leader repairs the store once it has read the corrupt object itself.
      return MakeObjectSource(Connect(leader), stop_source_.get_token())(key, max_size_bytes);
    };
    const auto list_nodes = [this] {
      std::vector<std::shared_ptr<LogSource>> nodes;
      for (const std::string& address : GetSources().nodes) nodes.push_back(Connect(address));
      return nodes;
    };
    return {read_store, MakeAnyObjectSource(list_nodes, stop_source_.get_token())};
  }

  // Returns the checkpoint to try after `reader` has failed: the first other one among the store's
  // choice, the announced one, and those of the nodes, which copy a new one only after a delay.
  uint64_t ChooseOtherCheckpoint(const LogReader& reader) {
    const internal::LogHistory& history = reader.GetHistory();
    const uint64_t failed_position = reader.GetCheckpointPosition();
    const auto choice = ChooseCheckpoint(store_, {.history = &history});
    if (choice.ok() && choice->GetPosition() != failed_position) return choice->GetPosition();
    if (history.checkpoint_position() != failed_position) return history.checkpoint_position();
    internal::ReadLogRequest request;
    request.set_omits_entries(true);
    for (const std::string& address : GetSources().nodes) {
      const auto response = Connect(address)->ReadLog(request, stop_source_.get_token());
      if (response.ok() && response->checkpoint_position() != failed_position &&
          response->history().end().position() > 0 &&
          ContainsPoint(history, GetPoint(response->history(), response->checkpoint_position()))) {
        return response->checkpoint_position();
      }
    }
    return failed_position;
  }

  // Calls `read`, and after an error that another checkpoint may avoid, calls it again with that.
  absl::Status ReadWithFallback(const LogReader& reader,
                                absl::FunctionRef<absl::Status(const LogReader&)> read) {
    absl::Status status = read(reader);
    if (!absl::IsUnavailable(status) || stop_source_.stop_requested()) return status;
    const uint64_t position = ChooseOtherCheckpoint(reader);
    if (position == reader.GetCheckpointPosition()) return status;
    return read(reader.ReplaceCheckpoint(position));
  }

  void RunMirror(const std::stop_token& stop_token) {
    absl::Status status = log_.ResetLog(mirror_.LoadCopy(store_), {});
    // The second load knows which part is corrupt.
    if (!status.ok()) status = log_.ResetLog(mirror_.LoadCopy(store_), {});
    if (!status.ok()) {
      spdlog::warn("discarding the copy of the change log: {}", status);
      mirror_.DiscardCopy();
      LOCKSTEP_CHECK(log_.ResetLog({scheduler_, {}, {}, 0}, {}).ok());
    } else {
      tail_.SetBackedRange(mirror_.GetCheckpointPosition(), mirror_.GetEnd().position());
      if (const auto copy = mirror_.GetDamagedCopy()) log_.SetDamagedEnd(copy->history().end());
    }
    {
      const absl::MutexLock lock(&mutex_);
      is_loaded_ = true;
      changed_->NotifyAll();
    }
    for (Backoff backoff(100ms, 5s); !stop_token.stop_requested();) {
      const LogReader reader = tail_.MakeRemoteReader(ListRemoteSources());
      status = ReadWithFallback(
          reader, [&](const LogReader& source) { return mirror_.SaveEntries(source, stop_token); });
      if (ContainsPoint(tail_.GetHistory(), reader.GetHistory().end())) {
        tail_.SetBackedRange(mirror_.GetCheckpointPosition(), mirror_.GetEnd().position());
      }
      if (status.ok()) {
        backoff.Reset();
        tail_.WaitForChange(reader.GetHistory().end(), scheduler_.GetTime() + 1s, stop_token);
      } else if (!stop_token.stop_requested()) {
        ReportFailedCopy(status);
        if (absl::IsResourceExhausted(status) && IsCopyObsolete(reader.GetHistory())) {
          mirror_.DiscardCopy();
        }
        scheduler_.SleepFor(backoff.TakeDelay(), stop_token);
      }
    }
    // Saves what is in memory.
    mirror_.SaveEntries(tail_.MakeRemoteReader({}), {}).IgnoreError();
  }

  // Returns whether an intact checkpoint in the store replaces all that the disk has.
  bool IsCopyObsolete(const internal::LogHistory& history) const {
    const uint64_t position = mirror_.GetEnd().position();
    if (position == 0 || position >= history.checkpoint_position()) return false;
    const auto choice =
        ChooseCheckpoint(store_, {.check = PartCheck::kDigest, .history = &history});
    return choice.ok() && choice->GetPosition() > position;
  }

  void CopyCheckpoints(const std::stop_token& stop_token) {
    for (uint64_t position = 0; scheduler_.SleepFor(kCheckpointDelay, stop_token);) {
      const LogReader reader = tail_.MakeRemoteReader(ListRemoteSources());
      const absl::Status status = mirror_.ReplaceEntries(reader.ReplaceCheckpoint(position));
      if (!status.ok() && !stop_token.stop_requested()) ReportFailedCopy(status);
      position = reader.GetCheckpointPosition();
    }
  }

  void FollowPeers(const std::stop_token& stop_token) {
    if (!WaitUntilStarted(stop_token)) return;
    while (!stop_token.stop_requested()) {
      const SourceAddresses sources = GetSources();
      std::vector<std::string> addresses = {sources.parent};
      if (sources.leader != sources.parent) addresses.push_back(sources.leader);
      if (!sources.nodes.empty()) addresses.push_back(sources.nodes.front());
      const TimePoint start_time = scheduler_.GetTime();
      for (const std::string& address : addresses) {
        const TimePoint retry_time = scheduler_.GetTime() + kParentRetryInterval;
        while (!address.empty() && PollPeer(address, kPollInterval, stop_token)) {
          const SourceAddresses current = GetSources();
          if (current.parent != sources.parent || current.leader != sources.leader ||
              (address != sources.parent && scheduler_.GetTime() >= retry_time)) {
            break;
          }
        }
        if (HasRecentConfirmation(kMaxConfirmationAge) && address != sources.parent) break;
      }
      scheduler_.SleepFor(start_time + kPollInterval / 2 - scheduler_.GetTime(), stop_token);
    }
  }

  bool HasReachedEnd() const { return !GetStatus()->confirmations.empty(); }

  bool HasRecentConfirmation(Duration max_age) const {
    const FollowerStatusPointer status = GetStatus();
    return !status->is_diverged && !status->confirmations.empty() &&
           scheduler_.GetTime() < status->confirmations.back().time + max_age;
  }

  // Waits for the tasks that read missing entries from other sources, because each would hold a
  // copy of a large one. The caller counts among them until it destroys the result.
  [[nodiscard]] auto BeginDownload(const std::stop_token& stop_token) {
    const absl::MutexLock lock(&mutex_);
    changed_->WaitUntil(mutex_, download_start_time_ + kDownloadTimeout, stop_token,
                        [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return download_count_ == 0; });
    if (download_count_++ == 0) download_start_time_ = scheduler_.GetTime();
    return absl::Cleanup([this] {
      const absl::MutexLock end_lock(&mutex_);
      --download_count_;
      changed_->NotifyAll();
    });
  }

  // Returns whether the source is worth another call: it gave entries or a recent confirmation.
  bool PollPeer(const std::string& address, Duration wait, const std::stop_token& stop_token) {
    const std::shared_ptr<LogSource> source = Connect(address);
    internal::ReadLogRequest request;
    *request.mutable_after() = tail_.GetHistory().end();
    request.set_wait_ms(HasReachedEnd() ? wait / 1ms : 0);
    const TimePoint send_time = scheduler_.GetTime();
    absl::StatusOr<internal::ReadLogResponse> response = source->ReadLog(request, stop_token);
    if (!response.ok() || stop_token.stop_requested()) return false;
    std::vector<EntryPointer> entries;
    for (std::string& bytes : *response->mutable_entries()) {
      absl::StatusOr<EntryPointer> entry = DecodeEntry(std::move(bytes));
      if (!entry.ok()) return false;
      entries.push_back(*std::move(entry));
    }
    if (!log_.AppendEntries(entries).ok()) return false;
    if (response->has_history()) {
      const auto end_download = BeginDownload(stop_token);
      const LogReader reader(scheduler_,
                             {MakeObjectSource(source, stop_token), store_.MakeSource()},
                             response->history(), response->checkpoint_position());
      if (!JoinLog(reader, response->is_leader()).ok()) return false;
    }
    if (!response->has_confirmed_position()) return !entries.empty();
    const TimePoint time = send_time + response->confirmation_offset_microseconds() * 1us;
    log_.ConfirmEnd({response->confirmed_position(), time, response->is_append_delayed()},
                    response->is_leader());
    return !GetStatus()->is_diverged &&
           (!entries.empty() || scheduler_.GetTime() < time + kMaxConfirmationAge);
  }

  // On success the follower has at least the reader's log.
  absl::Status JoinLog(const LogReader& reader, bool is_authority) {
    const internal::LogHistory own = tail_.GetHistory();
    const internal::LogHistory& other = reader.GetHistory();
    if (ContainsPoint(own, other.end())) return absl::OkStatus();
    if (IsMergedPoint(own, other.end()))
      return absl::AbortedError("the source is on a merged fork");
    if (HoldsLostEntries(other, own.end())) {
      if (is_authority) log_.MarkDiverged();
      return absl::DataLossError("the source has another log");
    }
    if (!ContainsPoint(other, own.end()) || own.end().position() < reader.GetCheckpointPosition()) {
      return ReadWithFallback(
          reader, [&](const LogReader& source) { return log_.ResetLog(source, own.end()); });
    }
    return reader.ReadEntries(own.end().position(), [&](const EntryPointer& entry) {
      return log_.AppendEntries({&entry, 1});
    });
  }

  void FollowStore(const std::stop_token& stop_token) {
    if (!WaitUntilStarted(stop_token)) return;
    // The first follower to read the store confirms the end for the others.
    const Duration interval =
        kStorePollInterval + kStorePollInterval * (scheduler_.DrawRandomBits() % 1024) / 1024;
    if (!GetSources().parent.empty()) scheduler_.SleepFor(kPollInterval, stop_token);
    absl::Status last_status;
    while (!stop_token.stop_requested()) {
      if (!HasRecentConfirmation(interval)) {
        const absl::Status status = PollStore(stop_token);
        if (!status.ok() && status.code() != last_status.code()) {
          spdlog::info("cannot read the change log from the store: {}", status);
        }
        last_status = status;
        if (!status.ok() && HasReachedEnd()) scheduler_.SleepFor(interval, stop_token);
      }
      scheduler_.SleepFor(kPollInterval, stop_token);
    }
  }

  absl::Status PollStore(const std::stop_token& stop_token) {
    const internal::LogHistory own = tail_.GetHistory();
    const TimePoint start_time = scheduler_.GetTime();
    absl::Status next =
        store_.ReadObject(GetEntryKey(GetNextPosition(own)), kEntryDigestBytes).status();
    bool has_later_entry = next.ok() || absl::IsOutOfRange(next);
    if (!has_later_entry && !absl::IsNotFound(next)) return next;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool holds_end, store_.HoldsEnd(own));
    uint64_t end_position = own.end().position();
    if (!has_later_entry) {
      // gc may have freed the next key before that of the end.
      LOCKSTEP_ASSIGN_OR_RETURN(const auto positions,
                                store_.ListPositions(kCheckpointPrefix, end_position));
      has_later_entry = !positions.empty();
    }
    if (!has_later_entry && !HasReachedEnd()) {
      // The entries beyond a gap may hold takedowns.
      LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t last_position, store_.FindLastEntryPosition(own));
      has_later_entry = last_position > 0;
    }
    if (has_later_entry || !holds_end) {
      const auto end_download = BeginDownload(stop_token);
      // A peer has delivered the entries meanwhile, and has confirmed the end, or is about to.
      if (tail_.GetHistory().end().position() != end_position) return absl::OkStatus();
      LOCKSTEP_ASSIGN_OR_RETURN(end_position, JoinStore(own, holds_end));
    }
    // The store and this disk may both be from a backup.
    if (!HasReachedEnd()) SurveyNodes(stop_token);
    if (!stop_token.stop_requested()) {
      log_.ConfirmEnd({std::max(end_position, tail_.GetHistory().end().position()), start_time},
                      /*is_authority=*/true);
    }
    return absl::OkStatus();
  }

  // Follows the store from `history` on, and returns the end of its log.
  absl::StatusOr<uint64_t> JoinStore(internal::LogHistory history, bool holds_end) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto later_checkpoints,
                              store_.ListPositions(kCheckpointPrefix, history.end().position()));
    if (holds_end && later_checkpoints.empty() && history.end().position() > 0) {
      // Only the first end needs the search for a gap, which would slow every later poll.
      LOCKSTEP_RETURN_IF_ERROR(store_.ReadLaterEntries(
          history, [&](const EntryPointer& entry) { return log_.AppendEntries({&entry, 1}); },
          /*max_gap_length=*/HasReachedEnd() ? 1 : kDefaultMaxGapLength));
      return history.end().position();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const StoredHistory log, store_.LoadHistory());
    LOCKSTEP_RETURN_IF_ERROR(JoinLog(store_.MakeReader(log), /*is_authority=*/true));
    LOCKSTEP_RETURN_IF_ERROR(log.damage);
    return log.history.end().position();
  }

  // Takes the entries with which other nodes continue this log.
  void SurveyNodes(const std::stop_token& stop_token) {
    std::vector<std::unique_ptr<Task>> tasks;
    for (const std::string& address : GetSources().nodes) {
      tasks.push_back(scheduler_.StartTask("log-survey", [&, address](const std::stop_token&) {
        while (PollPeer(address, {}, stop_token) && !HasReachedEnd()) {
        }
      }));
    }
  }

  const LogFollowerOptions options_;
  TaskScheduler& scheduler_;
  const LogStore store_;
  const uint64_t router_seed_ = scheduler_.DrawRandomBits();
  std::stop_source stop_source_;
  LogMirror mirror_;
  LogTail tail_;
  FollowedLog log_;

  mutable absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> changed_ = scheduler_.CreateCondition();
  std::shared_ptr<const internal::RoutingTable> table_ ABSL_GUARDED_BY(mutex_);
  int download_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint download_start_time_ ABSL_GUARDED_BY(mutex_);
  bool is_loaded_ ABSL_GUARDED_BY(mutex_) = false;
  std::map<std::string, std::shared_ptr<LogSource>> connections_ ABSL_GUARDED_BY(mutex_);

  std::vector<std::unique_ptr<Task>> tasks_;
};

}  // namespace

std::shared_ptr<LogFollower> LogFollower::Start(LogFollowerOptions options,
                                                LogSubscriber& subscriber) {
  return std::make_shared<TreeLogFollower>(std::move(options), subscriber);
}

}  // namespace lockstep::change_log
