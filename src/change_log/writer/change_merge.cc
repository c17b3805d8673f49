#include "change_log/writer/change_merge.h"

#include <algorithm>
#include <optional>

#include "absl/container/flat_hash_set.h"
#include "change_log/change_values.h"
#include "change_log/compaction.h"
#include "change_log/history.h"
#include "change_log/origin.h"
#include "common/text.h"

namespace lockstep::change_log {
namespace {

using internal::ChangeRecord;
using RecordVisitor = absl::FunctionRef<void(ChangeRecord&)>;

// Visits the changes after `position`, each with its origin. Those of one item arrive in order.
absl::Status ReplayRecords(const LogReader& reader, uint64_t position, RecordVisitor visitor) {
  const auto visit_record = [&](ChangeRecord& record) {
    if (record.position() <= position) return absl::OkStatus();
    if (!record.has_origin()) {
      *record.mutable_origin() =
          GetOrigin(reader.GetHistory(), record.position(), record.time_ms());
    }
    visitor(record);
    return absl::OkStatus();
  };
  if (position < reader.GetCheckpointPosition()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, reader.ReadCheckpoint());
    for (const internal::CheckpointRun& run : checkpoint.runs()) {
      if (run.last_position() <= position) continue;
      for (const internal::BlobReference& blob : run.parts()) {
        LOCKSTEP_ASSIGN_OR_RETURN(const auto bytes, reader.ReadPart({run.last_position(), blob}));
        internal::ChangeRecords part;
        if (!part.ParseFromString(bytes)) {
          return absl::DataLossError("a part of the checkpoint holds no changes");
        }
        for (ChangeRecord& record : *part.mutable_records()) visit_record(record).IgnoreError();
      }
    }
  }
  return reader.ReadEntries(
      std::max(position, reader.GetCheckpointPosition()),
      [&](const EntryPointer& entry) { return VisitRecords(*entry, visit_record); });
}

// Sorts by origin, and removes the copies that earlier merges have made. Compacting across origins
// would lose a change that only a repetition replaces, which a further fork may reveal.
void SortRecords(std::vector<ChangeRecord>& records) {
  std::ranges::stable_sort(records, IsEarlier, &ChangeRecord::origin);
  std::vector<ChangeRecord> sorted;
  for (auto start = records.begin(); start != records.end();) {
    const auto end = std::ranges::upper_bound(start, records.end(), start->origin(), IsEarlier,
                                              &ChangeRecord::origin);
    std::vector<ChangeRecord> group(std::make_move_iterator(start), std::make_move_iterator(end));
    CompactRecords(group);
    std::ranges::move(group, std::back_inserter(sorted));
    start = end;
  }
  records = std::move(sorted);
}

std::string_view GetOperationName(const v1::Change& change) {
  return v1::Change::descriptor()->FindFieldByNumber(change.operation_case())->name();
}

class ChangeMerger {
 public:
  ChangeMerger(const MergeContext& context, uint64_t export_position)
      : context_(context), export_position_(export_position) {
    if (export_position > context.base_position) {
      export_origin_ = GetOrigin(history_, export_position, context.log_fold.GetState().time_ms());
    }
    const auto& spaces = context.log_fold.GetState().spaces();
    for (const auto& [name, space] : context.fork_fold.GetState().spaces()) {
      if (spaces.contains(name) && HaveOtherModels(spaces.at(name), space))
        reused_spaces_.insert(name);
    }
  }

  absl::StatusOr<MergedChanges> MergeChanges() && {
    LOCKSTEP_RETURN_IF_ERROR(ReadFork());
    LOCKSTEP_RETURN_IF_ERROR(ReadLog());
    InferAllRepetitions();
    LOCKSTEP_RETURN_IF_ERROR(ReadReplacedChanges());
    for (auto& [id, records] : fork_items_) MergeItem(id, records, log_items_[id]);
    for (const std::string& id : context_.fork_fold.GetProducers().ListProducerIds()) {
      MergeProducer(id);
    }
    for (const internal::MergedWrite& write : context_.fork_fold.GetMergedWrites()) {
      const auto* known = log_writes_.FindOrigin(write.write_hash(), write.message_sequence());
      if (known == nullptr || IsEarlier(write.origin(), *known))
        result_.merged_writes.push_back(write);
    }
    return std::move(result_);
  }

 private:
  void IndexRecord(const ChangeRecord& record, WriteIndex& writes) {
    writes.AddWrite(record.write_hash(), record.message_sequence(), record.origin());
    if (record.message_sequence() > 0) message_hashes_.insert(record.write_hash());
  }

  void AddOmission(const ChangeRecord& record, const std::string& cause) {
    result_.omissions.push_back(
        fmt::format("the {} of item {} at lost position {}, {}", GetOperationName(record.change()),
                    QuoteText(GetChangeId(record.change())), record.origin().position(), cause));
  }

