#pragma once

#include <deque>
#include <optional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "lockstep/internal/controller_state.pb.h"
#include "store/store.h"

namespace lockstep::controller {

void AppendReceipt(const std::string& request_id, uint64_t rollout_id,
                   internal::CommandReceipts& receipts);

// The request ids of the commands whose effect is in the store, so that a retry acts once. The
// record that holds an effect also holds the latest receipts; its owner calls SaveReceipts before
// it writes a record that omits one. FindRolloutId is thread-safe; other calls must not overlap.
class ReceiptLog {
 public:
  // More commands than the store can record while a client retries.
  static constexpr size_t kMaxReceiptCount = 100'000;

  // The log is below control/<cluster id>/`name`/. `store` must outlive it.
  ReceiptLog(store::Store& store, std::string name) : store_(store), name_(std::move(name)) {}

  // Replaces the receipts in memory with those of `cluster_id` in the store.
  absl::Status LoadReceipts(const std::string& cluster_id);
  absl::Status SaveReceipts();

  // Ignores the receipts that are known already.
  void AddReceipts(const internal::CommandReceipts& receipts);
  internal::CommandReceipts ListUnsavedReceipts() const;
  // Returns nothing for a command without a receipt.
  std::optional<uint64_t> FindRolloutId(const std::string& request_id) const;

 private:
  void AddLocked(const internal::CommandReceipts& receipts) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  internal::CommandReceipts ListLatestReceipts(size_t count) const;

  store::Store& store_;
  const std::string name_;
  std::string cluster_id_;
  size_t unsaved_count_ = 0;

  mutable absl::Mutex mutex_;
  // Oldest first.
  std::deque<uint64_t> request_hashes_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, uint64_t> rollout_ids_by_hash_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::controller
