#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "absl/synchronization/mutex.h"
#include "common/status.h"

namespace lockstep {

// Lets the users of an immutable value share one copy, for as long as any of them holds it.
// Thread-safe.
template <typename Value>
class SharedValues {
 public:
  using Result = absl::StatusOr<std::shared_ptr<const Value>>;

  // Returns the value of `key` if it is in use, and otherwise the result of `load`. Calls with the
  // same key take turns, and an error is not remembered.
  Result FindOrLoad(const std::string& key, const std::function<Result()>& load) {
    const std::shared_ptr<Slot> slot = GetSlot(key);
    const absl::MutexLock lock(&slot->mutex);
    if (std::shared_ptr<const Value> value = slot->value.lock()) return value;
    LOCKSTEP_ASSIGN_OR_RETURN(std::shared_ptr<const Value> loaded, load());
    const auto owner = std::make_shared<const Owner>(std::move(loaded), slot);
    std::shared_ptr<const Value> value(owner, owner->first.get());
    slot->value = value;
    return value;
  }

 private:
  struct Slot {
    absl::Mutex mutex;
    std::weak_ptr<const Value> value ABSL_GUARDED_BY(mutex);
  };
  // A value keeps its slot alive.
  using Owner = std::pair<std::shared_ptr<const Value>, std::shared_ptr<Slot>>;

  std::shared_ptr<Slot> GetSlot(const std::string& key) ABSL_LOCKS_EXCLUDED(mutex_) {
    const absl::MutexLock lock(&mutex_);
    std::erase_if(slots_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<Slot> slot = slots_[key].lock();
    if (slot == nullptr) slots_[key] = slot = std::make_shared<Slot>();
    return slot;
  }

  absl::Mutex mutex_;
  std::map<std::string, std::weak_ptr<Slot>> slots_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep
