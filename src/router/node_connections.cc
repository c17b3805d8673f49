#include "router/node_connections.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "common/metrics.h"

namespace lockstep::router {

void NodeConnections::SetRoutes(RoutesPointer routes) {
  for (NodeIndex node = 0; node < links_.size(); ++node) {
    if (routes->nodes[node].query_address != routes_->nodes[node].query_address) {
      CloseConnection(node);
    }
  }
  routes_ = std::move(routes);
  links_.resize(routes_->nodes.size());
  if (local_node_ != nullptr) local_index_ = FindNodeByAddress(*routes_, local_address_);
}

void NodeConnections::AttachLocalNode(query::LocalNode& node, std::string query_address) {
  local_node_ = &node;
  local_address_ = std::move(query_address);
  node.ConnectRouter([this](const internal::ReplyFrame& frame) {
    if (local_index_) handlers_.on_frame(*local_index_, frame);
  });
}

void NodeConnections::SendFrame(NodeIndex node, const internal::RequestFrame& frame) {
  if (node == local_index_) return local_node_->SubmitFrame(frame);
  if (links_[node].connection == nullptr) OpenConnection(node);
  if (frames::FrameConnection* connection = links_[node].connection.get()) {
    connection->SendFrame(frame);
  }
}

void NodeConnections::FetchTable(NodeIndex node) {
  options_.fetch_table(routes_->nodes[node].peer_address);
}

void NodeConnections::OpenConnection(NodeIndex node) {
  const absl::StatusOr<Address> address = ParseAddress(routes_->nodes[node].query_address);
  if (!address.ok()) {
    // Posted, because the caller is the engine, which the handler calls.
    boost::asio::post(context_,
                      [this, node, status = address.status()] { FailConnection(node, status); });
    return;
  }
  links_[node].connection = frames::FrameConnection::Connect(
      context_, *address, options_.connection,
      {.on_frame = [this, node](std::string_view payload) { ReceiveFrame(node, payload); },
       .on_close = [this, node](const absl::Status& status) { FailConnection(node, status); }});
  internal::RequestFrame greeting;
  greeting.set_table_number(routes_->table->number());
  greeting.set_peer_address(options_.own_peer_address);
  links_[node].connection->SendFrame(greeting);
}

void NodeConnections::ReceiveFrame(NodeIndex node, std::string_view payload) {
  if (!reply_frame_.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return FailConnection(node, absl::DataLossError("a reply frame is malformed"));
  }
  links_[node].has_logged_failure = false;
  handlers_.on_frame(node, reply_frame_);
}

void NodeConnections::CloseConnection(NodeIndex node) {
  if (const auto connection = std::exchange(links_[node].connection, nullptr)) connection->Close();
}

void NodeConnections::FailConnection(NodeIndex node, const absl::Status& status) {
  if (!std::exchange(links_[node].has_logged_failure, true)) {
    spdlog::warn("no connection to node {:?}: {}", routes_->nodes[node].name, status);
    GetCounter("lockstep_router_node_disconnects_total", "Connections to nodes that were lost.")
        .Increment();
  }
  CloseConnection(node);
  handlers_.on_disconnect(node);
}

}  // namespace lockstep::router
