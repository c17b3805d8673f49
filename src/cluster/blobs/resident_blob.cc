#include "cluster/blobs/resident_blob.h"

#include <algorithm>

namespace lockstep::cluster {

void ResidentBlob::SetReadableSize(uint64_t size_bytes) {
  const absl::MutexLock lock(&mutex_);
  readable_bytes_ = size_bytes;
  changed_.NotifyAll();
}

void ResidentBlob::Withdraw() {
  const absl::MutexLock lock(&mutex_);
  readable_bytes_ = 0;
  withdrawn_ = true;
  changed_.NotifyAll();
}

bool ResidentBlob::HasReadableBytes() const {
  const absl::MutexLock lock(&mutex_);
  return readable_bytes_ > 0;
}

absl::Status ResidentBlob::ReadChunk(uint64_t offset, uint64_t max_size_bytes, Duration timeout,
                                     std::string& chunk) const {
  const auto is_decided = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return withdrawn_ || readable_bytes_ > offset;
  };
  const absl::MutexLock lock(&mutex_);
  changed_.WaitUntil(mutex_, {}, Clock::now() + timeout, is_decided);
  if (readable_bytes_ <= offset) {
    return absl::UnavailableError(fmt::format("the peer does not have byte {}", offset));
  }
  chunk.assign(reinterpret_cast<const char*>(bytes_.data()) + offset,
               std::min(max_size_bytes, readable_bytes_ - offset));
  return absl::OkStatus();
}

}  // namespace lockstep::cluster