  // Returns null unless `change` has a vector in one of `reused_spaces_`.
  const std::string* FindReusedSpace(const v1::Change& change) const {
    for (const auto* vectors : {&change.put().vectors(), &change.update().vectors()}) {
      for (const v1::ItemVector& vector : *vectors) {
        if (reused_spaces_.contains(vector.space())) return &vector.space();
      }
    }
    const std::string& space = change.add_vector().vector().space();
    return reused_spaces_.contains(space) ? &space : nullptr;
  }

  absl::Status ReadFork() {
    const internal::LogHistory& fork = context_.fork.GetHistory();
    // The versions that replace truncated changes are lost. Only a checkpoint drops those changes.
    LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoint, context_.fork.ReadCheckpoint());
    const uint64_t position =
        std::max(context_.base_position, checkpoint.state().history().truncated_position());
    is_complete_ = position == context_.base_position;
    if (HoldsLostEntries(history_, GetPoint(fork, position))) {
      result_.omissions.push_back(
          fmt::format("the changes at lost positions {} to {}, which gc had dropped",
                      context_.base_position + 1, position));
    }
    return ReplayRecords(context_.fork, position, [&](ChangeRecord& record) {
      if (const std::string* space = FindReusedSpace(record.change())) {
        is_complete_ = false;
        if (KnowsOrigin(history_, record.origin())) return;
        AddOmission(record, fmt::format("whose space {:?} now has another model", *space));
        return;
      }
      IndexRecord(record, fork_writes_);
      fork_items_[GetChangeId(record.change())].push_back(std::move(record));
    });
  }

  uint64_t GetLogStartPosition() const {
    return std::max(context_.base_position, history_.truncated_position());
  }

  // A merge without a TermTime appended its changes without origins. If it merged the start of this
  // fork, they are copies, unless a checkpoint has replaced their originals by them.
  bool IsCopyWithoutOrigin(const ChangeRecord& record) const {
    const uint64_t term = record.origin().term();
    return record.position() > context_.log.GetCheckpointPosition() &&
           std::ranges::any_of(history_.merged_forks(), [&](const internal::MergedFork& merged) {
             return merged.merge_term() == term && !HasTermTime(history_, term) &&
                    ContainsPoint(context_.fork.GetHistory(), *merged.term_ends().rbegin());
           });
  }

  absl::Status ReadLog() {
    return ReplayRecords(context_.log, GetLogStartPosition(), [&](ChangeRecord& record) {
      if (record.message_sequence() > 0) message_hashes_.insert(record.write_hash());
      const std::string& id = GetChangeId(record.change());
      if (!fork_items_.contains(id) || IsCopyWithoutOrigin(record)) return;
      IndexRecord(record, log_writes_);
      log_items_[id].push_back(std::move(record));
    });
  }

  // A checkpoint lacks the changes that a repetition has replaced, and that now follow it.
  absl::Status ReadReplacedChanges() {
    uint64_t end_position = 0;
    for (const auto& [id, records] : log_items_) {
      for (const ChangeRecord& record : records) {
        if (record.position() <= context_.log.GetCheckpointPosition() && IsRepetition(record)) {
          end_position = std::max(end_position, record.position());
        }
      }
    }
    if (end_position == 0) return absl::OkStatus();
    internal::LogHistory history = history_;
    *history.mutable_end() = GetPoint(history_, end_position);
    ItemRecords items;
    LOCKSTEP_ASSIGN_OR_RETURN(
        const bool is_read,
        context_.ReadReplacedObjects(std::move(history), 0, [&](const LogReader& reader) {
          return ReplayRecords(reader, GetLogStartPosition(), [&](ChangeRecord& record) {
            const std::string& id = GetChangeId(record.change());
            if (log_items_.contains(id)) items[id].push_back(std::move(record));
          });
        }));
    if (!is_read) return absl::OkStatus();
    for (auto& [id, records] : items) {
      for (ChangeRecord& record : log_items_[id]) {
        if (record.position() > end_position) records.push_back(std::move(record));
      }
      log_items_[id] = std::move(records);
    }
    InferAllRepetitions();
    return absl::OkStatus();
  }

  // Returns the earliest origin of a write that has `origin` in one of the logs.
  internal::Origin FindFirstOrigin(uint64_t write_hash, uint64_t message_sequence,
                                   internal::Origin origin) const {
    for (const WriteIndex* writes : {&log_writes_, &fork_writes_}) {
      const internal::Origin* other = writes->FindOrigin(write_hash, message_sequence);
      if (other != nullptr && IsEarlier(*other, origin)) origin = *other;
    }
    return origin;
  }

  void InferAllRepetitions() {
    const auto find_origin = [this](uint64_t write_hash, const internal::Origin& origin) {
      return FindFirstOrigin(write_hash, 0, origin);
    };
    InferRepetitions(context_.log_fold, log_items_, context_.fork_fold, find_origin, log_writes_);
    InferRepetitions(context_.fork_fold, fork_items_, context_.log_fold, find_origin, fork_writes_);
  }

