// What the router and the node of one process share.

#pragma once

#include <atomic>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "change_log/follower/log_follower.h"
#include "change_log/follower/log_service.h"
#include "cluster/blobs/blob_cache.h"
#include "cluster/diagnostic_service.h"
#include "cluster/log_dispatcher.h"
#include "cluster/membership/member.h"
#include "cluster/membership/rejoin_gate.h"
#include "cluster/membership/rejoin_service.h"
#include "cluster/peer_service.h"
#include "net/grpc.h"
#include "net/http/http_server.h"
#include "net/server_options.h"

namespace lockstep::cluster {

// A router or a node. Runtime::RunRoles calls the first five methods once each, in this order, and
// StopServing also after a failed start. The others are thread-safe. Those of LogConsumer may be
// called before StartServing, and are not called once StopServing starts.
class Role : public DiagnosticHandler, public LogConsumer {
 public:
  // The runtime has a member by now, and AdoptTable has had the first table if there is one.
  virtual absl::Status StartServing() = 0;
  virtual std::vector<HttpRoute> ListHttpRoutes() = 0;
  // Tells clients and other processes to use other replicas or routers, and keeps answering. Does
  // not block.
  virtual void AnnounceStop() = 0;
  // Waits, for a bounded time, until the queries in flight have finished.
  virtual void DrainQueries() = 0;
  // On return, no thread of the role runs a query or uses the member.
  virtual void StopServing() = 0;

  // See MemberOptions::on_table.
  virtual void AdoptTable(const TablePointer& table) = 0;
  // See MemberOptions::adopt_visible_point.
  virtual bool AdoptVisiblePoint(const internal::LogPoint& /*point*/) { return true; }
  virtual absl::Status CheckReadiness() const = 0;
  // See PeerService::ChunkCallback.
  virtual void PaceUpload(size_t /*chunk_bytes*/) {}
};

struct RuntimeOptions {
  ServerOptions server;
  // The port of PeerService; 0 takes a free one.
  uint16_t peer_port = 0;
  bool has_router = false;
  bool is_server = false;
  uint32_t http_thread_count = 1;
  // The time between Role::AnnounceStop and Role::DrainQueries. SIGINT skips it.
  Duration drain_delay{};
};

// Owns a process's data directory, blob cache, routing table, copy of the log, lease, PeerService
// and HTTP port. Thread-safe, apart from RunRoles.
class Runtime {
 public:
  static absl::StatusOr<std::unique_ptr<Runtime>> Open(RuntimeOptions options);
  ~Runtime();

  // Joins the cluster, serves until `stop_token` is stopped, drains and leaves. Each step visits
  // `roles` in order. Fails only during start-up. Call it once.
  absl::Status RunRoles(std::vector<Role*> roles, const std::stop_token& stop_token);

  const ServerOptions& GetServerOptions() const { return options_.server; }
  BlobCache& GetBlobCache() { return blob_cache_; }
  std::string GetPeerAddress() const;
  // Valid in every call that RunRoles makes to a role, and until it returns.
  change_log::LogFollower& GetLogFollower() const;
  // Returns `configured_port`, or in place of 0 the port at which the saved table lists this node,
  // if that is free: only a controller can publish another.
  uint16_t ChooseQueryPort(uint16_t configured_port) const;
  // Valid from Role::StartServing to Role::StopServing.
  Member& GetMember() { return *member_; }
  bool HasHeldLeaseSince(TimePoint time) const {
    return has_joined_ && member_->HasHeldLeaseSince(time);
  }
  RejoinGate& GetRejoinGate() { return rejoin_gate_; }
  // Member::CatchUpFromPeer, or nothing before the process has joined.
  void CatchUpFromPeer(const std::string& peer_address);

 private:
  Runtime(RuntimeOptions options, File directory_lock, std::unique_ptr<store::Store> store);

  bool HasNode() const { return options_.is_server || !options_.has_router; }
  void StartLogFollower();
  absl::StatusOr<std::shared_ptr<change_log::LogSource>> GetLogSource() const;
  absl::Status StartRoles();
  void AdoptTable(const TablePointer& table);
  void FollowTable(const TablePointer& table, uint64_t required_position);
  absl::StatusOr<uint64_t> RecordRestart(const internal::RestartedNode& node);
  TablePointer GetTable() const;
  void PaceUpload(size_t chunk_bytes);
  absl::Status CheckReadiness() const;
  std::vector<DiagnosticHandler*> ListDiagnosticHandlers() const;
  void StopPeerService();

  const RuntimeOptions options_;
  const File directory_lock_;
  const std::unique_ptr<store::Store> store_;
  BlobCache blob_cache_;
  mutable absl::Mutex mutex_;
  TablePointer table_ ABSL_GUARDED_BY(mutex_) = std::make_shared<const internal::RoutingTable>();
  std::vector<Role*> roles_;
  const std::unique_ptr<store::Store> local_store_;
  std::optional<LogDispatcher> log_dispatcher_;
  mutable absl::Mutex log_mutex_;
  std::shared_ptr<change_log::LogFollower> log_follower_ ABSL_GUARDED_BY(log_mutex_);
  std::unique_ptr<Member> member_;
  RejoinGate rejoin_gate_{options_.server, HasNode(), *store_,
                          std::bind_front(&Runtime::FollowTable, this)};
  RejoinService rejoin_service_{std::bind_front(&Runtime::RecordRestart, this)};
  // Publishes `roles_` and `member_` to the threads that started before them.
  std::atomic<bool> has_joined_ = false;
  PeerService peer_service_;
  DiagnosticService diagnostic_service_{std::bind_front(&Runtime::ListDiagnosticHandlers, this)};
  change_log::LogService log_service_{std::bind_front(&Runtime::GetLogSource, this)};
  GrpcServer peer_server_;
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace lockstep::cluster
