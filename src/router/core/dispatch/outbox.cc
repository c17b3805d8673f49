#include "router/core/dispatch/outbox.h"

#include <algorithm>

#include "cluster/cluster_hash.h"

namespace lockstep::router {
namespace {

constexpr Duration kMaxCancellationDelay = std::chrono::milliseconds(10);

}  // namespace

void Outbox::SetRoutes(const Routes& routes) {
  table_number_ = routes.table->number();
  cluster_hash_ = cluster::HashClusterIdentity(*routes.table);
}

void Outbox::SendBatch(NodeIndex node, internal::RequestFrame& frame) {
  frame.clear_cancelled_request_ids();
  if (const auto pending = cancellations_.extract(node)) {
    frame.mutable_cancelled_request_ids()->Add(pending.mapped().begin(), pending.mapped().end());
  }
  if (cancellations_.empty()) flush_time_ = TimePoint::max();
  ++statistics_.frame_count;
  SendFrame(node, frame);
}

void Outbox::SendPing(NodeIndex node, const std::string& requested_manifest_digest) {
  internal::RequestFrame ping;
  ping.set_requested_manifest_digest(requested_manifest_digest);
  SendFrame(node, ping);
}

void Outbox::SendFrame(NodeIndex node, internal::RequestFrame& frame) {
  frame.set_table_number(table_number_);
  frame.set_cluster_hash(cluster_hash_);
  frame.clear_oldest_pinned_log_position();
  if (oldest_pin_) frame.set_oldest_pinned_log_position(*oldest_pin_);
  transport_.SendFrame(node, frame);
}

void Outbox::AddCancellation(NodeIndex node, uint64_t request_id, TimePoint now) {
  cancellations_[node].push_back(request_id);
  flush_time_ = std::min(flush_time_, now + kMaxCancellationDelay);
}

void Outbox::FlushCancellations(TimePoint now) {
  if (now < flush_time_) return;
  flush_time_ = TimePoint::max();
  internal::RequestFrame frame;
  while (!cancellations_.empty()) SendBatch(cancellations_.begin()->first, frame);
}

}  // namespace lockstep::router
