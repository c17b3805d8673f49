#include "change_log/writer/log_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "absl/cleanup/cleanup.h"
#include "absl/container/flat_hash_set.h"
#include "change_log/follower/log_tail.h"
#include "change_log/history.h"
#include "change_log/schema/version_fit.h"
#include "change_log/storage/checkpoint_loop.h"
#include "change_log/writer/entry_builder.h"
#include "change_log/writer/write_assembler.h"
#include "change_log/writer/write_record.h"
#include "common/backoff.h"
#include "common/memory_headroom.h"
#include "common/metrics.h"

namespace lockstep::change_log {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAppendTimeout = 5s;
constexpr size_t kMaxProducerStateBytes = 128;
// Extends the timeout of a large write.
constexpr double kMinStoreBytesPerSecond = 10 << 20;
// How often an idle writer checks that the store has its last entry.
constexpr Duration kIdleCheckInterval = 1s;
// Of an entry with more than one write.
constexpr uint64_t kMaxGroupBytes = 32 << 20;
// VectorPositions is kept this long after the last conditional write.
constexpr Duration kVectorPositionLifetime = 10min;
constexpr Duration kMemoryRefusalLifetime = 1min;
// Every process saves every entry to its disk, so entries of concurrent writes are this many commit
// intervals apart.
constexpr int kSharedIntervalFactor = 3;

bool IsFinal(const absl::Status& health) {
  return absl::IsAborted(health) || absl::IsDataLoss(health);
}

// The leader copies a write into its entry, and that for the store and for the followers.
absl::Status CheckLeaderHeadroom(const ChangeList& changes) {
  if (changes.GetSizeBytes() <= kMaxUncountedEntryBytes) return absl::OkStatus();
  return AddContext(
      CheckMemoryHeadroom(kEntryCopyCount * changes.GetSizeBytes()),
      "the leader cannot hold the write; split it, or give the controller more memory");
}

bool ChangesSchema(const std::shared_ptr<PendingAppend>& append) {
  return append->commands &&
         (append->commands->changes_versions() || !append->commands->spaces().empty());
}

class StoreLogWriter final : public LogWriter, public CheckpointedLog {
 public:
  explicit StoreLogWriter(LogWriterOptions options)
      : options_(std::move(options)),
        scheduler_(options_.scheduler),
        store_(scheduler_, options_.store, options_.cluster_name),
        tail_(scheduler_, store_, std::bind_front(&StoreLogWriter::IsEndKnown, this)) {}

  // The loop makes virtual calls, which must end before the base classes are destroyed.
  ~StoreLogWriter() override { checkpoint_loop_.Stop(); }

  absl::Status Start() {
    LOCKSTEP_ASSIGN_OR_RETURN(StoredLog log, store_.LoadLog());
    LOCKSTEP_RETURN_IF_ERROR(log.damage);
    tail_.ResetToStoredLog(log);
    {
      const absl::MutexLock lock(&mutex_);
      checkpoint_position_ = log.GetCheckpointPosition();
      fold_ = std::move(log.fold);
      PublishState();
    }
    commit_task_ =
        scheduler_.StartTask("log-commit", std::bind_front(&StoreLogWriter::RunCommits, this));
    checkpoint_loop_.Start(std::move(log.checkpoint), tail_.GetHistory());
    return absl::OkStatus();
  }

  StatePointer GetState() const override {
    const absl::MutexLock lock(&mutex_);
    return state_;
  }

  absl::Status GetHealth() const override {
    const absl::MutexLock lock(&mutex_);
    return health_;
  }

  absl::Status GetCheckpointDamage() const override { return checkpoint_loop_.GetDamage(); }

  absl::StatusOr<internal::LogPoint> AppendCommands(internal::LogCommands commands) override {
    return Append(std::make_shared<PendingAppend>(std::move(commands)));
  }

  absl::StatusOr<internal::LogPoint> AppendChanges(std::vector<v1::Change> changes,
                                                   internal::LogCommands commands) override {
    ValidatedWrite write;
    for (const v1::Change& change : changes) {
      write.indexes.push_back(write.changes.GetCount());
      write.changes.AddChange(change);
    }
    write.size_bytes = write.changes.GetSizeBytes();
    return Append(std::make_shared<PendingAppend>(std::move(commands), std::move(write)));
  }

