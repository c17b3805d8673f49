#include "server/server.h"

namespace lockstep::server {

absl::Status RunServer(const ServerOptions& server, uint16_t peer_port,
                       const router::RouterOptions& router_options,
                       const node::NodeOptions& node_options, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto runtime,
                            cluster::Runtime::Open({.server = server,
                                                    .peer_port = peer_port,
                                                    .has_router = true,
                                                    .is_server = true,
                                                    .http_thread_count = node_options.thread_count,
                                                    .drain_delay = router_options.drain_delay}));
  // The node outlives the router, whose event loops may still hold tasks that pin its replicas.
  const std::unique_ptr<node::Node> node = node::Node::Create(node_options, *runtime);
  // The node retains every blob that the router needs.
  router::Router router(router_options, *runtime, /*trims_blob_cache=*/false);
  LOCKSTEP_RETURN_IF_ERROR(router.StartWorkers());

  const auto workers = router.GetWorkers();
  std::vector<boost::asio::io_context*> contexts;
  for (const auto& worker : workers) contexts.push_back(&worker->GetContext());
  LOCKSTEP_ASSIGN_OR_RETURN(node::QueryServer* const query_server,
                            node->StartQueryServer(std::move(contexts)));
  for (size_t index = 0; index < workers.size(); ++index) {
    workers[index]->AttachLocalNode(query_server->GetLocalNode(index),
                                    server.GetAdvertisedAddress(query_server->GetPort()));
  }
  // The router stops first, which ends the threads that use the query server.
  return runtime->RunRoles({&router, node.get()}, stop_token);
}

}  // namespace lockstep::server
