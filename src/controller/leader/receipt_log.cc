#include "controller/leader/receipt_log.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <ranges>

#include "cluster/blocklist/record_log.h"
#include "common/digest.h"

namespace lockstep::controller {
namespace {

uint64_t HashRequestId(const std::string& request_id) {
  uint64_t hash = 0;
  std::memcpy(&hash, ComputeBinaryDigest(request_id).data(), sizeof(hash));
  return hash;
}

}  // namespace

void AppendReceipt(const std::string& request_id, uint64_t rollout_id,
                   internal::CommandReceipts& receipts) {
  receipts.add_request_hashes(HashRequestId(request_id));
  receipts.add_rollout_ids(rollout_id);
}

absl::Status ReceiptLog::LoadReceipts(const std::string& cluster_id) {
  internal::CommandReceipts stored;
  const absl::Status status =
      cluster::RecordLog::OpenLog(store_, cluster_id, name_).ReadLatest(stored);
  // The receipts of the latest commands are in another record, so this loss must not stop commands.
  if (absl::IsDataLoss(status)) {
    spdlog::error("a late retry of an earlier command may act again: {}", status);
  } else {
    LOCKSTEP_RETURN_IF_ERROR(status);
  }
  const absl::MutexLock lock(&mutex_);
  request_hashes_.clear();
  rollout_ids_by_hash_.clear();
  AddLocked(stored);
  cluster_id_ = cluster_id;
  unsaved_count_ = 0;
  return absl::OkStatus();
}

absl::Status ReceiptLog::SaveReceipts() {
  const cluster::RecordLog log = cluster::RecordLog::OpenLog(store_, cluster_id_, name_);
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t sequence, log.FindLatestSequence());
  const absl::Status status = log.AppendRecord(sequence + 1, ListLatestReceipts(kMaxReceiptCount));
  // The store's retry of a write that has succeeded fails like this too.
  if (absl::IsAlreadyExists(status)) return SaveReceipts();
  LOCKSTEP_RETURN_IF_ERROR(status);
  unsaved_count_ = 0;
  return absl::OkStatus();
}

void ReceiptLog::AddReceipts(const internal::CommandReceipts& receipts) {
  const absl::MutexLock lock(&mutex_);
  AddLocked(receipts);
}

internal::CommandReceipts ReceiptLog::ListUnsavedReceipts() const {
  return ListLatestReceipts(unsaved_count_);
}

std::optional<uint64_t> ReceiptLog::FindRolloutId(const std::string& request_id) const {
  const absl::MutexLock lock(&mutex_);
  const auto receipt = rollout_ids_by_hash_.find(HashRequestId(request_id));
  if (receipt == rollout_ids_by_hash_.end()) return std::nullopt;
  return receipt->second;
}

void ReceiptLog::AddLocked(const internal::CommandReceipts& receipts) {
  const int count = std::min(receipts.request_hashes_size(), receipts.rollout_ids_size());
  for (int index = 0; index < count; ++index) {
    const uint64_t hash = receipts.request_hashes(index);
    if (!rollout_ids_by_hash_.try_emplace(hash, receipts.rollout_ids(index)).second) continue;
    request_hashes_.push_back(hash);
    ++unsaved_count_;
  }
  for (; request_hashes_.size() > kMaxReceiptCount; request_hashes_.pop_front()) {
    rollout_ids_by_hash_.erase(request_hashes_.front());
  }
}

internal::CommandReceipts ReceiptLog::ListLatestReceipts(size_t count) const {
  const absl::MutexLock lock(&mutex_);
  const size_t omitted_count = request_hashes_.size() - std::min(count, request_hashes_.size());
  internal::CommandReceipts receipts;
  for (const uint64_t hash : request_hashes_ | std::views::drop(omitted_count)) {
    receipts.add_request_hashes(hash);
    receipts.add_rollout_ids(rollout_ids_by_hash_.at(hash));
  }
  return receipts;
}

}  // namespace lockstep::controller