  std::optional<uint64_t> FindReceipt(uint64_t request_hash) const override {
    const absl::MutexLock lock(&mutex_);
    return fold_.FindReceipt(request_hash);
  }

  void SetWriteRefusal(absl::Status refusal) override {
    const absl::MutexLock lock(&mutex_);
    write_refusal_ = std::move(refusal);
  }

  void SetClusterMemory(ClusterMemory memory) override {
    auto shared_memory = std::make_shared<const ClusterMemory>(std::move(memory));
    const absl::MutexLock lock(&mutex_);
    memory_.swap(shared_memory);
    ledger_.SettleCosts(*memory_);
    if (!queue_.empty()) changed_->NotifyAll();
  }

  bool IsWriteWaitingForMemory() const override {
    const absl::MutexLock lock(&mutex_);
    return std::ranges::any_of(queue_,
                               [](const AppendPointer& append) { return !append->admission.ok(); });
  }

  absl::Status GetMemoryRefusal() const override {
    const absl::MutexLock lock(&mutex_);
    return scheduler_.GetTime() < memory_refusal_expiry_ ? memory_refusal_ : absl::OkStatus();
  }

  absl::StatusOr<v1::WriteResponse> AppendWrite(v1::WriteRequest request) override {
    const std::string producer_id = request.producer_id();
    v1::WriteResponse response;
    ChangeList changes = ChangeList::TakeChanges(request);
    if (request.has_part() && !request.part().is_last()) {
      LOCKSTEP_RETURN_IF_ERROR(AddContext(CheckMemoryHeadroom(changes.GetSizeBytes()),
                                          "the leader cannot hold a further part of the write"));
      const absl::MutexLock lock(&mutex_);
      if (IsFinal(health_)) return MakeAppendError();
      LOCKSTEP_RETURN_IF_ERROR(
          assembler_.AddPart(request, std::move(changes), scheduler_.GetTime()).status());
      response.set_last_sequence(fold_.GetProducers().GetLastSequence(producer_id));
      return response;
    }
    LOCKSTEP_RETURN_IF_ERROR(ValidateProducer(request, changes));
    if (request.producer_state().size() > kMaxProducerStateBytes) {
      return absl::InvalidArgumentError(
          fmt::format("producer_state has {} bytes, and the limit is {}",
                      request.producer_state().size(), kMaxProducerStateBytes));
    }
    LOCKSTEP_RETURN_IF_ERROR(AcquireProducer(producer_id));
    const absl::Cleanup release_producer = [&] { ReleaseProducer(producer_id); };
    LOCKSTEP_RETURN_IF_ERROR(request.has_part()
                                 ? ApplyLastPart(request, std::move(changes), response)
                                 : ApplyWrite(request, std::move(changes), response));
    const absl::MutexLock lock(&mutex_);
    if (const auto& records = fold_.GetProducers().GetRecords(producer_id); !records.empty()) {
      response.set_last_sequence(records.back().sequence());
      response.set_producer_state(records.back().state());
    }
    return response;
  }

  absl::StatusOr<ReplayResult> ReplayChanges(uint64_t position,
                                             const ChangeVisitor& visitor) override {
    return MakeReader(position).ReplayChanges(position, visitor);
  }

  absl::StatusOr<internal::Takedown> ReadBlocklist() override {
    LOCKSTEP_ASSIGN_OR_RETURN(const BlockedIds blocked, MakeReader(0).ReadBlockedIds());
    return blocked.MakeTakedown();
  }

  absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                    const std::stop_token& stop_token) override {
    return tail_.ReadLog(request, stop_token);
  }

 private:
  using AppendPointer = std::shared_ptr<PendingAppend>;
  using HistoryPointer = std::shared_ptr<const internal::LogHistory>;

