#include "controller/leader/process_survey.h"

#include <algorithm>
#include <random>
#include <set>

#include "change_log/history.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
// Tables are large. A process outside the sample reports the number of its table.
constexpr size_t kMaxFetchedTableCount = 16;

// Process names by peer address.
using Addresses = std::map<std::string, std::string>;

Holding MakeTableHolding(const std::string& holder_name, const internal::RoutingTable& table) {
  return {holder_name, table.cluster_id(), table.log_point(), table.number(), /*is_table=*/true};
}

// Keeps one address for each node.
void AddNodeAddresses(const internal::RoutingTable& table, std::set<std::string>& node_names,
                      Addresses& addresses) {
  for (const internal::NodeEntry& node : table.nodes()) {
    // It has usually stopped, which a leader that awaits a restore cannot record.
    if (IsReplacedNode(node)) continue;
    if (node_names.insert(node.name()).second) addresses.emplace(node.grpc_address(), node.name());
  }
}

// Prefers the processes that report a newer table than etcd's.
std::set<std::string> SampleAddresses(const EtcdView& view, const Addresses& addresses,
                                      uint64_t seed) {
  std::set<std::string> ahead_names;
  for (const Holding& holding : ListHoldings(view)) {
    if (holding.table_number > view.table->number()) ahead_names.insert(holding.holder_name);
  }
  std::vector<std::string> sample;
  for (const auto& [address, name] : addresses) sample.push_back(address);
  std::ranges::shuffle(sample, std::mt19937_64(seed));
  std::ranges::stable_partition(sample, [&](const std::string& address) {
    return ahead_names.contains(addresses.at(address));
  });
  sample.resize(std::min(sample.size(), kMaxFetchedTableCount));
  return {sample.begin(), sample.end()};
}

void QueryProcesses(const Addresses& addresses, const std::set<std::string>& table_addresses,
                    cluster::Coordinator& coordinator, const LogConnector& connect,
                    Survey& survey) {
  TaskScheduler& scheduler = coordinator.GetScheduler();
  absl::Mutex mutex;
  const std::unique_ptr<TaskCondition> finished = scheduler.CreateCondition();
  size_t finished_count = 0;
  std::stop_source timeout;
  const auto query_process = [&](const std::string& address, const std::string& name) {
    internal::ReadLogRequest request;
    request.set_omits_entries(true);
    const std::shared_ptr<change_log::LogSource> source = connect(address);
    const auto response = source->ReadLog(request, timeout.get_token());
    absl::StatusOr<internal::RoutingTable> table = absl::NotFoundError("not in the sample");
    if (response.ok() && table_addresses.contains(address)) {
      table = coordinator.FetchPeerTable(address);
    }
    const absl::MutexLock lock(&mutex);
    SurveyedProcess& process = survey.processes[address] = {.name = name};
    process.has_timed_out =
        absl::IsDeadlineExceeded(response.status()) || (!response.ok() && timeout.stop_requested());
    if (response.ok()) {
      process.source = source;
      process.is_leader = response->is_leader();
      process.holding = {name, response->history().cluster_id(), response->history().end()};
      survey.holdings.push_back(process.holding);
      if (response->has_damaged_end())
        survey.holdings.push_back({name, process.holding.cluster_id, response->damaged_end()});
    }
    if (table.ok() && table->number() > 0) {
      survey.holdings.push_back(MakeTableHolding(name, *table));
      survey.tables.push_back(std::make_shared<const internal::RoutingTable>(*std::move(table)));
    }
    ++finished_count;
    finished->NotifyAll();
  };
  std::vector<std::unique_ptr<Task>> tasks;
  for (const auto& entry : addresses) {
    tasks.push_back(scheduler.StartTask(
        "survey", [&](const std::stop_token&) { query_process(entry.first, entry.second); }));
  }
  {
    const absl::MutexLock lock(&mutex);
    finished->WaitUntil(mutex, scheduler.GetTime() + kAnswerTimeout, {},
                        [&] { return finished_count == addresses.size(); });
  }
  timeout.request_stop();
}

}  // namespace

bool BelongsToLog(const Holding& holding, const internal::LogState& log) {
  return holding.cluster_id == log.history().cluster_id() ||
         // A table without log entries, as from before `migrate`, belongs to no log.
         (log.history().end().position() == 0 && holding.point.position() > 0);
}

bool ProvesLoss(const Holding& holding, const internal::LogState& log,
                uint64_t logged_table_number) {
  if (!BelongsToLog(holding, log)) return false;
  if (holding.table_number / kTableNumbersPerEpoch > logged_table_number / kTableNumbersPerEpoch) {
    return true;
  }
  // A restore appends a table above all that it has seen.
  if (holding.is_table && holding.table_number <= logged_table_number) return false;
  return change_log::HoldsLostEntries(log.history(), holding.point);
}

std::vector<Holding> ListHoldings(const EtcdView& view) {
  std::vector<Holding> holdings = {MakeTableHolding("etcd", *view.table)};
  const auto add_reports = [&](const auto& reports) {
    for (const auto& [name, report] : reports) {
      holdings.push_back({name, report->cluster_id(), report->log().end(), report->table_number()});
      if (report->log().has_damaged_end())
        holdings.push_back({name, report->cluster_id(), report->log().damaged_end()});
    }
  };
  add_reports(view.reports.nodes);
  add_reports(view.reports.routers);
  return holdings;
}

Survey SurveyProcesses(const EtcdView& view, const internal::RoutingTable& logged_table,
                       cluster::Coordinator& coordinator, const LogConnector& connect) {
  Survey survey{.tables = {view.table}, .holdings = ListHoldings(view)};
  Addresses addresses;
  std::set<std::string> node_names;
  for (const auto& [name, report] : view.reports.nodes) {
    addresses.emplace(report->grpc_address(), name);
    node_names.insert(name);
  }
  for (const auto& [name, report] : view.reports.routers) {
    addresses.emplace(report->peer_address(), name);
  }
  const bool is_etcd_newer = view.table->cluster_id() == logged_table.cluster_id() &&
                             view.table->number() >= logged_table.number();
  const internal::RoutingTable& known_table =
      is_etcd_newer || logged_table.number() == 0 ? *view.table : logged_table;
  AddNodeAddresses(known_table, node_names, addresses);
  const uint64_t seed = coordinator.GetScheduler().DrawRandomBits();
  QueryProcesses(addresses, SampleAddresses(view, addresses, seed), coordinator, connect, survey);

  Addresses further_addresses;
  for (const cluster::TablePointer& table : survey.tables) {
    if (table->number() > known_table.number()) {
      AddNodeAddresses(*table, node_names, further_addresses);
    }
  }
  std::erase_if(further_addresses,
                [&](const auto& entry) { return addresses.contains(entry.first); });
  QueryProcesses(further_addresses, {}, coordinator, connect, survey);
  return survey;
}

std::string FindServingLeader(std::span<const cluster::TablePointer> tables,
                              const internal::RoutingTable& logged_table,
                              cluster::Coordinator& coordinator, const LogConnector& connect) {
  Addresses addresses = {{logged_table.leader_address(), ""}};
  for (const cluster::TablePointer& table : tables) addresses[table->leader_address()];
  addresses.erase("");
  Survey survey;
  QueryProcesses(addresses, {}, coordinator, connect, survey);
  for (const auto& [address, process] : survey.processes) {
    if (process.is_leader && process.holding.cluster_id == logged_table.cluster_id())
      return address;
  }
  return "";
}

}  // namespace lockstep::controller
