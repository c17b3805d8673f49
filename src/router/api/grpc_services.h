#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/grpc_server/session.h"
#include "router/routes_source.h"
#include "router/worker.h"

namespace lockstep::router {

// SearchService, health checking and reflection for the connections of one worker. Used on that
// worker's thread only.
class GrpcServices {
 public:
  // The references must stay valid until the worker has stopped.
  GrpcServices(Worker& worker, const RoutesSource& routes_source, const std::string& token);

  const std::shared_ptr<const rpc::MethodTable>& GetMethods() const { return methods_; }

  // Sends what has changed to the calls of WatchEpoch and of the health service's Watch.
  void NotifyWatchers();
  // Reports NOT_SERVING from now on, and ends all watches.
  void StartDraining();

 private:
  struct Watcher {
    rpc::Call call;
    bool watches_health = false;
    // The serialized message that was sent last.
    std::optional<std::string> sent;
  };

  absl::Status StartSearch(bool is_batch, const rpc::Request& request);
  absl::Status AnswerGetEpoch(const rpc::Request& request) const;
  absl::Status AnswerHealth(bool is_watch, const rpc::Request& request);
  absl::Status AddWatcher(Watcher watcher);
  void NotifyWatcher(Watcher& watcher) const;
  bool IsServing() const { return !is_draining_ && routes_source_.GetRevision() > 0; }

  Worker& worker_;
  const RoutesSource& routes_source_;
  std::shared_ptr<const rpc::MethodTable> methods_;
  std::vector<Watcher> watchers_;
  bool is_draining_ = false;
};

}  // namespace lockstep::router
