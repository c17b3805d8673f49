#include "simulation/model_member.h"

namespace lockstep::simulation {

using namespace std::chrono_literals;

ModelMember::ModelMember(Scheduler& scheduler, ModelEtcd& etcd, std::string name)
    : Process(scheduler, std::move(name)), etcd_(etcd) {
  etcd.AddWatcher(*this, false, [this](const ViewPointer& view) { AdoptTable(view->table); });
}

void ModelMember::CatchUpFromPeer(ModelMember& peer) {
  peer.PostEvent(GetScheduler().DrawDuration(1ms, 10ms), [this, &peer] {
    PostEvent(1ms, [this, table = peer.GetTable()] { AdoptTable(table); });
  });
}

void ModelMember::HandleStart() {
  table_ = saved_table_;
  if (etcd_.IsReachable(*this) && cluster::SupersedesTable(*etcd_.GetView().table, *table_)) {
    saved_table_ = table_ = etcd_.GetView().table;
  }
  StartRole();
  ApplyTable();
  RepeatEvent(1s, [this] { MaintainLease(); });
}

void ModelMember::HandleCrash(bool loses_disk) {
  if (loses_disk) saved_table_ = std::make_shared<internal::RoutingTable>();
  is_write_scheduled_ = is_registered_ = false;
  StopRole();
}

void ModelMember::PublishReport() {
  if (std::exchange(is_write_scheduled_, true)) return;
  PostEvent(GetScheduler().DrawDuration(1ms, 200ms), [this] {
    is_write_scheduled_ = false;
    if (is_registered_ && etcd_.IsReachable(*this) && etcd_.HasLease(*this)) WriteReport(etcd_);
  });
}

void ModelMember::AdoptTable(const cluster::TablePointer& table) {
  if (!cluster::SupersedesTable(*table, *table_)) return;
  if (table->epoch() != table_->epoch()) saved_table_ = table;
  table_ = table;
  PostEvent(100ms, [this] { saved_table_ = table_; });
  ApplyTable();
}

void ModelMember::MaintainLease() {
  if (!etcd_.IsReachable(*this)) return;
  // Stands for the listing before a registration, and for the one after a broken watch.
  if (!is_registered_ || !etcd_.HasLease(*this) || watch_lag == Duration::zero()) {
    AdoptTable(etcd_.GetView().table);
  }
  is_registered_ = true;
  etcd_.RenewLease(*this);
  WriteReport(etcd_);
}

}  // namespace lockstep::simulation
