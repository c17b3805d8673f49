#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/frames/frame_connection.h"
#include "query/local_node.h"
#include "router/core/dispatch/outbox.h"

namespace lockstep::router {

struct NodeConnectionOptions {
  frames::ConnectionOptions connection;
  // This router's PeerService, from which a node without etcd can fetch the table.
  std::string own_peer_address;
  // Called with the address of a node's PeerService. Must not block.
  std::function<void(const std::string&)> fetch_table;
};

// One thread's connections to the nodes, each opened by the first frame for it. Not thread-safe.
class NodeConnections final : public NodeTransport {
 public:
  struct Handlers {
    std::function<void(NodeIndex, const internal::ReplyFrame&)> on_frame;
    std::function<void(NodeIndex)> on_disconnect;
  };

  NodeConnections(boost::asio::io_context& context, NodeConnectionOptions options,
                  Handlers handlers)
      : context_(context), options_(std::move(options)), handlers_(std::move(handlers)) {}

  // Closes, without calling a handler, the connections to addresses that `routes` no longer has.
  void SetRoutes(RoutesPointer routes);

  // Frames for the node at `query_address` go to `node`. Must precede SetRoutes.
  void AttachLocalNode(query::LocalNode& node, std::string query_address);

  void SendFrame(NodeIndex node, const internal::RequestFrame& frame) override;
  void FetchTable(NodeIndex node) override;

 private:
  struct Link {
    std::shared_ptr<frames::FrameConnection> connection;
    // Failed attempts to reconnect are not logged.
    bool has_logged_failure = false;
  };

  void OpenConnection(NodeIndex node);
  void ReceiveFrame(NodeIndex node, std::string_view payload);
  void CloseConnection(NodeIndex node);
  void FailConnection(NodeIndex node, const absl::Status& status);

  boost::asio::io_context& context_;
  const NodeConnectionOptions options_;
  const Handlers handlers_;
  RoutesPointer routes_;
  query::LocalNode* local_node_ = nullptr;
  std::string local_address_;
  // Empty while the table does not list `local_address_`.
  std::optional<NodeIndex> local_index_;
  // Indexed by NodeIndex.
  std::vector<Link> links_;
  // Reused, so that parsing allocates nothing.
  internal::ReplyFrame reply_frame_;
};

}  // namespace lockstep::router
