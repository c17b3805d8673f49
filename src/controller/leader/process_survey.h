// Finds out what the nodes and routers hold of the log and of the routing table.

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "change_log/log_source.h"
#include "controller/leader/etcd_mirror.h"

namespace lockstep::controller {

using LogConnector = std::function<std::shared_ptr<change_log::LogSource>(const std::string&)>;

// What a process or etcd was seen to hold.
struct Holding {
  std::string holder_name;
  // Empty if the holder has not joined a cluster.
  std::string cluster_id;
  // The end of its log, or the `log_point` of its table.
  internal::LogPoint point;
  // 0 if unknown.
  uint64_t table_number = 0;
  // `point` is that of the table.
  bool is_table = false;
};

// Returns whether `holding` may be of the cluster of `log`. An empty log has no cluster yet.
bool BelongsToLog(const Holding& holding, const internal::LogState& log);

// Returns whether the store has lost an entry that `holding` has seen. `log` must have been read
// after `holding`, and its last table has `logged_table_number`.
bool ProvesLoss(const Holding& holding, const internal::LogState& log,
                uint64_t logged_table_number);

// Returns the holdings of etcd's table and of the reports. No I/O.
std::vector<Holding> ListHoldings(const EtcdView& view);

struct SurveyedProcess {
  std::string name;
  // Null if it did not answer.
  std::shared_ptr<change_log::LogSource> source;
  Holding holding;
  bool is_leader = false;
  // It neither answered nor refused the connection, so it may be running.
  bool has_timed_out = false;
};

struct Survey {
  // By peer address.
  std::map<std::string, SurveyedProcess> processes;
  // Those of etcd and of a sample of the processes.
  std::vector<cluster::TablePointer> tables;
  // Includes those of ListHoldings.
  std::vector<Holding> holdings;
};

// Asks the processes that have a report, or that etcd's table, `logged_table` or a process's table
// lists. Blocks for about 1 s if one of them is silent.
Survey SurveyProcesses(const EtcdView& view, const internal::RoutingTable& logged_table,
                       cluster::Coordinator& coordinator, const LogConnector& connect);

// Returns the address of a leader that serves the log of `logged_table`, among those that it and
// `tables` name. Empty if none answers.
std::string FindServingLeader(std::span<const cluster::TablePointer> tables,
                              const internal::RoutingTable& logged_table,
                              cluster::Coordinator& coordinator, const LogConnector& connect);

}  // namespace lockstep::controller