  // Waits until the producer's earlier requests have a known outcome, so that `fold_` has it.
  absl::Status AcquireProducer(const std::string& producer_id) {
    const absl::MutexLock lock(&mutex_);
    const bool is_free = changed_->WaitUntil(
        mutex_, GetAppendDeadline(), {}, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
          return IsFinal(health_) || (!active_producers_.contains(producer_id) &&
                                      !committing_producers_.contains(producer_id));
        });
    if (!is_free || IsFinal(health_)) return MakeAppendError();
    if (!producer_id.empty()) active_producers_.insert(producer_id);
    return absl::OkStatus();
  }

  void ReleaseProducer(const std::string& producer_id) {
    const absl::MutexLock lock(&mutex_);
    if (active_producers_.erase(producer_id) > 0) changed_->NotifyAll();
  }

  absl::Status ApplyLastPart(v1::WriteRequest& part, ChangeList part_changes,
                             v1::WriteResponse& response) {
    absl::ReleasableMutexLock lock(&mutex_);
    const auto* record = fold_.GetProducers().FindRecord(part.producer_id(), part.sequence());
    const bool is_repeated = record != nullptr && record->write_id() != 0 &&
                             record->write_id() == part.part().write_id();
    auto changes = assembler_.AddPart(part, std::move(part_changes), scheduler_.GetTime());
    // The first copy of this part has consumed the others.
    if (absl::IsAborted(changes.status()) && is_repeated) {
      RepeatResponse(*record, response);
      return absl::OkStatus();
    }
    lock.Release();
    LOCKSTEP_RETURN_IF_ERROR(changes.status());
    LOCKSTEP_RETURN_IF_ERROR(ValidateProducer(part, **changes));
    return ApplyWrite(part, **std::move(changes), response);
  }

  // Sets all fields of `response` but `last_sequence`.
  absl::Status ApplyWrite(v1::WriteRequest& request, ChangeList changes,
                          v1::WriteResponse& response) {
    LOCKSTEP_RETURN_IF_ERROR(ValidateMessages(request, changes));
    const auto append = std::make_shared<PendingAppend>();
    if (!request.producer_id().empty()) append->record = StartWriteRecord(request, changes);
    absl::ReleasableMutexLock lock(&mutex_);
    const ProducerTable& producers = fold_.GetProducers();
    LOCKSTEP_ASSIGN_OR_RETURN(
        const WriteDecision decision,
        DecideWrite(request, append->record ? append->record->digest() : 0, producers));
    if (decision == WriteDecision::kRepeatResponse) {
      RepeatResponse(*producers.FindRecord(request.producer_id(), request.sequence()), response);
      if (!request.return_schema()) return absl::OkStatus();
    }
    const StatePointer state = state_;
    const absl::Status refusal = write_refusal_;
    const std::shared_ptr<const ClusterMemory> memory = memory_;
    lock.Release();

    absl::StatusOr<ValidatedWrite> write =
        ValidateWrite(request, std::move(changes), *state, memory->tag_limit_ids);
    if (request.return_schema()) {
      LOCKSTEP_RETURN_IF_ERROR(write.status());
      *response.mutable_schema() = DescribeSchema(*state);
    }
    if (decision == WriteDecision::kRepeatResponse) return absl::OkStatus();
    if (decision == WriteDecision::kSkip) {
      if (write.ok()) response.mutable_errors()->Add(write->errors.begin(), write->errors.end());
      response.set_log_position(state->history().end().position());
      response.set_skipped(request.sequence() > 0);
      return absl::OkStatus();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(append->write, std::move(write));
    CostEstimator estimator(*memory);
    append->write.changes.ForEachChange(
        [&](const v1::Change& change) { estimator.AddChange(change); });
    if (!estimator.HasOnlyDeletions()) LOCKSTEP_RETURN_IF_ERROR(refusal);
    LOCKSTEP_RETURN_IF_ERROR(CheckLeaderHeadroom(append->write.changes));
    if (const std::optional<uint64_t> position = append->write.oldest_condition) {
      LOCKSTEP_RETURN_IF_ERROR(LoadVectorPositions(*position));
    }
    append->messages.Swap(request.mutable_messages());
    append->costs = estimator.ListCosts();
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogPoint point, Append(append));
    response.set_log_position(point.position());
    response.mutable_errors()->Add(append->write.errors.begin(), append->write.errors.end());
    return absl::OkStatus();
  }

  TimePoint GetAppendDeadline() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return scheduler_.GetTime() + kAppendTimeout +
           FromSeconds((queued_bytes_ + committing_bytes_) / kMinStoreBytesPerSecond);
  }

  LogReader MakeReader(uint64_t position) const {
    return tail_.MakeReader(position, {MakeAnyObjectSource(options_.list_copies)});
  }

  // Until the writer has appended, its predecessor may have added entries that it has not read.
  bool IsEndKnown() const {
    return GetState()->history().end().term() == term_ && !IsFinal(GetHealth()) &&
           options_.is_elected();
  }

  absl::Status MakeAppendError() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    if (absl::IsDataLoss(health_)) return absl::UnavailableError(health_.message());
    return absl::UnavailableError(
        fmt::format("the store has not confirmed the log entry, which may still take effect: {}",
                    health_.ok() ? absl::UnavailableError("it is slow") : health_));
  }

  // Returns whether the nodes have memory for the write once they have reported all earlier ones.
  bool FitsAlone(PendingAppend& append) const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    const absl::Status status =
        ledger_.CheckCosts(append.costs, *memory_, /*counts_pending_costs=*/false);
    if (!status.ok()) append.admission = status;
    return status.ok();
  }

  absl::Status RecordAdmission(const PendingAppend& append) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    memory_refusal_expiry_ = scheduler_.GetTime() + kMemoryRefusalLifetime;
    return memory_refusal_ = append.admission;
  }

  // The largest write does not count, since the queue is never empty beside a stream of writes.
  bool FitsInQueue(uint64_t size_bytes) const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    uint64_t max_size_bytes = size_bytes;
    for (const AppendPointer& append : queue_)
      max_size_bytes = std::max<uint64_t>(max_size_bytes, append->write.size_bytes);
    return size_bytes == 0 ||
           queued_bytes_ + size_bytes - max_size_bytes <= options_.max_queued_bytes;
  }

  absl::StatusOr<internal::LogPoint> Append(const AppendPointer& append,
                                            const std::stop_token& stop_token = {}) {
    const uint64_t size_bytes = append->write.size_bytes;
    const absl::MutexLock lock(&mutex_);
    if (!FitsInQueue(size_bytes)) {
      return absl::ResourceExhaustedError("the leader's queue of writes is full; try again");
    }
    if (!FitsAlone(*append)) return RecordAdmission(*append);
    queue_.push_back(append);
    queued_bytes_ += size_bytes;
    changed_->NotifyAll();
    changed_->WaitUntil(mutex_, GetAppendDeadline(), stop_token,
                        [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
                          return append->result.has_value() || IsFinal(health_) ||
                                 (!append->admission.ok() && !FitsAlone(*append));
                        });
    if (size_bytes > 0) RecordAdmission(*append).IgnoreError();
    LOCKSTEP_RETURN_IF_ERROR(append->refusal);
    if (append->result) return *append->result;
    if (std::erase(queue_, append) > 0) queued_bytes_ -= size_bytes;
    changed_->NotifyAll();
    return append->admission.ok() ? MakeAppendError() : append->admission;
  }

  // Makes `vector_positions_` cover the changes after `position`.
  absl::Status LoadVectorPositions(uint64_t position) {
    const TaskMutexLock load_lock(&load_mutex_);
    {
      const absl::MutexLock lock(&mutex_);
      if (!vector_positions_) vector_positions_.emplace(fold_.GetPosition());
      vector_position_expiry_ = TimePoint::max();
      if (vector_positions_->GetStartPosition() <= position) {
        vector_position_expiry_ = scheduler_.GetTime() + kVectorPositionLifetime;
        return absl::OkStatus();
      }
    }
    VectorPositions earlier(position);
    const absl::Status status =
        ReplayChanges(position, [&](uint64_t change_position, int64_t, const v1::Change& change) {
          earlier.RecordChange(change_position, change);
          return absl::OkStatus();
        }).status();
    const absl::MutexLock lock(&mutex_);
    vector_position_expiry_ = scheduler_.GetTime() + kVectorPositionLifetime;
    if (status.ok()) vector_positions_->Merge(earlier);
    return status;
  }

  void RunCommits(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && !IsFinal(GetHealth())) {
      std::vector<AppendPointer> group;
      std::optional<UnencodedEntry> entry = TakeGroup(group, stop_token);
      const TimePoint start_time = scheduler_.GetTime();
      if (entry) {
        if (!CommitEntry(std::move(entry->changes).EncodeEntry(std::move(entry->header)),
                         stop_token))
          return;
      } else if (group.empty() && !stop_token.stop_requested()) {
        SetHealth(CheckIdleLog());
        continue;
      }
      AcknowledgeGroup(group, start_time, stop_token);
      scheduler_.SleepFor(start_time + options_.commit_interval - scheduler_.GetTime(), stop_token);
    }
  }

  // Then waits for the next writes of the group's producers, unless a command arrives. Each has one
  // write in flight, and would otherwise just miss the next entry, and wait for two commits.
  void AcknowledgeGroup(const std::vector<AppendPointer>& group, TimePoint start_time,
                        const std::stop_token& stop_token) {
    const absl::MutexLock lock(&mutex_);
    for (const AppendPointer& append : group) append->result = fold_.GetHistory().end();
    committing_bytes_ = 0;
    committing_producers_.clear();
    changed_->NotifyAll();
    const size_t expected_count = queue_.size() + group.size();
    if (expected_count < 2) return;
    const auto wait_until = [&](TimePoint deadline,
                                size_t append_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      changed_->WaitUntil(mutex_, deadline, stop_token, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
        return queue_.size() >= append_count || std::ranges::any_of(queue_, [](const auto& append) {
                 return append->commands.has_value();
               });
      });
    };
    wait_until(scheduler_.GetTime() + options_.commit_interval, expected_count);
    wait_until(start_time + (kSharedIntervalFactor * options_.commit_interval), SIZE_MAX);
  }

  bool AdmitAppend(PendingAppend& append) const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    append.admission = ledger_.CheckCosts(append.costs, *memory_, /*counts_pending_costs=*/true);
    return append.admission.ok();
  }

  // Waits for appends, moves some to `group`, and returns their entry if they need one.
  std::optional<UnencodedEntry> TakeGroup(std::vector<AppendPointer>& group,
                                          const std::stop_token& stop_token) {
    const absl::MutexLock lock(&mutex_);
    changed_->WaitUntil(
        mutex_, scheduler_.GetTime() + kIdleCheckInterval, stop_token,
        [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
          return std::ranges::any_of(
              queue_, [&](const AppendPointer& append) ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
                return append->commands || (append == queue_.front() && AdmitAppend(*append));
              });
        });
    if (queue_.empty() && scheduler_.GetTime() > vector_position_expiry_) vector_positions_.reset();
    assembler_.DropExpiredWrites(scheduler_.GetTime());
    EntryBuilder builder(fold_, vector_positions_ ? &*vector_positions_ : nullptr);
    // Writes then wait for the next entry, so that each is validated against one set of versions.
    const bool changes_schema = std::ranges::any_of(queue_, ChangesSchema);
    std::deque<AppendPointer> remaining;
    for (AppendPointer& append : queue_) {
      const uint64_t size_bytes = append->write.size_bytes;
      // Writes keep their order, so that small ones do not starve one that waits for memory.
      if (!append->commands && !remaining.empty()) append->admission = remaining.front()->admission;
      if (!append->commands &&
          (changes_schema || !remaining.empty() || !AdmitAppend(*append) ||
           (committing_bytes_ > 0 && committing_bytes_ + size_bytes > kMaxGroupBytes))) {
        remaining.push_back(std::move(append));
        continue;
      }
      queued_bytes_ -= size_bytes;
      append->refusal = append->commands
                            ? CheckActivations(fold_.GetState().schema(), *append->commands)
                            : RevalidateWrite(append->write, fold_.GetState());
      if (append->refusal.ok()) builder.AddAppend(*append);
      if (!builder.IsEmpty()) ledger_.AddCosts(append->costs, GetNextPosition(fold_.GetHistory()));
      committing_bytes_ += size_bytes;
      if (append->record) committing_producers_.insert(append->record->producer_id());
      group.push_back(std::move(append));
    }
    queue_ = std::move(remaining);
    if (builder.IsEmpty()) return std::nullopt;
    UnencodedEntry entry =
        builder.FinishEntry(term_, scheduler_.GetWallTimeMs(), state_->history().cluster_id());
    if (!entry.changes.IsEmpty()) {
      const std::vector<std::string>& names = memory_->unchecked_node_names;
      entry.header.mutable_unchecked_node_names()->Add(names.begin(), names.end());
    }
    return entry;
  }

  // Returns the end that the store may have lost just before it took the last entry, or null.
  HistoryPointer GetUncheckedEnd() const {
    const absl::MutexLock lock(&mutex_);
    // gc may delete what precedes a checkpoint, which was written after a check of its own.
    if (unchecked_end_ && unchecked_end_->end().position() < checkpoint_position_) return nullptr;
    return unchecked_end_;
  }

  absl::Status CheckIdleLog() {
    LOCKSTEP_RETURN_IF_ERROR(CheckStoredEntries());
    SetUncheckedEnd(nullptr);
    return store_.CheckEnd(tail_.GetHistory());
  }

  void SetUncheckedEnd(HistoryPointer end) {
    const absl::MutexLock lock(&mutex_);
    unchecked_end_ = std::move(end);
  }

  absl::Status StoreEntry(const Entry& entry, const HistoryPointer& history) {
    if (history->end().term() != term_) return store_.AppendEntry(entry, *history);
    LOCKSTEP_RETURN_IF_ERROR(store_.AppendEntryInTerm(entry, *history, GetUncheckedEnd().get()));
    // A restore of the store may have lost the successor's fence.
    return options_.is_elected() ? absl::OkStatus() : store_.CheckEnd(*history);
  }

  // Repeats the same bytes until the outcome is known, so that a term has one entry per position.
  bool CommitEntry(const EntryPointer& entry, const std::stop_token& stop_token) {
    static prometheus::Histogram& duration =
        GetLatencyHistogram("lockstep_log_commit_seconds", "Time to store one log entry.");
    static prometheus::Counter& change_count =
        GetCounter("lockstep_log_changes_total", "Changes of items that this leader has stored.");
    const TimePoint start_time = scheduler_.GetTime();
    const auto history = std::make_shared<const internal::LogHistory>(tail_.GetHistory());
    for (Backoff backoff(20ms, 500ms);;) {
      tail_.SetAppendStartTime(scheduler_.GetTime());
      const absl::Status status = StoreEntry(*entry, history);
      tail_.SetAppendStartTime(TimePoint::max());
      SetHealth(status);
      if (status.ok()) break;
      if (IsFinal(status) || !scheduler_.SleepFor(backoff.TakeDelay(), stop_token)) return false;
    }
    duration.Observe(ToSeconds(scheduler_.GetTime() - start_time));
    change_count.Increment(static_cast<double>(entry->change_count));
    // A follower's report of an entry that GetState lacks would look like a loss in the store.
    const absl::MutexLock lock(&mutex_);
    LOCKSTEP_CHECK(tail_.AppendEntry(entry).ok());
    LOCKSTEP_CHECK(fold_.ApplyEntry(*entry).ok());
    if (history->end().term() == term_) unchecked_end_ = history;
    if (vector_positions_) {
      ChangeCursor changes(*entry);
      while (const v1::Change* change = changes.ReadNext()) {
        vector_positions_->RecordChange(entry->GetPosition(), *change);
      }
    }
    bytes_since_checkpoint_ += entry->bytes.size();
    tail_.SetBackedRange(checkpoint_position_, entry->GetPosition());
    PublishState();
    return true;
  }

  void SetHealth(const absl::Status& health) {
    const absl::MutexLock lock(&mutex_);
    if (health.code() == health_.code() || IsFinal(health_)) return;
    if (!health.ok()) spdlog::warn("cannot append to the change log: {}", health);
    health_ = health;
    changed_->NotifyAll();
  }

  void PublishState() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    auto state = std::make_shared<internal::LogState>(fold_.GetState());
    if (fold_.GetPosition() == 0) {
      state->mutable_history()->set_cluster_id(fmt::format("{:016x}", scheduler_.DrawRandomBits()));
    }
    state_ = std::move(state);
  }

  absl::Status CheckStoredEntries() override {
    const HistoryPointer end = GetUncheckedEnd();
    return end ? store_.CheckEnd(*end) : absl::OkStatus();
  }

  void CheckForGap(uint64_t checkpoint_position) override {
    const internal::LogHistory history = tail_.GetHistory();
    if (history.end().term() != term_) return;
    const absl::Status status = store_.CheckEntries(history, checkpoint_position);
    if (absl::IsDataLoss(status)) SetHealth(status);
  }

  void AnnounceCheckpoint(uint64_t position, const std::stop_token& stop_token) override {
    internal::LogCommands commands;
    commands.set_checkpoint_position(position);
    {
      const absl::MutexLock lock(&mutex_);
      checkpoint_position_ = position;
    }
    // The next checkpoint is announced if this one is not.
    Append(std::make_shared<PendingAppend>(std::move(commands)), stop_token).IgnoreError();
  }

  // A writer that has not appended writes no checkpoint, since its store may need a restore.
  std::optional<internal::LogCheckpoint> WaitForCheckpoint(
      bool is_required, TimePoint deadline, const std::stop_token& stop_token) override {
    const absl::MutexLock lock(&mutex_);
    const bool is_due =
        changed_->WaitUntil(mutex_, deadline, stop_token, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
          return health_.ok() && fold_.GetHistory().end().term() == term_ &&
                 (is_required ||
                  fold_.GetPosition() >= checkpoint_position_ + options_.checkpoint_entry_count ||
                  bytes_since_checkpoint_ >= options_.checkpoint_bytes);
        });
    if (!is_due || stop_token.stop_requested()) return std::nullopt;
    bytes_since_checkpoint_ = 0;
    return fold_.StartCheckpoint();
  }

  const LogWriterOptions options_;
  TaskScheduler& scheduler_;
  const LogStore store_;
  const uint64_t term_ = scheduler_.DrawRandomBits() | 1;
  LogTail tail_;
  TaskMutex load_mutex_{scheduler_};

  mutable absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> changed_ = scheduler_.CreateCondition();
  LogFold fold_ ABSL_GUARDED_BY(mutex_);
  StatePointer state_ ABSL_GUARDED_BY(mutex_);
  HistoryPointer unchecked_end_ ABSL_GUARDED_BY(mutex_);
  absl::Status health_ ABSL_GUARDED_BY(mutex_);
  absl::Status write_refusal_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const ClusterMemory> memory_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<const ClusterMemory>();
  MemoryLedger ledger_ ABSL_GUARDED_BY(mutex_);
  absl::Status memory_refusal_ ABSL_GUARDED_BY(mutex_);
  TimePoint memory_refusal_expiry_ ABSL_GUARDED_BY(mutex_);
  WriteAssembler assembler_ ABSL_GUARDED_BY(mutex_);
  std::deque<AppendPointer> queue_ ABSL_GUARDED_BY(mutex_);
  uint64_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t committing_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // Those with a request in AppendWrite, and those with a write in the entry that is being stored.
  absl::flat_hash_set<std::string> active_producers_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<std::string> committing_producers_ ABSL_GUARDED_BY(mutex_);
  // Unset unless conditional writes are arriving.
  std::optional<VectorPositions> vector_positions_ ABSL_GUARDED_BY(mutex_);
  TimePoint vector_position_expiry_ ABSL_GUARDED_BY(mutex_);
  uint64_t checkpoint_position_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t bytes_since_checkpoint_ ABSL_GUARDED_BY(mutex_) = 0;

  std::unique_ptr<Task> commit_task_;
  CheckpointLoop checkpoint_loop_{scheduler_, store_, *this, tail_.MakeCache(),
                                  options_.list_copies};
};

}  // namespace

absl::StatusOr<std::shared_ptr<LogWriter>> LogWriter::Open(LogWriterOptions options) {
  auto writer = std::make_shared<StoreLogWriter>(std::move(options));
  LOCKSTEP_RETURN_IF_ERROR(writer->Start());
  return writer;
}

}  // namespace lockstep::change_log
