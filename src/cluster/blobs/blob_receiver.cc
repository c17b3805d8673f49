#include "cluster/blobs/blob_receiver.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/metrics.h"
#include "common/units.h"

namespace lockstep::cluster {
namespace {

// A stream reports its progress in steps of this size, because libcurl delivers 16 KiB at a time.
constexpr uint64_t kStepBytes = 256 << 10;
constexpr uint64_t kDropIntervalBytes = 2 << 20;

}  // namespace

absl::Status CheckDiskReserve(const std::filesystem::path& directory, uint64_t added_bytes) {
  constexpr uint64_t kMaxReservedBytes = uint64_t{2} << 30;
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  const uint64_t reserved_bytes = std::min<uint64_t>(space.capacity / 10, kMaxReservedBytes);
  if (error || space.capacity == 0 || space.available >= added_bytes + reserved_bytes) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(
      fmt::format("the disk has {} free, of which the cache leaves {} to other files",
                  FormatSize(space.available), FormatSize(reserved_bytes)));
}

BlobReceiver::BlobReceiver(const BlobRequest& request, std::span<std::byte> output,
                           std::optional<std::filesystem::path> cache_path, ResidentBlob* resident)
    : request_(request), output_(output), cache_path_(std::move(cache_path)), resident_(resident) {
  DiscardBytes();
}

absl::Status BlobReceiver::ReceiveBlob(std::span<const RangeReader> streams) {
  const bool is_small = output_.size() <= kRangeBytes;
  const size_t range_count = DivideIntoRanges(is_small ? 1 : streams.size());
  // The threads inherit the priority of this one.
  std::vector<std::jthread> threads;
  if (is_small) {
    RunStream(streams.front(), {});
  } else {
    for (const RangeReader& stream : streams) {
      threads.emplace_back([&](const std::stop_token& token) { RunStream(stream, token); });
    }
  }
  absl::Status status;
  for (size_t index = 0; index < range_count && status.ok(); ++index) status = ConsumeRange(index);
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  LOCKSTEP_RETURN_IF_ERROR(GetCancellation());
  if (status.ok()) status = VerifyDigest();
  if (absl::IsDataLoss(status)) DiscardBytes();
  return status;
}

bool BlobReceiver::HasBytes() const {
  const absl::MutexLock lock(&mutex_);
  return offset_ > 0 || std::ranges::any_of(ranges_, [](const Range& range) {
           return range.offset % kRangeBytes != 0 || range.offset == range.end;
         });
}

absl::Status BlobReceiver::GetCancellation() const {
  const absl::MutexLock lock(&mutex_);
  return cancellation_;
}

// An empty remainder is one range too, so that a source without the blob fails.
size_t BlobReceiver::DivideIntoRanges(size_t stream_count) {
  const uint64_t range_bytes = stream_count > 1 ? kRangeBytes : output_.size();
  const absl::MutexLock lock(&mutex_);
  live_stream_count_ = stream_count;
  std::erase_if(ranges_, [&](const Range& range) { return range.end <= offset_; });
  if (ranges_.size() > 1) return ranges_.size();
  ranges_.clear();
  uint64_t offset = offset_;
  do {
    ranges_.push_back({offset, std::min<uint64_t>(offset + range_bytes, output_.size())});
    offset = ranges_.back().end;
  } while (offset < output_.size());
  return ranges_.size();
}

void BlobReceiver::RunStream(const RangeReader& read_range, const std::stop_token& stop_token) {
  const absl::MutexLock lock(&mutex_);
  const auto is_decided = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return std::ranges::count(ranges_, RangeState::kPending, &Range::state) > 0 ||
           std::ranges::count(ranges_, RangeState::kReading, &Range::state) == 0;
  };
  while (range_ended_.WaitUntil(mutex_, stop_token, TimePoint::max(), is_decided) &&
         !stop_token.stop_requested()) {
    const auto pending = std::ranges::find(ranges_, RangeState::kPending, &Range::state);
    if (pending == ranges_.end()) break;
    pending->state = RangeState::kReading;
    Range range = *pending;
    const size_t index = pending - ranges_.begin();
    mutex_.Unlock();
    const absl::Status status = CopyRange(read_range, index, std::move(range), stop_token);
    mutex_.Lock();
    pending->status = status;
    pending->state = status.ok() ? RangeState::kComplete : RangeState::kPending;
    range_ended_.NotifyAll();
    if (!status.ok()) break;
  }
  --live_stream_count_;
}

