// A log in a temporary directory, with followers that call one another directly.

#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "absl/synchronization/mutex.h"
#include "change_log/follower/log_follower.h"
#include "change_log/log_fold.h"
#include "change_log/merge_condition.h"
#include "change_log/writer/log_writer.h"
#include "store/testing/test_store.h"

namespace lockstep::change_log {

// Parses text format, and stops the process on an error.
v1::WriteRequest ParseWrite(const std::string& text);
v1::WriteRequest MakePriceWrite(const std::string& id, int64_t price);
internal::LogCommands MakeTakedown(uint64_t id);

// Fails or loses the responses of a store's calls on request. Thread-safe.
class FaultyStore final : public store::Store {
 public:
  explicit FaultyStore(store::Store& store) : store_(store) {}

  const std::string& GetUri() const override { return store_.GetUri(); }
  absl::Status CreateIfAbsent() override { return store_.CreateIfAbsent(); }
  absl::Status ReadObject(const std::string& key, store::ByteRange range,
                          const store::ChunkConsumer& consumer) override;
  absl::Status PutObject(const std::string& key, std::string_view bytes,
                         store::PutMode mode) override;
  absl::StatusOr<store::ObjectInfo> GetObjectInfo(const std::string& key) override {
    return store_.GetObjectInfo(key);
  }
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(const std::string& prefix) override;
  bool ScansAllKeys() const override { return store_.ScansAllKeys(); }
  absl::Status DeleteObject(const std::string& key) override { return store_.DeleteObject(key); }
  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point time) override {
    return store_.DeleteAbandonedWrites(time);
  }

  std::atomic<bool> is_down = false;
  // This many of the next writes take effect and fail.
  std::atomic<int> lost_response_count = 0;
  // Of the reads that have ended.
  std::atomic<int> read_count = 0;
  // If set, the next write calls it first.
  std::atomic<const std::function<void()>*> before_put = nullptr;

 private:
  store::Store& store_;
};

// Keeps the blocklist, and checks that entries are consecutive. Thread-safe.
class TestSubscriber final : public LogSubscriber {
 public:
  absl::Status LoadBlocklist(const internal::LogHistory& history,
                             const TakedownReader& read_takedowns) override;
  void ApplyEntry(const EntryPointer& entry) override;

  bool IsBlocked(uint64_t id) const;

 private:
  mutable absl::Mutex mutex_;
  internal::LogHistory history_ ABSL_GUARDED_BY(mutex_);
  BlockedIds blocked_ ABSL_GUARDED_BY(mutex_);
};

struct TestNode {
  store::TestStore disk;
  TestSubscriber subscriber;
  std::shared_ptr<LogFollower> follower;
};

// The leader's address is "leader", and that of a node is its name. It has an active version with
// string ids, an int64 attribute "price", the tag field "color" and the unverified space "a".
class TestLog {
 public:
  ~TestLog();

  LogWriterOptions MakeOptions(uint64_t checkpoint_entry_count = 500);
  // Becomes the leader, and appends one entry.
  std::shared_ptr<LogWriter> StartLeader(uint64_t checkpoint_entry_count = 500);
  void StopLeader();
  // Ends `writer` first, which could otherwise announce a checkpoint after its successor's start.
  void ReplaceLeader(std::shared_ptr<LogWriter>& writer, uint64_t checkpoint_entry_count = 500);
  // Keeps the disk of an earlier node with `name`.
  TestNode& StartNode(const std::string& name);
  void StopNode(const std::string& name);
  // Returns whether the node can answer at the end of the writer's log in time.
  static bool WaitForNode(const TestNode& node, const LogWriter& writer);

  void SaveBackup();
  void RestoreBackup();
  void CollectGarbage();

  store::TestStore directory;
  FaultyStore store{*directory};

 private:
  class Connection;

  void SetSource(const std::string& address, std::shared_ptr<LogSource> source);

  TemporaryDirectory backup_;
  std::map<std::string, TestNode> nodes_;
  absl::Mutex mutex_;
  std::map<std::string, std::shared_ptr<LogSource>> sources_ ABSL_GUARDED_BY(mutex_);
};

// Replays a LogWriter or a LogFollower, and returns the last price of each item.
template <typename Log>
std::map<std::string, int64_t> ReplayPrices(Log& log, uint64_t position = 0) {
  std::map<std::string, int64_t> prices;
  const auto visit = [&](uint64_t entry_position, int64_t, const v1::Change& change) {
    if (GetOrderPosition(entry_position, change) <= position) return absl::OkStatus();
    for (const auto& [name, value] : change.update().attributes()) {
      prices[change.update().id()] = value.integer_value();
    }
    return absl::OkStatus();
  };
  if (const auto result = log.ReplayChanges(position, visit); !result.ok()) {
    return {{std::string(result.status().message()), 0}};
  }
  return prices;
}

}  // namespace lockstep::change_log
