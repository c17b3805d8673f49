#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "common/status.h"
#include "common/stoppable_condition.h"
#include "common/time.h"

namespace lockstep::cluster {

// The memory of a blob that this process is fetching or holds, as peers read it. The bytes may not
// have been verified yet, so a reader checks the digest itself. Thread-safe.
class ResidentBlob {
 public:
  // `bytes` stays mapped until Withdraw returns.
  explicit ResidentBlob(std::span<const std::byte> bytes) : bytes_(bytes) {}

  uint64_t GetSize() const { return bytes_.size(); }

  // The first `size_bytes` do not change until the next call.
  void SetReadableSize(uint64_t size_bytes);
  void Withdraw();
  bool HasReadableBytes() const;

  // Waits for the byte at `offset`, and copies up to `max_size_bytes` from there. Fails with
  // UNAVAILABLE after `timeout`, or once the blob is withdrawn.
  absl::Status ReadChunk(uint64_t offset, uint64_t max_size_bytes, Duration timeout,
                         std::string& chunk) const;

 private:
  const std::span<const std::byte> bytes_;
  mutable absl::Mutex mutex_;
  mutable StoppableCondition changed_;
  uint64_t readable_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  bool withdrawn_ ABSL_GUARDED_BY(mutex_) = false;
};

// Lets peers read a ResidentBlob. Destruction withdraws it.
class BlobOffer {
 public:
  explicit BlobOffer(std::shared_ptr<ResidentBlob> blob) : blob_(std::move(blob)) {}
  BlobOffer(const BlobOffer&) = delete;
  BlobOffer& operator=(const BlobOffer&) = delete;
  ~BlobOffer() { blob_->Withdraw(); }

  ResidentBlob& GetBlob() const { return *blob_; }

 private:
  const std::shared_ptr<ResidentBlob> blob_;
};

}  // namespace lockstep::cluster
