#include "cluster/runtime.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "cluster/blobs/loaded_manifest.h"
#include "cluster/etcd/keys.h"
#include "cluster/membership/table_file.h"
#include "common/digest.h"
#include "common/process.h"
#include "net/acceptor.h"
#include "store/store.h"

namespace lockstep::cluster {
namespace {

constexpr Duration kPeerCallGracePeriod = std::chrono::milliseconds(100);
constexpr size_t kInstanceIdLength = 16;
constexpr Duration kHttpDrainTimeout = std::chrono::seconds(10);

// See Runtime::ChooseQueryPort.
uint16_t ChoosePort(const ServerOptions& server, uint16_t configured_port,
                    const std::string& (internal::NodeEntry::*get_address)() const) {
  if (configured_port != 0) return configured_port;
  const internal::RoutingTable table =
      LoadSavedTable(server.data_directory).value_or(internal::RoutingTable());
  const internal::NodeEntry* node = FindNode(table, server.name);
  if (node == nullptr) return 0;
  const uint16_t port = ParseAddress((node->*get_address)()).value_or(Address()).port;
  boost::asio::io_context context;
  return Acceptor::Open(context, server.GetListenAddress(port)).ok() ? port : 0;
}

// After a restore of the store, the cache may have the only copy of the saved list's blobs.
void PinBlocklistBlobs(const internal::RoutingTable& list, BlobCache& cache) {
  std::set<std::string> digests;
  for (const internal::BlobReference& blob : ListBlocklistBlobs(GetBlocklistRecord(list))) {
    digests.insert(blob.digest());
  }
  cache.SetPinnedDigests(std::move(digests));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Runtime>> Runtime::Open(RuntimeOptions options) {
  LOCKSTEP_ASSIGN_OR_RETURN(File lock, LockDirectory(options.server.data_directory));
  LOCKSTEP_ASSIGN_OR_RETURN(auto store, store::OpenStore(options.server.store_uri));
  std::unique_ptr<Runtime> runtime(
      new Runtime(std::move(options), std::move(lock), std::move(store)));
  const ServerOptions& server = runtime->GetServerOptions();
  const uint16_t peer_port =
      ChoosePort(server, runtime->options_.peer_port, &internal::NodeEntry::grpc_address);
  LOCKSTEP_ASSIGN_OR_RETURN(
      runtime->peer_server_,
      StartGrpcServer(server.GetListenAddress(peer_port), server.security, Audience::kCluster,
                      [&](grpc::ServerBuilder& builder) {
                        builder.RegisterService(&runtime->peer_service_);
                        builder.RegisterService(&runtime->diagnostic_service_);
                      }));
  return runtime;
}

Runtime::Runtime(RuntimeOptions options, File directory_lock, std::unique_ptr<store::Store> store)
    : options_(std::move(options)),
      directory_lock_(std::move(directory_lock)),
      store_(std::move(store)),
      blob_cache_(options_.server.data_directory / "blobs", *store_, options_.server.security),
      peer_service_([this] { return has_joined_ ? GetTable() : nullptr; }, blob_cache_,
                    std::bind_front(&Runtime::PaceUpload, this),
                    [this] { return blocklist_follower_->GetVerifiedList(); }) {
  blocklist_follower_.emplace(MakeBlocklistSources(), [this](const auto& list, bool is_verified) {
    for (Role* role : roles_) role->AdoptBlocklist(list, is_verified);
  });
}

Runtime::~Runtime() { StopPeerService(); }

absl::Status Runtime::RunRoles(std::vector<Role*> roles, const std::stop_token& stop_token) {
  roles_ = std::move(roles);
  absl::Status status = StartRoles();
  if (status.ok()) {
    WaitForStop(stop_token);
    spdlog::info("draining the queries in flight");
    for (Role* role : roles_) role->AnnounceStop();
    if (!WasInterrupted()) SleepFor(options_.drain_delay, {});
    const TimePoint deadline = Clock::now() + kHttpDrainTimeout;
    for (Role* role : roles_) role->DrainQueries();
    http_server_->DrainCalls(deadline);
  }
  store_->BeginShutdown();
  http_server_.reset();
  StopPeerService();
  for (Role* role : roles_) role->StopServing();
  {
    const absl::MutexLock lock(&mutex_);
    has_joined_ = false;
  }
  // The lease ends only now that no query can start.
  member_.reset();
  blocklist_follower_.reset();
  return status;
}

BlocklistSources Runtime::MakeBlocklistSources() {
  const ServerOptions& server = options_.server;
  const auto load_blob = [&](const internal::BlobReference& blob,
                             const internal::RoutingTable& table) -> absl::StatusOr<std::string> {
    // Peers learn of a change at the same time, and one that is paused would delay a takedown,
    // so they are asked only when the store fails.
    absl::StatusOr<LoadedBlob> loaded = blob_cache_.LoadBlob({blob});
    if (!loaded.ok()) loaded = blob_cache_.LoadBlob({blob, ChoosePeers(table, server.name)});
    LOCKSTEP_RETURN_IF_ERROR(loaded.status());
    return std::string(loaded->buffer.GetStringView());
  };
  BlocklistSources sources{GetThreadScheduler(), *store_, load_blob, [&](const auto& address) {
                             return FetchPeerBlocklist(address, server.security);
                           }};
  sources.report_lost_takedowns = [this](std::string report) {
    const absl::MutexLock lock(&mutex_);
    if (!has_joined_) return absl::UnavailableError("the process has not joined the cluster");
    // A node and a router on one host have the same default name.
    member_->PublishReport(fmt::format("{}{}/", kLostTakedownsKeyPrefix, GetPeerAddress()),
                           std::move(report));
    return absl::OkStatus();
  };
  const std::filesystem::path directory = server.data_directory / "blocklist";
  if (const auto list = LoadSavedTable(directory); list.ok()) PinBlocklistBlobs(*list, blob_cache_);
  const auto save_list = [this, directory](const internal::RoutingTable& list) {
    LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(directory));
    LOCKSTEP_RETURN_IF_ERROR(SaveTable(directory, list));
    PinBlocklistBlobs(list, blob_cache_);
    return absl::OkStatus();
  };
  sources.saved_list = {std::bind_front(LoadSavedTable, directory), save_list};
  return sources;
}

absl::Status Runtime::StartRoles() {
  const ServerOptions& server = options_.server;
  LOCKSTEP_ASSIGN_OR_RETURN(member_,
                            Member::Start({.server = server,
                                           .is_router = options_.has_router,
                                           .on_table = std::bind_front(&Runtime::AdoptTable, this),
                                           .is_server = options_.is_server}));
  has_joined_ = true;
  std::vector<HttpRoute> routes;
  for (Role* role : roles_) {
    LOCKSTEP_RETURN_IF_ERROR(role->StartServing());
    std::ranges::move(role->ListHttpRoutes(), std::back_inserter(routes));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      http_server_, HttpServer::Start({.address = server.GetListenAddress(server.http_port),
                                       .security = server.security,
                                       .routes = std::move(routes),
                                       .check_readiness = [this] { return CheckReadiness(); },
                                       .thread_count = options_.http_thread_count}));
  spdlog::info("{:?} serves HTTP on port {}", server.name, http_server_->GetPort());
  return absl::OkStatus();
}

std::string Runtime::GetPeerAddress() const {
  return options_.server.GetAdvertisedAddress(peer_server_.port);
}

std::string Runtime::LoadInstanceId() const {
  // Not the content of a file, which a copy of the directory would share. The lock of one inode
  // excludes other processes only under one kernel.
  const absl::StatusOr<std::string> boot_id = ReadFile("/proc/sys/kernel/random/boot_id");
  struct stat directory{};
  if (!boot_id.ok() || boot_id->empty() ||
      fstat(directory_lock_.GetDescriptor(), &directory) != 0) {
    return "";
  }
  const std::string lock_id =
      fmt::format("{} {} {}", directory.st_dev, directory.st_ino, options_.server.name);
  // IsSameRouter recognizes a reboot by the first part.
  return fmt::format("{}/{}", ComputeDigest(*boot_id).substr(0, kInstanceIdLength / 2),
                     ComputeDigest(lock_id).substr(0, kInstanceIdLength / 2));
}

uint16_t Runtime::ChooseQueryPort(uint16_t configured_port) const {
  return ChoosePort(options_.server, configured_port, &internal::NodeEntry::query_address);
}

void Runtime::CatchUpFromPeer(const std::string& peer_address) {
  if (has_joined_) member_->CatchUpFromPeer(peer_address);
}

void Runtime::AdoptTable(const TablePointer& table) {
  {
    const absl::MutexLock lock(&mutex_);
    table_ = table;
  }
  for (Role* role : roles_) role->AdoptTable(table);
  blocklist_follower_->FollowTable(table);
}

TablePointer Runtime::GetTable() const {
  const absl::MutexLock lock(&mutex_);
  return table_;
}

void Runtime::PaceUpload(size_t chunk_bytes) {
  if (!has_joined_) return;
  for (Role* role : roles_) role->PaceUpload(chunk_bytes);
}

absl::Status Runtime::CheckReadiness() const {
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterConflict(*GetTable()));
  for (const Role* role : roles_) LOCKSTEP_RETURN_IF_ERROR(role->CheckReadiness());
  // While the store fails, a rolling restart must leave a node that can verify the routers' lists.
  if (GetTable()->epoch() > 0 && blocklist_follower_->IsVerificationPending()) {
    return absl::UnavailableError("the process is verifying its blocklist");
  }
  return absl::OkStatus();
}

std::vector<DiagnosticHandler*> Runtime::ListDiagnosticHandlers() const {
  if (!has_joined_) return {};
  return {roles_.begin(), roles_.end()};
}

void Runtime::StopPeerService() {
  if (const auto server = std::move(peer_server_.server)) {
    StopGrpcServer(*server, kPeerCallGracePeriod);
  }
}

}  // namespace lockstep::cluster
