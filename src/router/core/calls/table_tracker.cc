#include "router/core/calls/table_tracker.h"

#include <algorithm>

namespace lockstep::router {
namespace {

// A server that holds every shard would otherwise receive no frame from a peer.
constexpr Duration kPeerContactInterval = std::chrono::milliseconds(100);
// etcd normally delivers a table within this time, so a node is asked only after it.
constexpr Duration kCatchUpInterval = std::chrono::milliseconds(25);
// The time to live of a lease. Idle connections exchange a frame twice as often.
constexpr Duration kMaxContactGap = std::chrono::seconds(4);
// Once one peer has answered a survey, the silent ones get this long.
constexpr Duration kSurveyDuration = std::chrono::milliseconds(100);

}  // namespace

void TableTracker::SetTable(cluster::TablePointer table, TimePoint now) {
  table_ = std::move(table);
  if (!table_->nodes().empty()) StartSurveyIfDue(now);
}

void TableTracker::StartSurveyIfDue(TimePoint now) {
  if (now < contact_time_ + kMaxContactGap) return;
  survey_time_ = contact_time_ = now;
  monitor_.PingAllNodes(now);
}

bool TableTracker::MayBeStale(TimePoint now) {
  StartSurveyIfDue(now);
  if (!survey_time_) return false;
  const bool has_timed_out =
      last_frame_time_ > *survey_time_ && now >= *survey_time_ + kSurveyDuration;
  if (IsBehind() || (!has_timed_out && monitor_.AwaitsPeerSince(*survey_time_))) return true;
  survey_time_.reset();
  return false;
}

bool TableTracker::RecordFrame(NodeIndex node, TimePoint now) {
  // The local node shares this router's table, so only a peer can confirm it.
  if (node == monitor_.GetLocalNode() && table_->nodes_size() > 1) {
    if (now - last_frame_time_ > kPeerContactInterval) monitor_.PingSomeNodes(now);
    return false;
  }
  // The table of a node that cannot answer is unknown, so that node confirms nothing.
  if (!monitor_.GetState(node).log.can_answer) return survey_time_.has_value();
  StartSurveyIfDue(now);
  last_frame_time_ = contact_time_ = now;
  return std::exchange(awaits_confirmation_, false) || survey_time_.has_value();
}

uint64_t TableTracker::GetNewestNumber() const {
  const std::optional<NodeIndex> node = monitor_.FindNewestNode();
  return std::max(table_->number(), node ? monitor_.GetState(*node).table_number : 0);
}

bool TableTracker::ConfirmTable(TimePoint since, TimePoint now) {
  if (table_->nodes().empty()) return true;
  if (last_frame_time_ > since) return !IsBehind();
  if (!std::exchange(awaits_confirmation_, true)) monitor_.PingSomeNodes(now);
  return false;
}

void TableTracker::CatchUpWithNodes(bool has_waiting_calls, TimePoint now) {
  const bool is_behind = table_ != nullptr && IsBehind();
  if (!is_behind && !has_waiting_calls) {
    catch_up_time_ = TimePoint::max();
    awaits_confirmation_ = false;
    return;
  }
  if (is_behind && survey_time_ && catch_up_time_ == TimePoint::max()) catch_up_time_ = now;
  if (now >= catch_up_time_) {
    if (is_behind) {
      transport_.FetchTable(*monitor_.FindNewestNode());
      ++statistics_.catch_up_count;
    } else {
      // On an idle connection, the announced table number may be out of date.
      monitor_.PingSomeNodes(now);
    }
    catch_up_time_ = TimePoint::max();
  }
  catch_up_time_ = std::min(catch_up_time_, now + kCatchUpInterval);
}

}  // namespace lockstep::router
