#pragma once

#include <functional>
#include <map>
#include <string>

#include "simulation/tasks/incarnation.h"
#include "store/store_lock.h"

namespace lockstep::simulation {

// The objects that all processes share.
struct Bucket {
  struct Object {
    std::string bytes;
    std::chrono::system_clock::time_point modification_time;
  };

  std::map<std::string, Object> objects;
  bool is_available = true;
  // If set, it is called after each write.
  std::function<void(const std::string& key, std::string_view bytes)> on_put;
};

// One client's view of a Bucket. Its clock runs so fast that garbage collection deletes an
// unreferenced blob after a few simulated seconds.
class SimulatedStore final : public store::LockedStore {
 public:
  // Each call first runs `send_request`, which takes the time of a request and may fail it.
  SimulatedStore(Bucket& bucket, const Scheduler& scheduler,
                 std::function<absl::Status()> send_request)
      : bucket_(bucket), scheduler_(scheduler), send_request_(std::move(send_request)) {}
  // For the tasks of `incarnation`.
  SimulatedStore(Bucket& bucket, Scheduler& scheduler, Incarnation& incarnation);

  std::chrono::system_clock::time_point GetLockTime() const override { return lock_time_; }
  std::string GetLockKey() const override { return ""; }
  const std::string& GetUri() const override { return uri_; }
  absl::Status CreateIfAbsent() override { return send_request_(); }
  absl::Status ReadObject(const std::string& key, store::ByteRange range,
                          const store::ChunkConsumer& consumer) override;
  absl::Status PutObject(const std::string& key, std::string_view bytes,
                         store::PutMode mode) override;
  absl::StatusOr<store::ObjectInfo> GetObjectInfo(const std::string& key) override;
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(const std::string& prefix) override;
  absl::Status DeleteObject(const std::string& key) override;
  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point /*time*/) override {
    return send_request_();
  }

 private:
  std::chrono::system_clock::time_point GetStoreTime() const;

  Bucket& bucket_;
  const Scheduler& scheduler_;
  const std::function<absl::Status()> send_request_;
  const std::string uri_ = "simulated";
  const std::chrono::system_clock::time_point lock_time_ = GetStoreTime();
};

}  // namespace lockstep::simulation
