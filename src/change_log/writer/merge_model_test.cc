// Random histories of writes, exports, backups, losses and restores, compared with a model. The
// variable LOCKSTEP_MERGE_SEED_COUNT sets the number of histories.

#include <fmt/ranges.h>

#include <cstdlib>
#include <deque>
#include <filesystem>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "change_log/change_values.h"
#include "change_log/history.h"
#include "change_log/storage/log_store.h"
#include "change_log/testing/test_log.h"
#include "change_log/writer/log_restore.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

constexpr int kItemCount = 6;
constexpr int kStepCount = 50;

struct Item {
  bool is_live = true;
  int64_t price = 0;
  std::set<std::string> tags;

  void ApplyChange(const v1::Change& change) {
    if (change.has_put() || change.has_delete_()) *this = {.is_live = change.has_put()};
    is_live |= change.update().create_if_absent();
    if (!is_live) return;
    const auto& values =
        change.has_put() ? change.put().attributes() : change.update().attributes();
    if (values.contains("price")) price = values.at("price").integer_value();
    for (const std::string& tag : change.update().remove_tags()) tags.erase(tag);
    tags.insert(change.update().add_tags().begin(), change.update().add_tags().end());
  }
  std::string Format() const { return fmt::format("{} {} {}", is_live, price, tags); }
};

// An acknowledged change of an item, or of the blocklist.
struct Operation {
  // Equal for a change and its repetitions.
  std::string identity;
  v1::Change change;
  std::optional<uint64_t> takedown_id;
  bool is_blocked = false;
  // Of its entry, if it is the last change of a write.
  internal::LogPoint point;
};

using Items = std::map<std::string, Item>;

// Has every change that was acknowledged before it, also the lost ones.
struct Export {
  internal::LogPoint point;
  size_t operation_count = 0;
  Items items;
};

// A backup, or the disk of a server.
struct LogCopy {
  store::TestStore store;
  // Indexes of the operations that it has.
  std::set<size_t> operations;
};

void CopyLog(const store::TestStore& source, const store::TestStore& target) {
  std::filesystem::remove_all(target.GetPath("clusters"));
  std::filesystem::copy(source.GetPath("clusters"), target.GetPath("clusters"),
                        std::filesystem::copy_options::recursive);
}

class MergeHistory {
 public:
  explicit MergeHistory(int seed)
      : random_(seed), has_checkpoints_(seed % 2 == 1), has_exports_(seed % 4 >= 2) {
    for (int id = 0; id < kItemCount; ++id)
      exports_.front().items[fmt::to_string(id)].is_live = id % 2 == 0;
    SaveCopy(backups_);
  }

