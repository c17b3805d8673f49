#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lockstep/internal/frames.pb.h"
#include "router/core/reporting/statistics.h"
#include "router/core/routes.h"

namespace lockstep::router {

// The engine's side effects. No method may call the engine.
class NodeTransport {
 public:
  virtual ~NodeTransport() = default;

  // Opens a connection to the node if there is none. The owner passes what the node sends to
  // Engine::HandleFrame, and reports a failed or broken connection to Engine::HandleDisconnect.
  virtual void SendFrame(NodeIndex node, const internal::RequestFrame& frame) = 0;
  // Asks the node for its routing table.
  virtual void FetchTable(NodeIndex node) = 0;
};

// Completes and sends the frames to the nodes. Not thread-safe.
class Outbox {
 public:
  // The arguments must outlive the outbox.
  Outbox(NodeTransport& transport, Statistics& statistics)
      : transport_(transport), statistics_(statistics) {}

  void SetRoutes(const Routes& routes);
  uint64_t GetClusterHash() const { return cluster_hash_; }
  // For RequestFrame.oldest_pinned_log_position.
  void SetOldestPin(std::optional<uint64_t> position) { oldest_pin_ = position; }
  std::optional<uint64_t> GetOldestPin() const { return oldest_pin_; }

  // Sets the fields of `frame` that are not part of its batch.
  void SendBatch(NodeIndex node, internal::RequestFrame& frame);
  void SendPing(NodeIndex node, const std::string& requested_manifest_digest = "");

  // The cancellation joins a batch to the same node, if one precedes the next FlushCancellations.
  void AddCancellation(NodeIndex node, uint64_t request_id) {
    cancellations_[node].push_back(request_id);
  }
  void DiscardCancellations(NodeIndex node) { cancellations_.erase(node); }
  void FlushCancellations();

 private:
  void SendFrame(NodeIndex node, internal::RequestFrame& frame);

  NodeTransport& transport_;
  Statistics& statistics_;
  uint64_t table_number_ = 0;
  uint64_t cluster_hash_ = 0;
  std::optional<uint64_t> oldest_pin_;
  std::map<NodeIndex, std::vector<uint64_t>> cancellations_;
};

}  // namespace lockstep::router
