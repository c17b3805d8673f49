#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/log_dispatcher.h"
#include "cluster/membership/member.h"
#include "simulation/processes/simulated_etcd.h"
#include "simulation/processes/simulated_network.h"
#include "simulation/processes/simulated_store.h"

namespace lockstep::simulation {

// What a process reaches over the network, apart from the query path.
struct Services {
  Scheduler& scheduler;
  SimulatedEtcd& etcd;
  Bucket& bucket;
  const MemberMap& members;
  const ProcessMap& processes;

  auto MakeLogConnector(Incarnation& client) const {
    return [&client, &servers = processes](const std::string& address) {
      return ConnectLogSource(client, *servers.at(address));
    };
  }
};

// The real cluster::Member and change_log::LogFollower of a node or a router, on a simulated
// disk.
class SimulatedMember : public Process {
 public:
  SimulatedMember(const Services& services, std::string name, bool is_router)
      : Process(services.scheduler, std::move(name)), services_(services), is_router_(is_router) {}

  // Never null.
  const cluster::TablePointer& GetTable() const { return table_; }
  // Null until the follower has read its disk.
  const cluster::BlocklistPointer& GetBlocklist() const { return blocklist_; }
  // Never null.
  const change_log::FollowerStatusPointer& GetLogStatus() const { return log_status_; }
  absl::StatusOr<std::shared_ptr<change_log::LogSource>> GetLogSource() final { return follower_; }
  // Returns whether this incarnation's report is in etcd under its own lease.
  bool IsRegistered() const;
  void CatchUpFromPeer(const SimulatedMember& peer);

 protected:
  // Creates the role's state, or discards it.
  virtual void StartRole() = 0;
  virtual void StopRole() = 0;
  // Called after each change of the table or of the blocklist.
  virtual void ApplyTable() = 0;
  virtual std::string SerializeReport() = 0;
  // The calls of a change_log::LogSubscriber. The last one may block.
  virtual void ResetLog() {}
  virtual void ApplyEntry(const change_log::Entry& /*entry*/) {}
  virtual void HandleLogStatus(change_log::LogFollower& follower, Incarnation& incarnation) = 0;

  // Schedules SerializeReport.
  void PublishReport();

 private:
  class Consumer;
  struct Disk {
    std::optional<internal::RoutingTable> table;
    // A crashed incarnation may still read the one that it had.
    std::shared_ptr<Bucket> log = std::make_shared<Bucket>();
  };

  void HandleStart() final;
  void RunMainTask(Incarnation& incarnation, const std::stop_token& stop_token) final;
  void HandleCrash(bool loses_disk) final;
  const char* GetKeyPrefix() const;

  const Services services_;
  const bool is_router_;
  Disk disk_;
  cluster::TablePointer table_ = std::make_shared<internal::RoutingTable>();
  cluster::BlocklistPointer blocklist_;
  change_log::FollowerStatusPointer log_status_ = std::make_shared<change_log::FollowerStatus>();
  // These belong to the main task, and are valid while `member_` is set.
  cluster::Member* member_ = nullptr;
  const SimulatedCoordinator* coordinator_ = nullptr;
  std::shared_ptr<change_log::LogFollower> follower_;
  bool is_report_scheduled_ = false;
};

}  // namespace lockstep::simulation
