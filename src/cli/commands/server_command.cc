// The commands that serve queries: `server`, and its two roles alone.

#include <algorithm>
#include <memory>

#include "cli/command.h"
#include "cli/flags/role_flags.h"
#include "common/process.h"
#include "server/server.h"

namespace lockstep::cli {
namespace {

struct Options {
  ServerOptions server;
  uint16_t peer_port = 0;
  router::RouterOptions router;
  node::NodeOptions node = {.thread_count = GetAvailableCoreCount()};
};

CommandRunner ConfigureServer(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  AddServerFlags(command, options->server);
  AddThreadCountFlag(command, options->node.thread_count, "Cores to route and search on");
  AddNodeFlags(command, options->node);
  AddRouterFlags(command, options->peer_port, options->router);
  return [options] {
    LOCKSTEP_RETURN_IF_ERROR(CompleteServerOptions(options->server));
    LOCKSTEP_RETURN_IF_ERROR(ValidateNodeOptions(options->node));
    // Fewer event loops gather larger batches, and each has a connection to every node.
    constexpr uint32_t kThreadsPerLoop = 3;
    options->router.thread_count =
        (options->node.thread_count + kThreadsPerLoop - 1) / kThreadsPerLoop;
    return server::RunServer(options->server, options->peer_port, options->router, options->node,
                             GetShutdownToken());
  };
}

CommandRunner ConfigureNode(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  AddServerFlags(command, options->server);
  AddThreadCountFlag(command, options->node.thread_count, "Cores to search on");
  AddNodeFlags(command, options->node);
  return [options] {
    LOCKSTEP_RETURN_IF_ERROR(CompleteServerOptions(options->server));
    LOCKSTEP_RETURN_IF_ERROR(ValidateNodeOptions(options->node));
    return node::RunNode(options->server, options->node, GetShutdownToken());
  };
}

CommandRunner ConfigureRouter(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  // Fewer threads gather larger batches, and each thread has a connection to every node.
  options->router.thread_count = std::min(GetAvailableCoreCount(), 4U);
  AddServerFlags(command, options->server);
  AddThreadCountFlag(command, options->router.thread_count, "Event-loop threads");
  AddRouterFlags(command, options->peer_port, options->router);
  return [options] {
    LOCKSTEP_RETURN_IF_ERROR(CompleteServerOptions(options->server));
    return router::RunRouter(options->server, options->peer_port, options->router,
                             GetShutdownToken());
  };
}

const Command kServerCommand("server", "Run a router and a node in one process", ConfigureServer);
const Command kNodeCommand("node", "Run a node, which holds replicas and searches them",
                           ConfigureNode);
const Command kRouterCommand("router", "Run a router, which serves the search and write API",
                             ConfigureRouter);

}  // namespace
}  // namespace lockstep::cli
