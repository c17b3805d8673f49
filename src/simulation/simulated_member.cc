#include "simulation/simulated_member.h"

#include <map>

#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"

namespace lockstep::simulation {

using namespace std::chrono_literals;

namespace {

// Decoding and freeing a table in each of 1,000 members would take three quarters of a run.
cluster::TablePointer DecodeSharedTable(const std::string& value) {
  static std::map<std::string, std::weak_ptr<const internal::RoutingTable>> tables;
  cluster::TablePointer table = tables[value].lock();
  if (table != nullptr) return table;
  table = std::make_shared<const internal::RoutingTable>(cluster::DecodeTable(value).value());
  tables[value] = table;
  std::erase_if(tables, [](const auto& entry) { return entry.second.expired(); });
  return table;
}

cluster::TableStorage MakeStorage(std::optional<internal::RoutingTable>& file,
                                  Incarnation& incarnation) {
  return {.load_table = [&file]() -> absl::StatusOr<internal::RoutingTable> {
            if (!file) return absl::NotFoundError("no table was saved");
            return *file;
          },
          .save_table =
              [&file, &incarnation](const internal::RoutingTable& table) {
                if (incarnation.IsAlive()) file = table;
                return absl::OkStatus();
              }};
}

}  // namespace

bool SimulatedMember::IsRegistered() const {
  return coordinator_ != nullptr && coordinator_->HoldsKey(GetKeyPrefix() + GetName());
}

absl::StatusOr<std::string> SimulatedMember::ReadCachedBlob(
    const internal::BlobReference& blob) const {
  const auto entry = disk_.blobs.find(blob.digest());
  if (entry == disk_.blobs.end()) return absl::NotFoundError("the blob is not cached");
  return entry->second;
}

absl::StatusOr<internal::RoutingTable> SimulatedMember::GetVerifiedBlocklist() const {
  if (member_ == nullptr) return absl::UnavailableError("the process is starting");
  return follower_->GetVerifiedList();
}

void SimulatedMember::CatchUpFromPeer(const SimulatedMember& peer) {
  if (member_ != nullptr) member_->CatchUpFromPeer(peer.GetName());
}

void SimulatedMember::PublishReport() {
  if (std::exchange(is_report_scheduled_, true)) return;
  PostEvent(GetScheduler().DrawDuration(1ms, 200ms), [this] {
    is_report_scheduled_ = false;
    if (member_ != nullptr) member_->PublishReport(GetKeyPrefix(), SerializeReport());
  });
}

void SimulatedMember::HandleStart() {
  table_ = std::make_shared<internal::RoutingTable>();
  StartRole();
  ApplyTable();
  RepeatEvent(1s, [this] { PublishReport(); });
}

void SimulatedMember::RunMainTask(Incarnation& incarnation, const std::stop_token& stop_token) {
  const auto coordinator =
      std::make_shared<SimulatedCoordinator>(services_.etcd, services_.members, *this, incarnation);
  SimulatedStore store(services_.bucket, GetScheduler(), incarnation);
  const auto load_blob = [&](const internal::BlobReference& blob,
                             const internal::RoutingTable& table) {
    absl::StatusOr<std::string> content = ReadCachedBlob(blob);
    if (!content.ok()) content = store::ReadBlob(store, blob);
    for (int attempt = 0; attempt < 3 && !content.ok() && !table.nodes().empty(); ++attempt) {
      const auto index = static_cast<int>(GetScheduler().DrawIndex(table.nodes_size()));
      auto copy = coordinator->FetchPeerBlob(table.nodes(index).grpc_address(), blob);
      if (copy.ok()) content = std::move(copy);
    }
    if (content.ok() && incarnation.IsAlive()) disk_.blobs[blob.digest()] = *content;
    return content;
  };
  const auto report_lost_takedowns = [&](std::string report) {
    if (!incarnation.IsAlive() || member_ == nullptr) return absl::UnavailableError("no member");
    member_->PublishReport(cluster::kLostTakedownsKeyPrefix, std::move(report));
    return absl::OkStatus();
  };
  cluster::BlocklistFollower follower(
      {incarnation, store, load_blob,
       std::bind_front(&SimulatedCoordinator::FetchPeerBlocklist, coordinator.get()),
       MakeStorage(disk_.blocklist, incarnation), report_lost_takedowns},
      [&](cluster::BlocklistPointer blocklist, bool is_verified) {
        if (!incarnation.IsAlive()) return;
        blocklist_ = is_verified || !is_router_ ? std::move(blocklist) : nullptr;
        ApplyTable();
        PublishReport();
      });

  const auto on_table = [&](const cluster::TablePointer& table) {
    if (!incarnation.IsAlive()) return;
    table_ = table;
    follower.FollowTable(table);
    ApplyTable();
  };
  const auto member = cluster::Member::StartOn(coordinator, MakeStorage(disk_.table, incarnation),
                                               {.server = {.name = GetName()},
                                                .is_router = is_router_,
                                                .on_table = on_table,
                                                .decode_shared_table = DecodeSharedTable});
  if (!incarnation.IsAlive()) return;
  member_ = member.get();
  follower_ = &follower;
  coordinator_ = coordinator.get();
  PublishReport();
  while (incarnation.SleepFor(1h, stop_token)) {
  }
}

void SimulatedMember::HandleCrash(bool loses_disk) {
  if (loses_disk) disk_ = {};
  member_ = nullptr;
  coordinator_ = nullptr;
  blocklist_.reset();
  is_report_scheduled_ = false;
  StopRole();
}

const char* SimulatedMember::GetKeyPrefix() const {
  return is_router_ ? cluster::kRouterKeyPrefix : cluster::kNodeKeyPrefix;
}

}  // namespace lockstep::simulation
