#pragma once

#include <string>
#include <utility>

#include "common/status.h"
#include "controller/core/observations.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// The next table while it is being computed, with everything that its editors read.
struct TableUpdate {
  // Already has the next number.
  internal::RoutingTable table;
  const Reports& reports;
  const Observations& observations;
  const CoreOptions& options;
  TimePoint now;
  int64_t wall_time_ms = 0;
  const internal::LogState& log;
  bool is_log_writable = true;
  // See Decision::must_be_logged.
  bool must_be_logged = false;
  // The alias whose versions and rollouts the editors act on.
  std::string alias_name{cluster::kDefaultAlias};

  cluster::Alias GetAlias() const { return {table, alias_name}; }
  const internal::ControllerState& GetState() const { return table.controller(); }
  internal::ControllerState& GetMutableState() { return *table.mutable_controller(); }
};

using CommandResult = absl::StatusOr<v1::CommandResponse>;

inline v1::CommandResponse MakeResponse(uint64_t rollout_id, std::string message = "") {
  v1::CommandResponse response;
  response.set_rollout_id(rollout_id);
  response.set_message(std::move(message));
  return response;
}

// Keeps the last `max_size` elements.
template <typename Message>
void TrimOldest(google::protobuf::RepeatedPtrField<Message>& messages, int max_size) {
  if (messages.size() > max_size) messages.DeleteSubrange(0, messages.size() - max_size);
}

}  // namespace lockstep::controller
