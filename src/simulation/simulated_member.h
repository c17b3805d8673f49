#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/blocklist/blocklist_follower.h"
#include "cluster/membership/member.h"
#include "simulation/simulated_etcd.h"
#include "simulation/simulated_store.h"

namespace lockstep::simulation {

// What a process reaches over the network, apart from the query path.
struct Services {
  Scheduler& scheduler;
  SimulatedEtcd& etcd;
  Bucket& bucket;
  const MemberMap& members;
};

// The real cluster::Member and cluster::BlocklistFollower of a node or a router, on a simulated
// disk.
class SimulatedMember : public Process {
 public:
  SimulatedMember(const Services& services, std::string name, bool is_router)
      : Process(services.scheduler, std::move(name)), services_(services), is_router_(is_router) {}

  // Never null.
  const cluster::TablePointer& GetTable() const { return table_; }
  // Null until the first list has been loaded.
  const std::shared_ptr<const cluster::Blocklist>& GetBlocklist() const { return blocklist_; }
  // Returns whether this incarnation's report is in etcd under its own lease.
  bool IsRegistered() const;
  absl::StatusOr<std::string> ReadCachedBlob(const internal::BlobReference& blob) const;
  absl::StatusOr<internal::RoutingTable> GetVerifiedBlocklist() const;
  void CatchUpFromPeer(const SimulatedMember& peer);

 protected:
  // Creates the role's state, or discards it.
  virtual void StartRole() = 0;
  virtual void StopRole() = 0;
  // Called after each change of the table or of the blocklist.
  virtual void ApplyTable() = 0;
  virtual std::string SerializeReport() = 0;

  // Schedules SerializeReport.
  void PublishReport();

 private:
  struct Disk {
    std::optional<internal::RoutingTable> table;
    std::optional<internal::RoutingTable> blocklist;
    // By digest.
    std::map<std::string, std::string> blobs;
  };

  void HandleStart() final;
  void RunMainTask(Incarnation& incarnation, const std::stop_token& stop_token) final;
  void HandleCrash(bool loses_disk) final;
  const char* GetKeyPrefix() const;

  const Services services_;
  const bool is_router_;
  Disk disk_;
  cluster::TablePointer table_ = std::make_shared<internal::RoutingTable>();
  std::shared_ptr<const cluster::Blocklist> blocklist_;
  // These belong to the main task, and are valid while `member_` is set.
  cluster::Member* member_ = nullptr;
  const SimulatedCoordinator* coordinator_ = nullptr;
  const cluster::BlocklistFollower* follower_ = nullptr;
  bool is_report_scheduled_ = false;
};

}  // namespace lockstep::simulation
