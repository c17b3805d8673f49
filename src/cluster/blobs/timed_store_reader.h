#pragma once

#include <future>
#include <list>
#include <string>

#include "absl/synchronization/mutex.h"
#include "store/store.h"

namespace lockstep::cluster {

// Reads from a store whose calls can block for ever, as those to a hard-mounted NFS directory do
// during an outage. Each read has a thread, which the caller abandons at its timeout. Thread-safe.
class TimedStoreReader {
 public:
  // While this many abandoned reads still block, further ones fail at once.
  static constexpr size_t kMaxAbandonedCount = 32;

  // `store` outlives the reader, whose destructor waits for the abandoned reads.
  explicit TimedStoreReader(store::Store& store) : store_(store) {}

  // As Store::ReadObject. Fails with UNAVAILABLE if the store sends nothing for `stall_timeout`,
  // which excludes the time in `consumer`. That is not called after the return.
  absl::Status ReadObject(const std::string& key, store::ByteRange range, Duration stall_timeout,
                          const store::ChunkConsumer& consumer);

 private:
  size_t CountAbandonedReads();

  store::Store& store_;
  absl::Mutex mutex_;
  std::list<std::future<absl::Status>> abandoned_reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::cluster
