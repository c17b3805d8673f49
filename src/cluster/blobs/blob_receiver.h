#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "cluster/blobs/blob_cache.h"
#include "common/digest.h"
#include "common/file.h"
#include "common/stoppable_condition.h"
#include "store/store.h"

namespace lockstep::cluster {

// Fails with RESOURCE_EXHAUSTED if the disk of `directory` is too full for `added_bytes` of cache
// files. The cache can be refilled, so it leaves disk space for what cannot: the routing table, the
// change log, and an etcd member on the same disk.
absl::Status CheckDiskReserve(const std::filesystem::path& directory, uint64_t added_bytes);

// Reads one blob into memory, from one source after another. Stream threads copy its ranges, while
// the calling thread follows them in order: it computes the digest, writes a cache file as long as
// the disk accepts it, and lets peers read. Not thread-safe.
class BlobReceiver {
 public:
  static constexpr uint64_t kRangeBytes = 16 << 20;

  // The arguments outlive the receiver. `resident` is null, or views `output`.
  BlobReceiver(const BlobRequest& request, std::span<std::byte> output,
               std::optional<std::filesystem::path> cache_path, ResidentBlob* resident);

  // Reads the missing bytes. A single stream gets one range without an end. Several take ranges as
  // they become free, and continue those of a stream that fails. Succeeds if the memory then
  // matches the digest. DATA_LOSS discards all bytes, and after any other error a call can resume.
  absl::Status ReceiveBlob(std::span<const RangeReader> streams);
  // Requires a successful ReceiveBlob.
  void CommitCacheFile();

  bool HasBytes() const;
  // The error that the request's `on_chunk` returned, if any.
  absl::Status GetCancellation() const;

 private:
  enum class RangeState : uint8_t { kPending, kReading, kComplete };
  struct Range {
    // The bytes of the range before this offset are in memory.
    uint64_t offset = 0;
    uint64_t end = 0;
    RangeState state = RangeState::kPending;
    // Of the last attempt.
    absl::Status status;
  };

  size_t DivideIntoRanges(size_t stream_count);
  void RunStream(const RangeReader& read_range, const std::stop_token& stop_token);
  absl::Status CopyRange(const RangeReader& read_range, size_t range_index, Range range,
                         const std::stop_token& stop_token);
  absl::Status ConsumeRange(size_t range_index);
  absl::Status ReportChunk(size_t chunk_bytes);
  absl::Status VerifyDigest();
  void DiscardBytes();
  void AbandonCacheFileOnError(const absl::Status& status);

  const BlobRequest& request_;
  const std::span<std::byte> output_;
  const std::optional<std::filesystem::path> cache_path_;
  ResidentBlob* const resident_;
  uint64_t offset_ = 0;
  Digester digester_;
  std::optional<AtomicFile> cache_file_;

  mutable absl::Mutex mutex_;
  StoppableCondition range_ended_;
  std::vector<Range> ranges_ ABSL_GUARDED_BY(mutex_);
  size_t live_stream_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status cancellation_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::cluster
