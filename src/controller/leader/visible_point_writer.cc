#include "controller/leader/visible_point_writer.h"

#include <algorithm>

#include "change_log/history.h"
#include "cluster/etcd/keys.h"

namespace lockstep::controller {
namespace {

constexpr Duration kMirrorTimeout = std::chrono::seconds(1);

}  // namespace

absl::StatusOr<EtcdView> VisiblePointWriter::RaisePoint(uint64_t position,
                                                        const LogReader& read_log) {
  uint64_t pending_position = pending_position_;
  while (pending_position < position &&
         !pending_position_.compare_exchange_weak(pending_position, position)) {
  }
  const TaskMutexLock lock(&write_mutex_);
  // In this order, the leader key of the view is not that of a successor.
  EtcdView view = mirror_.GetView();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto log, read_log());
  const internal::LogHistory& history = log->history();
  // After a restore of the store, the key may hold a lost entry.
  if (view.visible_point.position() >= position &&
      change_log::ContainsPoint(history, view.visible_point)) {
    return view;
  }
  const uint64_t highest_position = std::max(position, pending_position_.exchange(0));
  if (highest_position > history.end().position()) {
    return absl::UnavailableError(fmt::format("the change log ends at position {}, before {}",
                                              history.end().position(), highest_position));
  }
  const absl::StatusOr<int64_t> revision =
      coordinator_.PutIf({{cluster::kLeaderKey, view.leader.revision},
                          {cluster::kVisiblePointKey, view.visible_point_revision}},
                         {cluster::kVisiblePointKey,
                          change_log::GetPoint(history, highest_position).SerializeAsString()});
  if (!revision.ok()) {
    return absl::UnavailableError(
        fmt::format("cannot write the visible position to etcd: {}", revision.status()));
  }
  if (!mirror_.WaitForRevision(*revision, kMirrorTimeout, {})) {
    return absl::UnavailableError(
        fmt::format("the watch of etcd has not reached revision {}", *revision));
  }
  return mirror_.GetView();
}

}  // namespace lockstep::controller
