#include "simulation/processes/simulated_member.h"

#include <map>

#include "absl/cleanup/cleanup.h"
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

// Passes the follower's calls on until the incarnation crashes.
class SimulatedMember::Consumer final : public cluster::LogConsumer {
 public:
  Consumer(SimulatedMember& member, Incarnation& incarnation)
      : member_(member), incarnation_(incarnation) {}

  void AdoptBlocklist(const cluster::BlocklistPointer& blocklist) override {
    if (!incarnation_.IsAlive()) return;
    member_.blocklist_ = blocklist;
    member_.ApplyTable();
  }
  void ResetLog(const internal::LogHistory& /*history*/) override {
    if (incarnation_.IsAlive()) member_.ResetLog();
  }
  void ApplyEntry(const change_log::EntryPointer& entry) override {
    if (incarnation_.IsAlive()) member_.ApplyEntry(*entry);
  }
  void UpdateLogStatus(const change_log::FollowerStatusPointer& status) override {
    if (!incarnation_.IsAlive()) return;
    const change_log::FollowerStatusPointer earlier = std::exchange(member_.log_status_, status);
    if (earlier->CanAnswer() != status->CanAnswer()) member_.ApplyTable();
    if (earlier->history.takedown_position() != status->history.takedown_position())
      member_.PublishReport();
    member_.HandleLogStatus(*member_.follower_, incarnation_);
  }

 private:
  SimulatedMember& member_;
  Incarnation& incarnation_;
};

bool SimulatedMember::IsRegistered() const {
  return coordinator_ != nullptr && coordinator_->HoldsKey(GetKeyPrefix() + GetName());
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
  if (!incarnation.IsAlive()) return;
  const auto coordinator =
      std::make_shared<SimulatedCoordinator>(services_.etcd, services_.members, *this, incarnation);
  SimulatedStore store(services_.bucket, GetScheduler(), incarnation);
  const std::shared_ptr<Bucket> log_disk = disk_.log;
  SimulatedStore local_store(*log_disk, GetScheduler(), [&] {
    return incarnation.IsAlive() ? absl::OkStatus() : absl::UnavailableError("the process crashed");
  });
  Consumer consumer(*this, incarnation);
  cluster::LogDispatcher dispatcher({&consumer});
  const auto follower =
      change_log::LogFollower::Start({.scheduler = incarnation,
                                      .store = store,
                                      .local_store = local_store,
                                      .cluster_name = ServerOptions().cluster_name,
                                      .node_name = is_router_ ? "" : GetName(),
                                      .connect = services_.MakeLogConnector(incarnation)},
                                     dispatcher);
  const absl::Cleanup stop_following = [&] { follower->StopFollowing(); };
  follower_ = follower;
  CallServer call_server(*this, incarnation);

  const auto on_table = [&](const cluster::TablePointer& table) {
    if (!incarnation.IsAlive()) return;
    table_ = table;
    follower->FollowTable(table);
    ApplyTable();
  };
  const auto member = cluster::Member::StartOn(coordinator, MakeStorage(disk_.table, incarnation),
                                               {.server = {.name = GetName()},
                                                .is_router = is_router_,
                                                .on_table = on_table,
                                                .decode_shared_table = DecodeSharedTable});
  if (!incarnation.IsAlive()) return;
  member_ = member.get();
  follower->FollowTable(table_);
  coordinator_ = coordinator.get();
  PublishReport();
  while (incarnation.SleepFor(1h, stop_token)) {
  }
}

void SimulatedMember::HandleCrash(bool loses_disk) {
  if (loses_disk) disk_ = {};
  member_ = nullptr;
  coordinator_ = nullptr;
  follower_.reset();
  blocklist_.reset();
  log_status_ = std::make_shared<change_log::FollowerStatus>();
  is_report_scheduled_ = false;
  StopRole();
}

const char* SimulatedMember::GetKeyPrefix() const {
  return is_router_ ? cluster::kRouterKeyPrefix : cluster::kNodeKeyPrefix;
}

}  // namespace lockstep::simulation
