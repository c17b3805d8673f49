#include "router/core/dispatch/outbox.h"

#include "cluster/cluster_hash.h"

namespace lockstep::router {

void Outbox::SetRoutes(const Routes& routes) {
  table_number_ = routes.table->number();
  cluster_hash_ = cluster::HashClusterIdentity(*routes.table);
}

void Outbox::SendBatch(NodeIndex node, internal::RequestFrame& frame) {
  frame.clear_cancelled_request_ids();
  if (const auto pending = cancellations_.extract(node)) {
    frame.mutable_cancelled_request_ids()->Add(pending.mapped().begin(), pending.mapped().end());
  }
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

void Outbox::FlushCancellations() {
  internal::RequestFrame frame;
  while (!cancellations_.empty()) SendBatch(cancellations_.begin()->first, frame);
}

}  // namespace lockstep::router