  bool IsRepetition(const ChangeRecord& record) const {
    return IsEarlier(
        FindFirstOrigin(record.write_hash(), record.message_sequence(), record.origin()),
        record.origin());
  }

  bool PrecedesExport(const ChangeRecord& record) const {
    return export_origin_ && !IsEarlier(*export_origin_, record.origin());
  }

  void MergeItem(const std::string& id, std::vector<ChangeRecord>& fork_records,
                 std::vector<ChangeRecord>& records) {
    bool has_lost_change = false;
    for (const ChangeRecord& record : fork_records) {
      if (PrecedesExport(record)) is_complete_ = false;
      if (KnowsOrigin(history_, record.origin()) || IsRepetition(record)) continue;
      if (!PrecedesExport(record)) {
        has_lost_change = true;
      } else if (log_writes_.FindOrigin(record.write_hash(), record.message_sequence()) ==
                 nullptr) {
        AddOmission(record,
                    fmt::format("which precedes the export at position {}", export_position_));
      }
    }
    if (!has_lost_change) return;
    std::ranges::move(fork_records, std::back_inserter(records));
    std::erase_if(records, [&](const ChangeRecord& record) {
      if (!IsRepetition(record)) return PrecedesExport(record);
      // The repetition stays in the log, where a checkpoint may drop the copy of its original.
      if (record.message_sequence() == 0 && repeated_hashes_.insert(record.write_hash()).second) {
        internal::MergedWrite& write = result_.merged_writes.emplace_back();
        write.set_write_hash(record.write_hash());
        *write.mutable_origin() = FindFirstOrigin(record.write_hash(), 0, record.origin());
      }
      return true;
    });
    SortRecords(records);
    result_.items[id] = std::move(records);
  }

  // Returns whether the producer has got further in the fork than in the log.
  bool IsForkAhead(const std::string& id) const {
    const auto& log_records = context_.log_fold.GetProducers().GetRecords(id);
    const auto& fork_records = context_.fork_fold.GetProducers().GetRecords(id);
    if (log_records.empty()) return true;
    if (message_hashes_.contains(ComputeMessageHash(id))) {
      return fork_records.back().sequence() > log_records.back().sequence();
    }
    const auto find_origin = [&](const LogFold& fold, const internal::ProducerSequence& record) {
      return FindFirstOrigin(ComputeWriteHash(id, record.sequence(), record.digest()), 0,
                             GetWriteOrigin(fold.GetHistory(), record));
    };
    return IsEarlier(find_origin(context_.log_fold, log_records.back()),
                     find_origin(context_.fork_fold, fork_records.back()));
  }

  void MergeProducer(const std::string& id) {
    const LogFold& fork = context_.fork_fold;
    const internal::ProducerSequence& last = fork.GetProducers().GetRecords(id).back();
    // A sequence must not pass a change that is left out.
    if (!is_complete_ || last.position() <= context_.base_position) return;
    const bool is_fork_ahead = IsForkAhead(id);
    const LogFold& replaced = is_fork_ahead ? context_.log_fold : fork;
    for (const internal::ProducerSequence& record : replaced.GetProducers().GetRecords(id)) {
      if (record.position() <= context_.base_position) continue;
      std::ranges::move(ListWriteIdentities(replaced.GetHistory(), id, record),
                        std::back_inserter(result_.merged_writes));
    }
    if (!is_fork_ahead) return;
    internal::ProducerSequence& producer =
        result_.producers.emplace_back(fork.GetProducers().DescribeProducer(id));
    producer.set_replaces_records(true);
    const auto move_to_log = [&](internal::ProducerSequence& record) {
      if (record.position() <= context_.base_position) return;
      *record.mutable_origin() = GetWriteOrigin(fork.GetHistory(), record);
      record.clear_position();
    };
    move_to_log(producer);
    std::ranges::for_each(*producer.mutable_earlier_writes(), move_to_log);
  }

  const MergeContext& context_;
  const internal::LogHistory& history_ = context_.log.GetHistory();
  const uint64_t export_position_;
  // Unset if no export follows the base.
  std::optional<internal::Origin> export_origin_;
  // The names that the two logs have given to different models.
  absl::flat_hash_set<std::string> reused_spaces_;
  ItemRecords fork_items_;
  // Only of the items in `fork_items_`.
  ItemRecords log_items_;
  WriteIndex fork_writes_{context_.fork_fold};
  WriteIndex log_writes_{context_.log_fold};
  // Of the producers that write messages.
  absl::flat_hash_set<uint64_t> message_hashes_;
  absl::flat_hash_set<uint64_t> repeated_hashes_;
  // No change of the fork is left out.
  bool is_complete_ = true;
  MergedChanges result_;
};

}  // namespace

absl::StatusOr<MergedChanges> MergeChanges(const MergeContext& context, uint64_t export_position) {
  return ChangeMerger(context, export_position).MergeChanges();
}

}  // namespace lockstep::change_log