absl::Status BlobReceiver::CopyRange(const RangeReader& read_range, size_t range_index, Range range,
                                     const std::stop_token& stop_token) {
  uint64_t reported_offset = range.offset;
  const auto copy_chunk = [&](std::string_view chunk) {
    if (stop_token.stop_requested()) return absl::CancelledError("the read has ended");
    if (chunk.size() > range.end - range.offset) {
      return absl::DataLossError(fmt::format("blob {} is corrupt: it is longer than {} bytes",
                                             request_.blob.digest(), output_.size()));
    }
    std::ranges::copy(std::as_bytes(std::span(chunk)), output_.begin() + range.offset);
    range.offset += chunk.size();
    if (range.offset < std::min(reported_offset + kStepBytes, range.end)) return absl::OkStatus();
    {
      const absl::MutexLock lock(&mutex_);
      ranges_[range_index].offset = range.offset;
    }
    return ReportChunk(range.offset - std::exchange(reported_offset, range.offset));
  };
  // The last range has no end, so that it reveals a source with too many bytes.
  store::ByteRange requested{.offset = range.offset};
  if (range.end < output_.size()) requested.size_bytes = range.end - range.offset;
  LOCKSTEP_RETURN_IF_ERROR(read_range(requested, copy_chunk));
  if (range.offset == range.end) return absl::OkStatus();
  return absl::DataLossError(fmt::format("blob {} is corrupt: it has {} bytes, expected {}",
                                         request_.blob.digest(), range.offset, output_.size()));
}

absl::Status BlobReceiver::ConsumeRange(size_t range_index) {
  const auto has_progressed = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    const Range& range = ranges_[range_index];
    return range.offset > offset_ || range.state == RangeState::kComplete ||
           live_stream_count_ == 0;
  };
  while (true) {
    mutex_.LockWhen(absl::Condition(&has_progressed));
    const Range range = ranges_[range_index];
    mutex_.Unlock();
    // Streams take the ranges in order, so the first incomplete one has an error.
    if (range.offset == offset_) return range.status;

    const std::string_view chunk(reinterpret_cast<const char*>(output_.data()) + offset_,
                                 std::min<uint64_t>(store::kMaxChunkBytes, range.offset - offset_));
    offset_ += chunk.size();
    if (resident_ != nullptr) resident_->SetReadableSize(offset_);
    digester_.AddBytes(chunk);
    if (cache_file_) {
      const uint64_t unwritten_bytes = output_.size() - offset_ + chunk.size();
      AbandonCacheFileOnError(CheckDiskReserve(cache_path_->parent_path(), unwritten_bytes));
    }
    if (cache_file_) AbandonCacheFileOnError(cache_file_->AppendBytes(chunk));
    if (cache_file_ && offset_ % kDropIntervalBytes < chunk.size()) cache_file_->DropCachedPages();
    LOCKSTEP_RETURN_IF_ERROR(ReportChunk(0));
  }
}

absl::Status BlobReceiver::ReportChunk(size_t chunk_bytes) {
  const absl::Status status = request_.on_chunk ? request_.on_chunk(chunk_bytes) : absl::OkStatus();
  const absl::MutexLock lock(&mutex_);
  cancellation_.Update(status);
  return cancellation_;
}

absl::Status BlobReceiver::VerifyDigest() {
  const std::string digest = digester_.FinishDigest();
  if (digest == request_.blob.digest()) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("blob {} is corrupt: its checksum is {}", request_.blob.digest(), digest));
}

void BlobReceiver::DiscardBytes() {
  offset_ = 0;
  {
    const absl::MutexLock lock(&mutex_);
    ranges_.clear();
  }
  if (resident_ != nullptr) resident_->SetReadableSize(0);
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
