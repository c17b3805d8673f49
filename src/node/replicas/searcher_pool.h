#pragma once

#include <memory>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "index/searcher.h"

namespace lockstep::node {

// Lends searchers to the replicas that are warming. A searcher keeps megabytes of scratch memory,
// and every replica of a node may be warming at once, but only a few of them search at a time.
// Thread-safe.
class SearcherPool {
 public:
  // Returns the process's pool, which exists as long as a caller holds it.
  static std::shared_ptr<SearcherPool> GetShared() {
    static absl::Mutex mutex(absl::kConstInit);
    static std::weak_ptr<SearcherPool> shared;
    const absl::MutexLock lock(&mutex);
    std::shared_ptr<SearcherPool> pool = shared.lock();
    if (pool == nullptr) shared = pool = std::make_shared<SearcherPool>();
    return pool;
  }

  index::Searcher TakeSearcher() {
    const absl::MutexLock lock(&mutex_);
    if (searchers_.empty()) return {};
    index::Searcher searcher = std::move(searchers_.back());
    searchers_.pop_back();
    return searcher;
  }

  void ReturnSearcher(index::Searcher searcher) {
    const absl::MutexLock lock(&mutex_);
    searchers_.push_back(std::move(searcher));
  }

 private:
  absl::Mutex mutex_;
  std::vector<index::Searcher> searchers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::node
