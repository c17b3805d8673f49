#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "cluster/blob_cache.h"
#include "common/digest.h"
#include "common/file.h"

namespace lockstep::cluster {

// Copies the consecutive chunks of one blob into memory, and into a cache file as long as the disk
// accepts them. Not thread-safe.
class BlobReceiver {
 public:
  // `request` and `output` must outlive the receiver.
  BlobReceiver(const BlobRequest& request, std::span<std::byte> output,
               std::optional<std::filesystem::path> cache_path);

  // Fails with DATA_LOSS past the blob's size, or with the error of the request's `on_chunk`.
  absl::Status ReceiveChunk(std::string_view chunk);
  // Fails with DATA_LOSS unless the received bytes are the whole requested blob.
  absl::Status VerifyDigest();
  // Returns to offset 0.
  void DiscardBytes();
  // Requires a successful VerifyDigest.
  void CommitCacheFile();

  uint64_t GetOffset() const { return offset_; }
  // The error that `on_chunk` returned, if any.
  const absl::Status& GetCancellation() const { return cancellation_; }

 private:
  void AbandonCacheFileOnError(const absl::Status& status);

  const BlobRequest& request_;
  const std::span<std::byte> output_;
  const std::optional<std::filesystem::path> cache_path_;
  uint64_t offset_ = 0;
  Digester digester_;
  std::optional<AtomicFile> cache_file_;
  absl::Status cancellation_;
};

}  // namespace lockstep::cluster
