#include "simulation/processes/simulated_store.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kClockRate = 600;
constexpr double kSlowRequestProbability = 0.1;

}  // namespace

SimulatedStore::SimulatedStore(Bucket& bucket, Scheduler& scheduler, Incarnation& incarnation)
    : SimulatedStore(bucket, scheduler, [&] {
        const Duration longest_delay = scheduler.DrawChance(kSlowRequestProbability) ? 2s : 100ms;
        incarnation.SleepFor(
            bucket.is_available ? scheduler.DrawDuration(longest_delay / 100, longest_delay) : 2s,
            {});
        if (bucket.is_available && incarnation.IsAlive()) return absl::OkStatus();
        return absl::UnavailableError("the store did not answer");
      }) {}

absl::Status SimulatedStore::ReadObject(const std::string& key, store::ByteRange range,
                                        const store::ChunkConsumer& consumer) {
  LOCKSTEP_ASSIGN_OR_RETURN(const store::ObjectInfo object, GetObjectInfo(key));
  return consumer(bucket_.objects.at(key).bytes.substr(std::min(range.offset, object.size_bytes),
                                                       range.size_bytes));
}

absl::Status SimulatedStore::PutObject(const std::string& key, std::string_view bytes,
                                       store::PutMode mode) {
  LOCKSTEP_RETURN_IF_ERROR(send_request_());
  if (mode == store::PutMode::kIfAbsent && bucket_.objects.contains(key)) {
    return absl::AlreadyExistsError(key + " exists");
  }
  bucket_.objects[key] = {std::string(bytes), GetStoreTime()};
  if (bucket_.on_put) bucket_.on_put(key, bytes);
  // The response can be lost too.
  return send_request_();
}

absl::StatusOr<store::ObjectInfo> SimulatedStore::GetObjectInfo(const std::string& key) {
  LOCKSTEP_RETURN_IF_ERROR(send_request_());
  const auto object = bucket_.objects.find(key);
  if (object == bucket_.objects.end()) return absl::NotFoundError(key + " does not exist");
  return store::ObjectInfo{key, object->second.bytes.size(), object->second.modification_time};
}

absl::StatusOr<std::vector<store::ObjectInfo>> SimulatedStore::ListObjects(
    const std::string& prefix) {
  LOCKSTEP_RETURN_IF_ERROR(send_request_());
  std::vector<store::ObjectInfo> objects;
  for (auto object = bucket_.objects.lower_bound(prefix);
       object != bucket_.objects.end() && object->first.starts_with(prefix); ++object) {
    objects.push_back(
        {object->first, object->second.bytes.size(), object->second.modification_time});
  }
  return objects;
}

absl::Status SimulatedStore::DeleteObject(const std::string& key) {
  LOCKSTEP_RETURN_IF_ERROR(send_request_());
  bucket_.objects.erase(key);
  return absl::OkStatus();
}

std::chrono::system_clock::time_point SimulatedStore::GetStoreTime() const {
  return std::chrono::system_clock::time_point(kClockRate *
                                               scheduler_.GetTime().time_since_epoch());
}

}  // namespace lockstep::simulation
