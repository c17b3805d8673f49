#pragma once

#include <string>

#include "simulation/model_etcd.h"

namespace lockstep::simulation {

// The protocol of cluster::Member: follows the table, keeps it on disk, and holds a lease.
class ModelMember : public Process {
 public:
  ModelMember(Scheduler& scheduler, ModelEtcd& etcd, std::string name);

  const cluster::TablePointer& GetTable() const { return table_; }
  // Returns whether this incarnation has taken a lease. One that it finds is its predecessor's.
  bool IsRegistered() const { return is_registered_; }
  void CatchUpFromPeer(ModelMember& peer);

 protected:
  void HandleStart() final;
  void HandleCrash(bool loses_disk) final;

  // Creates the role's state, or discards it.
  virtual void StartRole() = 0;
  virtual void StopRole() = 0;
  virtual void ApplyTable() = 0;
  // Writes the role's current report to etcd.
  virtual void WriteReport(ModelEtcd& etcd) = 0;

  // Schedules WriteReport.
  void PublishReport();

 private:
  void AdoptTable(const cluster::TablePointer& table);
  void MaintainLease();

  ModelEtcd& etcd_;
  cluster::TablePointer table_ = std::make_shared<internal::RoutingTable>();
  // The newest table reaches the disk late unless it starts an epoch.
  cluster::TablePointer saved_table_ = table_;
  bool is_write_scheduled_ = false;
  bool is_registered_ = false;
};

}  // namespace lockstep::simulation
