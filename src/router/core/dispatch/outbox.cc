#include "router/core/dispatch/outbox.h"

#include <algorithm>

#include "cluster/cluster_hash.h"

namespace lockstep::router {
namespace {

// Keeps frames far below the transport's limit.
constexpr size_t kTargetFrameBytes = 1 << 20;
constexpr Duration kMaxCancellationDelay = std::chrono::milliseconds(10);

}  // namespace

void Outbox::SetRoutes(const Routes& routes) {
  table_number_ = routes.table->number();
  cluster_hash_ = cluster::HashClusterIdentity(*routes.table);
  frames_.resize(routes.nodes.size());
}

Outbox::PendingFrame& Outbox::OpenFrame(NodeIndex node) {
  PendingFrame& frame = frames_[node];
  if (frame.size_bytes == 0) pending_nodes_.push_back(node);
  return frame;
}

internal::SubQuery& Outbox::AddSubQuery(NodeIndex node, size_t size_bytes) {
  if (frames_[node].size_bytes >= kTargetFrameBytes) SendFrame(node);
  PendingFrame& frame = OpenFrame(node);
  frame.size_bytes += size_bytes;
  return *frame.message.add_queries();
}

void Outbox::AddCancellation(NodeIndex node, uint64_t request_id) {
  PendingFrame& frame = OpenFrame(node);
  frame.size_bytes += sizeof request_id;
  frame.message.add_cancelled_request_ids(request_id);
}

void Outbox::DiscardFrame(NodeIndex node) {
  frames_[node].message.Clear();
  frames_[node].size_bytes = 0;
}

void Outbox::WriteHeader(internal::RequestFrame& frame) const {
  frame.set_table_number(table_number_);
  frame.set_cluster_hash(cluster_hash_);
  if (oldest_pin_) frame.set_oldest_pinned_log_position(*oldest_pin_);
}

void Outbox::SendPing(NodeIndex node, const std::string& requested_manifest_digest) {
  internal::RequestFrame ping;
  WriteHeader(ping);
  ping.set_requested_manifest_digest(requested_manifest_digest);
  transport_.SendFrame(node, ping);
}

void Outbox::SendFrame(NodeIndex node) {
  if (frames_[node].size_bytes == 0) return;
  WriteHeader(frames_[node].message);
  transport_.SendFrame(node, frames_[node].message);
  ++statistics_.frame_count;
  DiscardFrame(node);
}

void Outbox::SendFrames(TimePoint now) {
  std::erase_if(pending_nodes_, [&](NodeIndex node) {
    if (now >= flush_time_ || !frames_[node].message.queries().empty()) SendFrame(node);
    return frames_[node].size_bytes == 0;
  });
  flush_time_ = pending_nodes_.empty() ? TimePoint::max()
                                       : std::min(flush_time_, now + kMaxCancellationDelay);
}

}  // namespace lockstep::router
