#include "cluster/blobs/timed_store_reader.h"

#include <memory>
#include <system_error>

#include "common/units.h"

namespace lockstep::cluster {
namespace {

// What a read's thread shares with its caller.
class ReadProgress {
 public:
  absl::Status ConsumeChunk(const store::ChunkConsumer* consumer, std::string_view chunk) {
    if (!SetWaitStartTime(TimePoint::max())) return absl::CancelledError("the read was abandoned");
    absl::Status status = (*consumer)(chunk);
    SetWaitStartTime(Clock::now());
    return status;
  }

  // Returns whether the store has sent nothing for `timeout`. No consumer is called after that.
  bool AbandonIfStalled(Duration timeout) {
    const absl::MutexLock lock(&mutex_);
    return is_abandoned_ = wait_start_time_ <= Clock::now() - timeout;
  }

 private:
  bool SetWaitStartTime(TimePoint time) {
    const absl::MutexLock lock(&mutex_);
    wait_start_time_ = time;
    return !is_abandoned_;
  }

  absl::Mutex mutex_;
  TimePoint wait_start_time_ ABSL_GUARDED_BY(mutex_) = Clock::now();
  bool is_abandoned_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace

absl::Status TimedStoreReader::ReadObject(const std::string& key, store::ByteRange range,
                                          Duration stall_timeout,
                                          const store::ChunkConsumer& consumer) {
  if (CountAbandonedReads() >= kMaxAbandonedCount) {
    return absl::UnavailableError(
        fmt::format("{} earlier reads have not returned", kMaxAbandonedCount));
  }
  const auto progress = std::make_shared<ReadProgress>();
  std::future<absl::Status> read;
  try {
    read = std::async(
        std::launch::async, [&store = store_, key, range, progress, consume = &consumer] {
          return store.ReadObject(key, range,
                                  std::bind_front(&ReadProgress::ConsumeChunk, progress, consume));
        });
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(fmt::format("cannot start a thread: {}", error.what()));
  }
  while (read.wait_for(stall_timeout / 4) != std::future_status::ready) {
    if (!progress->AbandonIfStalled(stall_timeout)) continue;
    const absl::MutexLock lock(&mutex_);
    abandoned_reads_.push_back(std::move(read));
    return absl::UnavailableError(fmt::format("the read of {} has received nothing for {}", key,
                                              FormatDuration(stall_timeout)));
  }
  return read.get();
}

size_t TimedStoreReader::CountAbandonedReads() {
  const absl::MutexLock lock(&mutex_);
  abandoned_reads_.remove_if([](const std::future<absl::Status>& read) {
    return read.wait_for(Duration()) == std::future_status::ready;
  });
  return abandoned_reads_.size();
}

}  // namespace lockstep::cluster