  void RunSteps() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      const size_t choice = Draw(100);
      if (choice < 20) {
        WriteStream("feed", /*has_messages=*/false);
      } else if (choice < 38) {
        WriteStream("partition", /*has_messages=*/true);
      } else if (choice < 52) {
        // The job may repeat a deletion by chance, and so after an export; see WriteExport.
        WriteNewChange(Draw(2) == 0 && !has_exports_ ? "job" : "");
      } else if (choice < 57 && has_exports_) {
        WriteExport();
      } else if (choice < 64) {
        WriteTakedown();
      } else if (choice < 68) {
        SaveCopy(backups_);
      } else if (choice < 73) {
        SaveCopy(disks_);
      } else if (choice < 83) {
        LoseStore();
      } else if (choice < 91) {
        if (!disks_.empty()) RestoreFrom({Draw(disks_.size()), Draw(disks_.size())});
      } else if (has_checkpoints_) {
        WriteCheckpoint();
      }
    }
    std::vector<size_t> order(disks_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random_);
    for (const size_t index : order) RestoreFrom({index});
    RestoreFrom(order);
  }

 private:
  size_t Draw(size_t count) { return random_() % count; }

  v1::Change DrawChange() {
    const std::string id = fmt::to_string(Draw(kItemCount));
    const size_t kind = Draw(10);
    const std::string price = fmt::format(
        R"(attributes {{ key: "price" value {{ integer_value: {} }} }})", ++change_count_);
    std::string text = fmt::format(R"(update {{ id: "{}" {} }})", id, price);
    if (kind == 0) {
      text = fmt::format(R"(delete {{ id: "{}" }})", id);
    } else if (kind < 3) {
      text = fmt::format(R"(put {{ id: "{}" vectors {{ space: "a" values: [1, 2] }} {} }})", id,
                         price);
    } else if (kind < 5) {
      text = fmt::format(R"(update {{ id: "{}" {}: "color=red" {} }})", id,
                         kind == 3 ? "add_tags" : "remove_tags", price);
    } else if (kind == 5) {
      text = fmt::format(R"(update {{ id: "{}" create_if_absent: true {}
                                     vectors {{ space: "a" values: [1, 2] }} }})",
                         id, price);
    }
    return ParseWrite("changes {" + text + "}").changes(0);
  }

  uint64_t GetLastSequence(const std::string& producer_id) {
    v1::WriteRequest request;
    request.set_producer_id(producer_id);
    return writer_->AppendWrite(request).value().last_sequence();
  }

  void RecordOperation(Operation operation) {
    known_.insert(operations_.size());
    operations_.push_back(std::move(operation));
  }

  // The producer continues after the log's last sequence, and so rewinds after a loss.
  void WriteStream(const std::string& producer_id, bool has_messages) {
    std::vector<v1::Change>& stream = streams_[producer_id];
    const uint64_t last_sequence = GetLastSequence(producer_id);
    v1::WriteRequest request;
    request.set_producer_id(producer_id);
    request.set_sequence(last_sequence + 1 + (has_messages ? Draw(3) : 0));
    for (uint64_t sequence = last_sequence + 1; sequence <= request.sequence(); ++sequence) {
      if (sequence > stream.size()) stream.push_back(DrawChange());
      *request.add_changes() = stream[sequence - 1];
      RecordOperation({fmt::format("{} {}", producer_id, sequence), stream[sequence - 1]});
      if (!has_messages) continue;
      v1::WriteMessage& message = *request.add_messages();
      message.set_sequence(sequence);
      message.set_change_count(1);
    }
    SendWrite(request);
  }

  // After a loss, the producer reuses sequences for other changes.
  void WriteNewChange(const std::string& producer_id) {
    v1::WriteRequest request;
    request.set_producer_id(producer_id);
    if (!producer_id.empty()) request.set_sequence(GetLastSequence(producer_id) + 1);
    *request.add_changes() = DrawChange();
    // Two deletions of one item under one sequence are one write.
    RecordOperation({producer_id.empty() ? fmt::format("anonymous {}", operations_.size())
                                         : fmt::format("job {} {}", request.sequence(),
                                                       request.changes(0).ShortDebugString()),
                     request.changes(0)});
    SendWrite(request);
  }

  // The producers first complete their replays. A later one would be a write after the export.
  void WriteExport() {
    for (const auto& [producer_id, stream] : streams_) {
      while (GetLastSequence(producer_id) < stream.size())
        WriteStream(producer_id, producer_id == "partition");
    }
    std::set<size_t> indexes;
    while (indexes.size() < operations_.size()) indexes.insert(indexes.size());
    exports_.push_back({writer_->GetState()->history().end(), operations_.size(),
                        ApplyOperations(indexes, exports_.front())});
    trace_ += fmt::format("export at {}\n", exports_.back().point.position());
  }

  std::vector<Export> ListExports(const internal::LogHistory& history) const {
    std::vector<Export> exports = exports_;
    std::erase_if(exports, [&](const Export& old) { return !ContainsPoint(history, old.point); });
    return exports;
  }

  void SendWrite(const v1::WriteRequest& request) {
    trace_ += request.ShortDebugString() + "\n";
    const v1::WriteResponse response = writer_->AppendWrite(request).value();
    EXPECT_TRUE(response.errors().empty() && !response.skipped()) << trace_;
    operations_.back().point = GetPoint(writer_->GetState()->history(), response.log_position());
  }

  void WriteTakedown() {
    const uint64_t id = Draw(3);
    const bool is_blocked = Draw(2) == 0;
    internal::LogCommands commands;
    internal::Takedown& takedown = *commands.add_takedowns();
    (is_blocked ? takedown.mutable_added_ids() : takedown.mutable_removed_ids())->Add(id);
    trace_ += commands.ShortDebugString() + "\n";
    ASSERT_OK(writer_->AppendCommands(commands));
    RecordOperation({fmt::format("takedown {}", operations_.size()), {}, id, is_blocked});
  }

  // Returns once the leader writes nothing more, so that the store can be copied.
  void StartLeader() {
    const StoredLog log = LogStore(GetThreadScheduler(), log_.store, "shop/1").LoadLog().value();
    writer_ = log_.StartLeader();
    const uint64_t position = log.fold.GetHistory().checkpoint_position();
    if (position <= log.GetCheckpointPosition()) return;
    ASSERT_TRUE(
        WaitUntil([&] { return writer_->GetState()->history().checkpoint_position() > position; }));
  }

  void StopLeader() {
    time_ms_ = std::max(time_ms_, writer_->GetState()->time_ms());
    log_.StopLeader();
    writer_.reset();
    // Terms of different forks are ordered by the millisecond of their start.
    while (GetThreadScheduler().GetWallTimeMs() <= time_ms_ + 1) std::this_thread::yield();
  }

  void WriteCheckpoint() {
    const uint64_t position = writer_->GetState()->history().end().position();
    StopLeader();
    writer_ = log_.StartLeader(/*checkpoint_entry_count=*/2);
    while (writer_->GetState()->history().checkpoint_position() < position) {
      ASSERT_OK(writer_->AppendCommands({}));
    }
    StopLeader();
    StartLeader();
    const bool collects_garbage = Draw(2) == 0;
    trace_ += collects_garbage ? "checkpoint and gc\n" : "checkpoint\n";
    if (collects_garbage) log_.CollectGarbage();
  }

  void SaveCopy(std::deque<LogCopy>& copies) {
    trace_ += fmt::format("save {} {}\n", &copies == &disks_ ? "disk" : "backup", copies.size());
    CopyLog(log_.directory, copies.emplace_back().store);
    copies.back().operations = known_;
  }

  void LoseStore() {
    SaveCopy(disks_);
    StopLeader();
    const size_t index = Draw(backups_.size());
    trace_ += fmt::format("restore backup {}\n", index);
    CopyLog(backups_[index].store, log_.directory);
    known_ = backups_[index].operations;
    if (Draw(4) == 0) {
      MergeDisks({Draw(disks_.size())});
    } else {
      StartLeader();
    }
  }

  void RestoreFrom(const std::vector<size_t>& indexes) {
    StopLeader();
    MergeDisks(indexes);
  }

  void MergeDisks(const std::vector<size_t>& indexes) {
    trace_ += fmt::format("merge disks {}\n", indexes);
    std::vector<std::shared_ptr<LogSource>> sources;
    for (const size_t index : indexes) {
      sources.push_back(
          LogWriter::Open({GetThreadScheduler(), *disks_[index].store, "shop/1"}).value());
      known_.insert(disks_[index].operations.begin(), disks_[index].operations.end());
    }
    RestoreResult result;
    const auto find_export = [&](const internal::LogState& log) {
      return RetainedExports{ListExports(log.history()).back().point.position()};
    };
    EXPECT_OK(RestoreLog(log_.MakeOptions(), sources, find_export, result)) << trace_;
    StartLeader();
    CheckOmissions(result.omissions);
    CompareWithModel();
  }

  // Only a lost write without a producer can precede an export that lacks its repetition.
  void CheckOmissions(const std::vector<std::string>& omissions) {
    const Export newest = ListExports(writer_->GetState()->history()).back();
    // A write that came with the merge of another disk is named again by its own disk.
    std::set<std::string> allowed_ids;
    std::set<std::string> expected_ids;
    for (const size_t index : known_) {
      const Operation& operation = operations_[index];
      if (!operation.identity.starts_with("anonymous") || IsInLog(index)) continue;
      const bool is_first_merge = merged_indexes_.insert(index).second;
      if (index >= newest.operation_count) continue;
      allowed_ids.insert(GetChangeId(operation.change));
      if (is_first_merge) expected_ids.insert(GetChangeId(operation.change));
    }
    std::set<std::string> ids;
    for (const std::string& omission : omissions) {
      EXPECT_THAT(omission, testing::HasSubstr("precedes the export")) << trace_;
      ids.insert(omission.substr(omission.find('"') + 1, 1));
    }
    EXPECT_THAT(ids, testing::IsSubsetOf(allowed_ids)) << trace_;
    // A checkpoint drops a write that a later one replaces.
    if (!has_checkpoints_) EXPECT_THAT(ids, testing::IsSupersetOf(expected_ids)) << trace_;
  }

  bool IsInLog(size_t index) const {
    return ContainsPoint(writer_->GetState()->history(), operations_[index].point);
  }

  // Each write counts once, at the time of its first acknowledgement.
  Items ApplyOperations(const std::set<size_t>& indexes, const Export& start) const {
    Items items = start.items;
    std::set<std::string> identities;
    for (const size_t index : indexes) {
      const Operation& operation = operations_[index];
      if (identities.insert(operation.identity).second && !operation.takedown_id &&
          index >= start.operation_count) {
        items[GetChangeId(operation.change)].ApplyChange(operation.change);
      }
    }
    return items;
  }

  // Applies the log as a node does to a version of that export.
  Items ReplayLog(const Export& start) {
    Items items = start.items;
    const uint64_t export_position = start.point.position();
    const auto apply_change = [&](uint64_t position, int64_t, const v1::Change& change) {
      const std::string& id = GetChangeId(change);
      const v1::MergeCondition& condition = change.merge_condition();
      if (GetOrderPosition(position, change) > export_position &&
          (!condition.requires_item() ||
           HasItemExisted(condition, export_position, start.items.at(id).is_live))) {
        items[id].ApplyChange(change);
      }
      return absl::OkStatus();
    };
    EXPECT_OK(writer_->ReplayChanges(export_position, apply_change));
    return items;
  }

  void CompareWithModel() {
    for (const Export& start : ListExports(writer_->GetState()->history())) {
      const Items items = ReplayLog(start);
      for (const auto& [id, item] : ApplyOperations(known_, start)) {
        EXPECT_EQ(items.at(id).Format(), item.Format())
            << "item " << id << " from position " << start.point.position() << "\n"
            << trace_;
      }
    }
    std::set<uint64_t> expected_ids;
    std::set<std::string> identities;
    for (const size_t index : known_) {
      const Operation& operation = operations_[index];
      identities.insert(operation.identity);
      if (!operation.takedown_id) continue;
      if (operation.is_blocked) {
        expected_ids.insert(*operation.takedown_id);
      } else {
        expected_ids.erase(*operation.takedown_id);
      }
    }
    EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), testing::ElementsAreArray(expected_ids))
        << trace_;
    for (const auto& [producer_id, stream] : streams_) {
      uint64_t sequence = 0;
      while (identities.contains(fmt::format("{} {}", producer_id, sequence + 1))) ++sequence;
      EXPECT_EQ(GetLastSequence(producer_id), sequence) << producer_id << "\n" << trace_;
    }
  }

  std::mt19937_64 random_;
  const bool has_checkpoints_;
  const bool has_exports_;
  TestLog log_;
  std::shared_ptr<LogWriter> writer_ = log_.StartLeader();
  int64_t time_ms_ = 0;
  int change_count_ = 0;
  std::map<std::string, std::vector<v1::Change>> streams_;
  // In the order of their acknowledgements.
  std::vector<Operation> operations_;
  // Those that the store's log must have.
  std::set<size_t> known_;
  std::set<size_t> merged_indexes_;
  std::vector<Export> exports_{1};
  std::deque<LogCopy> backups_;
  std::deque<LogCopy> disks_;
  std::string trace_;
};

TEST(MergeModelTest, RestoresInAnyOrderGiveTheOrderOfAcknowledgement) {
  const char* count = std::getenv("LOCKSTEP_MERGE_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  for (int seed = 0; seed < (count == nullptr ? 40 : std::stoi(count)) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    MergeHistory(seed).RunSteps();
  }
}

}  // namespace
}  // namespace lockstep::change_log
