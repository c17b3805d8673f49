#include "change_log/writer/change_merge.h"

#include <algorithm>
#include <optional>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "change_log/change_values.h"
#include "change_log/compaction.h"
#include "change_log/history.h"
#include "change_log/origin.h"
#include "change_log/writer/merge_order.h"
#include "change_log/writer/replay_finder.h"
#include "change_log/writer/write_index.h"
#include "common/text.h"

namespace lockstep::change_log {
namespace {

using internal::ChangeRecord;

// Sorts by origin, and removes the copies that earlier merges have made. Compacting across origins
// would lose a change that only a repetition replaces, which a further fork may reveal.
void SortRecords(std::vector<ChangeRecord>& records) {
  for (ChangeRecord& record : records) {
    record.clear_position();
    record.mutable_change()->clear_merge_condition();
  }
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

// Reads both logs item by item: to index their writes, to find replays, and to merge.
class ChangeMerger {
 public:
  ChangeMerger(const MergeContext& context, const RetainedExports& exports)
      : context_(context), exports_(exports) {
    const auto& spaces = context.log_fold.GetState().spaces();
    for (const auto& [name, space] : context.fork_fold.GetState().spaces()) {
      if (spaces.contains(name) && HaveOtherModels(spaces.at(name), space))
        reused_spaces_.insert(name);
    }
  }

  absl::StatusOr<MergedChanges> MergeChanges(
      absl::FunctionRef<absl::Status(Records&)> append_item) && {
    LOCKSTEP_RETURN_IF_ERROR(ReadLogs());
    LOCKSTEP_RETURN_IF_ERROR(IndexWrites());
    LOCKSTEP_RETURN_IF_ERROR(FindReplays());
    LOCKSTEP_RETURN_IF_ERROR(VisitItems(/*is_merging=*/true, [&](Item& item) {
      return MergeItem(item) ? append_item(item.log_records) : absl::OkStatus();
    }));
    for (const std::string& id : context_.fork_fold.GetProducers().ListProducerIds()) {
      MergeProducer(id);
    }
    for (const internal::MergedWrite& write : context_.fork_fold.GetMergedWrites()) {
      const auto* known = log_writes_.FindOrigin(write.write_hash(), write.message_sequence());
      if (known == nullptr || IsEarlier(write.origin(), *known))
        result_.merged_writes.push_back(write);
    }
    for (const std::string& id : uncompared_producer_ids_) {
      result_.warnings.push_back(fmt::format(
          "the writes of producer {} since the loss count as new, because the lost records of "
          "their "
          "sequences are evicted; if it is replaying, it can replace other producers' lost writes",
          QuoteText(id)));
    }
    return std::move(result_);
  }

 private:
  // An item that the fork has changed.
  struct Item {
    // Up to the base, and only while merging.
    Records base_records;
    Records log_records;
    Records fork_records;
  };

  void IndexRecord(const ChangeRecord& record, WriteIndex& writes) {
    writes.AddWrite(record.write_hash(), record.message_sequence(), record.origin());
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

  absl::Status ReadLogs() {
    // The versions that replace truncated changes are lost. Only a checkpoint drops those changes.
    LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoint, context_.fork.ReadCheckpoint());
    fork_truncated_position_ = checkpoint.state().history().truncated_position();
    const uint64_t position = GetForkStartPosition();
    is_complete_ = position == context_.base_position;
    const auto is_lost = [&](uint64_t fork_position) {
      return HoldsLostEntries(history_, GetPoint(context_.fork.GetHistory(), fork_position));
    };
    if (is_lost(position)) {
      result_.omissions.push_back(
          fmt::format("the changes at lost positions {} to {}, which gc had dropped",
                      context_.base_position + 1, position));
    }
    for (const uint64_t missing_position : context_.missing_positions) {
      if (!is_lost(missing_position)) continue;
      is_complete_ = false;
      result_.omissions.push_back(
          fmt::format("the entry at lost position {}, of which no process has an intact copy",
                      missing_position));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(SortedLog log, SortedLog::Read(context_.log, GetLogStartPosition()));
    LOCKSTEP_ASSIGN_OR_RETURN(SortedLog fork,
                              SortedLog::Read(context_.fork, fork_truncated_position_));
    log_.emplace(std::move(log));
    fork_.emplace(std::move(fork));
    return absl::OkStatus();
  }

  uint64_t GetForkStartPosition() const {
    return std::max(context_.base_position, fork_truncated_position_);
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

  absl::Status VisitItems(bool is_merging, absl::FunctionRef<absl::Status(Item&)> visitor) {
    const auto visit_pair = [&](Records& log_records, Records& fork_records) {
      for (const Records* records : {&log_records, &fork_records}) {
        for (const ChangeRecord& record : *records) {
          if (record.message_sequence() > 0) message_hashes_.insert(record.write_hash());
        }
      }
      Item item;
      for (ChangeRecord& record : fork_records) {
        if (record.position() <= context_.base_position) {
          item.base_records.push_back(std::move(record));
        } else if (const std::string* space = FindReusedSpace(record.change()); space == nullptr) {
          item.fork_records.push_back(std::move(record));
        } else if (is_merging) {
          MarkUnapplied(record);
          if (KnowsOrigin(history_, record.origin())) continue;
          AddOmission(record, fmt::format("whose space {:?} now has another model", *space));
        }
      }
      if (item.fork_records.empty()) return absl::OkStatus();
      std::erase_if(log_records, std::bind_front(&ChangeMerger::IsCopyWithoutOrigin, this));
      item.log_records = std::move(log_records);
      return visitor(item);
    };
    return VisitItemPairs(*log_, GetLogStartPosition(), *fork_,
                          is_merging ? fork_truncated_position_ : GetForkStartPosition(),
                          visit_pair);
  }

  absl::Status IndexWrites() {
    return VisitItems(/*is_merging=*/false, [&](Item& item) {
      for (const ChangeRecord& record : item.log_records) IndexRecord(record, log_writes_);
      for (const ChangeRecord& record : item.fork_records) IndexRecord(record, fork_writes_);
      return absl::OkStatus();
    });
  }

  absl::Status FindReplays() {
    const auto find_origin = [this](uint64_t write_hash, const internal::Origin& origin) {
      return FindFirstOrigin(write_hash, 0, origin);
    };
    const uint64_t base_position = context_.base_position;
    log_replays_.emplace(context_.log_fold, context_.fork_fold, base_position, find_origin);
    fork_replays_.emplace(context_.fork_fold, context_.log_fold, base_position, find_origin);
    if (!log_replays_->NeedsRecords() && !fork_replays_->NeedsRecords()) return absl::OkStatus();
    return VisitItems(/*is_merging=*/false, [&](Item& item) {
      for (const ChangeRecord& record : item.log_records) log_replays_->AddRecord(record);
      for (const ChangeRecord& record : item.fork_records) fork_replays_->AddRecord(record);
      return absl::OkStatus();
    });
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

  bool IsRepetition(const ChangeRecord& record) const {
    return IsEarlier(
        FindFirstOrigin(record.write_hash(), record.message_sequence(), record.origin()),
        record.origin());
  }

  // The sequence of the record's producer must not pass it.
  void MarkUnapplied(const ChangeRecord& record) {
    unapplied_producer_hashes_.insert(GetProducerHash(record));
    // The changes of a term without a TermTime do not identify their producers.
    is_complete_ &= HasTermTime(context_.fork.GetHistory(),
                                GetPoint(context_.fork.GetHistory(), record.position()).term());
  }

  // Names the item if the order of its changes depends on what a checkpoint has dropped.
  void ReportUnknownOrder(const Item& item, const Records& records, const ReplayFinder& replays) {
    const std::string id = QuoteText(GetChangeId(item.fork_records.front().change()));
    if (std::ranges::any_of(records,
                            [&](const ChangeRecord& record) {
                              return record.dropped_position() > context_.base_position;
                            }) &&
        std::ranges::any_of(records, std::bind_front(&ChangeMerger::IsRepetition, this))) {
      result_.omissions.push_back(fmt::format(
          "any change of item {} that a producer's replay has replaced, which a checkpoint has "
          "dropped",
          id));
    }
    const Records& others = &records == &item.log_records ? item.fork_records : item.log_records;
    for (const ChangeRecord& record : records) {
      const std::string* producer_id = replays.FindUncomparedProducer(record);
      if (producer_id == nullptr || IsRepetition(record)) continue;
      uncompared_producer_ids_.insert(*producer_id);
      const auto is_replaced = [&](const ChangeRecord& other) {
        return GetProducerHash(other) != GetProducerHash(record) &&
               IsEarlier(other.origin(), record.origin());
      };
      if (std::ranges::any_of(others, is_replaced) || std::ranges::any_of(records, is_replaced)) {
        result_.omissions.push_back(fmt::format(
            "any change of item {} that producer {} has replaced at position {}, by a write that "
            "may repeat a lost one",
            id, QuoteText(*producer_id), record.origin().position()));
        return;
      }
    }
  }

  // Returns whether the item has a lost change, and names those that an export replaces.
  bool HasLostChange(const Item& item) {
    const std::string& id = GetChangeId(item.fork_records.front().change());
    const uint64_t export_position =
        std::max(history_.truncated_position(),
                 exports_.find_position ? exports_.find_position(id) : exports_.newest_position);
    bool has_lost_change = false;
    for (const ChangeRecord& record : item.fork_records) {
      const auto has_write = [&](const WriteIndex& writes) {
        return writes.FindOrigin(record.write_hash(), record.message_sequence()) != nullptr;
      };
      const uint64_t position = order_.FindPosition(record.origin());
      if (position <= export_position && !has_write(confirmed_writes_)) MarkUnapplied(record);
      if (KnowsOrigin(history_, record.origin()) || IsRepetition(record)) continue;
      has_lost_change |= position > history_.truncated_position();
      if (position <= export_position && !has_write(log_writes_)) {
        AddOmission(record, fmt::format("which precedes the export at position {}; only versions "
                                        "with an older export of the item get it",
                                        export_position));
      }
    }
    return has_lost_change;
  }

  // Returns whether the log needs the merged changes, which then are `item.log_records`.
  bool MergeItem(Item& item) {
    const auto infer_repetitions = [](const Records& records, const ReplayFinder& replays,
                                      WriteIndex& writes) {
      for (const ChangeRecord& record : records) {
        if (const internal::Origin* origin = replays.InferOrigin(record))
          writes.AddWrite(record.write_hash(), 0, *origin);
      }
    };
    infer_repetitions(item.log_records, *log_replays_, log_writes_);
    infer_repetitions(item.fork_records, *fork_replays_, fork_writes_);
    if (!HasLostChange(item)) return false;
    ReportUnknownOrder(item, item.log_records, *log_replays_);
    ReportUnknownOrder(item, item.fork_records, *fork_replays_);
    Records& records = item.log_records;
    std::ranges::move(item.fork_records, std::back_inserter(records));
    std::erase_if(records, [&](const ChangeRecord& record) {
      if (!IsRepetition(record))
        return order_.FindPosition(record.origin()) <= history_.truncated_position();
      // The repetition stays in the log, where a checkpoint may drop the copy of its original.
      if (record.message_sequence() == 0 && repeated_hashes_.insert(record.write_hash()).second) {
        internal::MergedWrite& write = result_.merged_writes.emplace_back();
        write.set_write_hash(record.write_hash());
        *write.mutable_origin() = FindFirstOrigin(record.write_hash(), 0, record.origin());
      }
      return true;
    });
    SortRecords(records);
    order_.SetConditions(item.base_records, records);
    return true;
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
    if (!is_complete_ || unapplied_producer_hashes_.contains(ComputeProducerHash(id)) ||
        last.position() <= context_.base_position)
      return;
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
  const RetainedExports& exports_;
  const MergeOrder order_{history_, context_.base_position};
  // The names that the two logs have given to different models.
  absl::flat_hash_set<std::string> reused_spaces_;
  uint64_t fork_truncated_position_ = 0;
  std::optional<SortedLog> log_;
  std::optional<SortedLog> fork_;
  // Those that the sequences of the log's producers have passed.
  const WriteIndex confirmed_writes_{context_.log_fold};
  // Each also has the writes of the items that the fork has changed.
  WriteIndex log_writes_ = confirmed_writes_;
  WriteIndex fork_writes_{context_.fork_fold};
  std::optional<ReplayFinder> log_replays_;
  std::optional<ReplayFinder> fork_replays_;
  // Of the producers that write messages.
  absl::flat_hash_set<uint64_t> message_hashes_;
  absl::flat_hash_set<uint64_t> repeated_hashes_;
  absl::flat_hash_set<uint32_t> unapplied_producer_hashes_;
  std::set<std::string> uncompared_producer_ids_;
  // No change of an unknown producer is left out.
  bool is_complete_ = true;
  MergedChanges result_;
};

}  // namespace

absl::StatusOr<MergedChanges> MergeChanges(const MergeContext& context,
                                           const RetainedExports& exports,
                                           absl::FunctionRef<absl::Status(Records&)> append_item) {
  return ChangeMerger(context, exports).MergeChanges(append_item);
}

}  // namespace lockstep::change_log
