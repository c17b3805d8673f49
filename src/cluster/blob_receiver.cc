#include "cluster/blob_receiver.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"

namespace lockstep::cluster {

BlobReceiver::BlobReceiver(const BlobRequest& request, std::span<std::byte> output,
                           std::optional<std::filesystem::path> cache_path)
    : request_(request), output_(output), cache_path_(std::move(cache_path)) {
  DiscardBytes();
}

absl::Status BlobReceiver::ReceiveChunk(std::string_view chunk) {
  if (chunk.size() > output_.size() - offset_) {
    return absl::DataLossError(fmt::format("blob {} is corrupt: it is longer than {} bytes",
                                           request_.blob.digest(), output_.size()));
  }
  char* const destination = reinterpret_cast<char*>(output_.data()) + offset_;
  std::ranges::copy(chunk, destination);
  digester_.AddBytes({destination, chunk.size()});
  offset_ += chunk.size();
  if (cache_file_) AbandonCacheFileOnError(cache_file_->AppendBytes(chunk));
  constexpr uint64_t kDropIntervalBytes = 2 << 20;
  if (cache_file_ && offset_ % kDropIntervalBytes < chunk.size()) cache_file_->DropCachedPages();
  if (request_.on_chunk) cancellation_ = request_.on_chunk(chunk.size());
  return cancellation_;
}

absl::Status BlobReceiver::VerifyDigest() {
  if (offset_ != output_.size()) {
    return absl::DataLossError(fmt::format("blob {} is corrupt: it has {} bytes, expected {}",
                                           request_.blob.digest(), offset_, output_.size()));
  }
  const std::string digest = digester_.FinishDigest();
  if (digest == request_.blob.digest()) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("blob {} is corrupt: its checksum is {}", request_.blob.digest(), digest));
}

void BlobReceiver::DiscardBytes() {
  offset_ = 0;
  digester_ = Digester();
  if (!cache_path_) return;
  absl::StatusOr<AtomicFile> file = AtomicFile::Create(*cache_path_);
  AbandonCacheFileOnError(file.status());
  if (file.ok()) cache_file_ = *std::move(file);
}

void BlobReceiver::CommitCacheFile() {
  if (!cache_file_) return;
  const absl::Status status = cache_file_->CommitIfAbsent();
  cache_file_->DropCachedPages();
  if (!absl::IsAlreadyExists(status)) AbandonCacheFileOnError(status);
}

void BlobReceiver::AbandonCacheFileOnError(const absl::Status& status) {
  if (status.ok()) return;
  cache_file_.reset();
  spdlog::warn("blob {} will not be cached on disk: {}", request_.blob.digest(), status);
  GetCounter("lockstep_failed_cache_writes_total", "Blobs that the disk cache could not store.")
      .Increment();
}

}  // namespace lockstep::cluster
