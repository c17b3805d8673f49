#include "simulation/clients/workload.h"

#include "controller/core/rollouts/versions.h"
#include "controller/core/status/status.h"
#include "controller/testing/test_versions.h"
#include "simulation/clients/garbage_collection.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kClientHedgeDelay = 200ms;
// Two attempts with the default timeout of 1 s.
constexpr Duration kClientTimeout = 1500ms;
constexpr int kCommandAttemptCount = 20;

controller::CommandResult KeepTable(controller::TableUpdate& /*update*/) {
  return v1::CommandResponse();
}

std::string DrawAlias(SimulatedCluster& cluster) {
  const bool is_second = cluster.shape.has_second_alias && cluster.scheduler.DrawChance(0.5);
  return is_second ? kSecondAlias : std::string(cluster::kDefaultAlias);
}

}  // namespace

SearchClient::SearchClient(SimulatedCluster& cluster, bool must_succeed)
    : cluster_(cluster), must_succeed_(must_succeed) {
  StartQuery();
}

void SearchClient::StartQuery() {
  Scheduler& scheduler = cluster_.scheduler;
  const auto query = std::make_shared<Query>();
  // A client of one space is rare enough for the previous version to become idle.
  query->has_all_spaces = scheduler.DrawChance(0.98);
  const std::vector<std::string> spaces = cluster_.shape.ListSpaces();
  const size_t only_space = scheduler.DrawIndex(spaces.size());
  for (size_t space = 0; space < spaces.size(); ++space) {
    if (!query->has_all_spaces && space != only_space) continue;
    v1::QueryVector& vector = *query->request.add_vectors();
    vector.set_space(spaces[space]);
    vector.add_values(1);
  }
  if (query->has_all_spaces) query->request.set_alias(DrawAlias(cluster_));
  query->request.set_k(
      1 + scheduler.DrawIndex(cluster_.shape.shard_count * (ModelStore::kRowsPerSegment + 1)));
  if (scheduler.DrawChance(0.5)) query->request.set_min_epoch(highest_epoch_);
  if (scheduler.DrawChance(0.1))
    query->request.set_min_log_position(cluster_.writes.GetAcknowledgedPosition());

  const size_t first_router = scheduler.DrawIndex(2);
  SendQuery(query, *cluster_.routers[first_router]);
  scheduler.ScheduleEvent(kClientHedgeDelay, [this, query, first_router] {
    if (!query->answered) SendQuery(query, *cluster_.routers[1 - first_router]);
  });
  scheduler.ScheduleEvent(kClientTimeout, [this, query] {
    // A fault may delay a write by longer than a query waits for it.
    if (must_succeed_ && query->has_all_spaces && query->request.min_log_position() == 0 &&
        !(cluster_.may_lack_second_alias && query->request.alias() == kSecondAlias) &&
        !query->answered) {
      cluster_.checker.RecordViolation("P8: a query failed on both routers" + query->errors);
    }
  });
  scheduler.ScheduleEvent(scheduler.DrawDuration(5ms, 300ms), [this] { StartQuery(); });
}

void SearchClient::SendQuery(const std::shared_ptr<Query>& query, SimulatedRouter& router) {
  router.PostEvent(1ms, [this, query, &router] {
    const QueryStart start = cluster_.checker.CheckQueryStart(router);
    router.StartSearch(query->request,
                       [this, query, start](const absl::StatusOr<v1::SearchResponse>& answer) {
                         if (!answer.ok()) {
                           query->errors += fmt::format("; {}", answer.status());
                           return;
                         }
                         cluster_.checker.CheckAnswer(query->request, start, *answer);
                         highest_epoch_ = std::max(highest_epoch_, answer->epoch());
                         highest_position_ = std::max(highest_position_, answer->log_position());
                         query->answered = true;
                         ++answer_count_;
                       });
  });
}

absl::StatusOr<uint64_t> Operator::RunCommand(const std::string& label,
                                              const controller::CommandFunction& command,
                                              const controller::EntryEditor& edit_entry) {
  v1::CommandHeader header;
  header.set_request_id(std::to_string(++request_count_));
  return CallLeader(
      label, [=](controller::Leader& leader, controller::TakedownLog&) -> absl::StatusOr<uint64_t> {
        LOCKSTEP_ASSIGN_OR_RETURN(const auto response,
                                  leader.RunCommand(header, command, edit_entry));
        return response.rollout_id();
      });
}

absl::Status Operator::CreateSpaces() {
  const auto add_spaces = [spaces = cluster_.shape.ListSpaces()](const auto&, const auto&,
                                                                 internal::LogCommands& commands) {
    for (const std::string& name : spaces) {
      internal::Space& space = *commands.add_spaces();
      space.set_name(name);
      space.set_dimension(1);
      space.set_is_unverified(true);
    }
    return absl::OkStatus();
  };
  return RunCommand("space create", KeepTable, add_spaces).status();
}

absl::StatusOr<uint64_t> Operator::CallLeader(const std::string& label,
                                              const SimulatedController::Handler& handler) {
  const auto response = std::make_shared<std::optional<absl::StatusOr<uint64_t>>>();
  const auto on_response = [this, response, label](const absl::StatusOr<uint64_t>& result) {
    if (!response->has_value()) *response = result;
    if ((*response)->ok() && result.ok() && **response != result) {
      cluster_.checker.RecordViolation(fmt::format("P9: the retry of {} acted again", label));
    }
  };
  const auto send_call = [&] {
    for (const auto& controller : cluster_.controllers)
      controller->SubmitCall(handler, on_response);
  };
  for (int attempt = 0; attempt < kCommandAttemptCount && !response->has_value(); ++attempt) {
    send_call();
    cluster_.scheduler.RunUntil([&] { return response->has_value(); }, 1s);
  }
  const absl::StatusOr<uint64_t> result =
      response->value_or(absl::DeadlineExceededError("no leader"));
  if (result.ok()) send_call();
  cluster_.scheduler.TraceEvent("{}: {}", label, result.ok() ? "OK" : result.status().ToString());
  return result;
}

absl::StatusOr<uint64_t> Operator::RollOutNewVersion(const std::string& alias) {
  // The other alias may hold any space but that of this one's active version.
  const std::vector<std::string> spaces = cluster_.shape.ListSpaces();
  std::string space = alias == kSecondAlias ? spaces.back() : spaces.front();
  if (const cluster::Alias current(cluster_.GetTable(), alias);
      cluster_.shape.has_second_alias && current.HasActive()) {
    space = current.GetActive().space();
  }
  const controller::Candidate candidate = controller::MakeCandidate(
      fmt::format("v{}", ++version_count_), space, cluster_.DrawSegmentSizes());
  v1::RolloutOptions options;
  options.set_max_retain_ms(0);
  return RollOutVersion(candidate, alias, options);
}

absl::StatusOr<uint64_t> Operator::RetirePreviousVersion(const std::string& alias) {
  return RunCommand("retire --alias " + alias, [alias](controller::TableUpdate& update) {
    update.alias_name = alias;
    return controller::RetireNow(update);
  });
}

void Operator::RunRandomCommand() {
  Scheduler& scheduler = cluster_.scheduler;
  const cluster::Alias alias(cluster_.GetTable(), DrawAlias(cluster_));
  if (alias.GetName() == kSecondAlias && scheduler.DrawChance(0.05)) {
    cluster_.may_lack_second_alias = true;
    return RunCommand("alias delete",
                      [](controller::TableUpdate& update) {
                        return controller::DeleteAlias(update, kSecondAlias);
                      })
        .IgnoreError();
  }
  const std::string node = fmt::format("node-{}", scheduler.DrawIndex(cluster_.shape.node_count));
  const std::string active = alias.GetActive().name();
  const std::string pending = controller::GetTargetVersion(alias).name();
  const std::string recent = fmt::format(
      "v{}", version_count_ - scheduler.DrawIndex(std::min<uint64_t>(version_count_, 4)));
  v1::RolloutOptions options;
  options.set_hold(scheduler.DrawChance(0.2));
  options.set_retain_ms(scheduler.DrawIndex(10'000));
  const auto set_draining = [&](bool draining) {
    if (draining) drained_nodes_.insert(node);
    return RunCommand(fmt::format("set draining={} on {}", draining, node),
                      [=](controller::TableUpdate& update) {
                        return controller::SetNodeDraining(update, node, draining);
                      });
  };
  const std::vector<std::pair<double, std::function<absl::StatusOr<uint64_t>()>>> commands = {
      {0.45, [&] { return RollOutVersion(DrawVersion(alias), alias.GetName(), options); }},
      {0.15, [&] { return RunRollback(controller::RollbackDirection::kFrom, recent); }},
      {0.15, [&] { return RunRollback(controller::RollbackDirection::kFrom, active); }},
      {0.10, [&] { return RunRollback(controller::RollbackDirection::kTo, recent); }},
      {0.15, [&] { return CollectGarbage(); }},
      {0.30,
       [&] { return RunCommand("activate " + pending, controller::MakeActivateCommand(pending)); }},
      {0.30, [&] { return RetirePreviousVersion(alias.GetName()); }},
      {0.25, [&] { return RunCommand("abort " + pending, controller::MakeAbortCommand(pending)); }},
      {0.15, [&] { return set_draining(true); }},
      {1.00, [&] { return set_draining(false); }}};
  for (const auto& [probability, run_command] : commands) {
    // A refusal is a valid outcome of any command.
    if (scheduler.DrawChance(probability)) return run_command().IgnoreError();
  }
}

absl::StatusOr<uint64_t> Operator::RunRollback(controller::RollbackDirection direction,
                                               const std::string& name) {
  const bool is_from = direction == controller::RollbackDirection::kFrom;
  const auto command = [&cluster = cluster_, direction, is_from,
                        name](controller::TableUpdate& update) -> controller::CommandResult {
    internal::VersionEntry stored;
    if (const auto target = controller::FindUnlistedRollbackTarget(update.table, name, direction)) {
      LOCKSTEP_RETURN_IF_ERROR(CheckVersionIsComplete(cluster, target->name()));
      stored = cluster.store.GetVersion(target->name()).version;
    }
    return is_from ? controller::StartRollbackFrom(update, {}, name, stored)
                   : controller::StartRollbackTo(update, name, stored);
  };
  return RunCommand(fmt::format("rollback --{} {}", is_from ? "from" : "to", name), command);
}

absl::StatusOr<uint64_t> Operator::CollectGarbage() {
  const auto get_references = [&]() -> absl::StatusOr<builder::ClusterReferences> {
    const auto response = std::make_shared<v1::ListReferencesResponse>();
    // As the admin service does.
    const auto list_references = [response](const auto&, const auto& table, auto&) {
      *response = controller::ListStoreReferences(table);
      return absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(RunCommand("list references", KeepTable, list_references).status());
    const auto to_set = [](const auto& names) { return std::set(names.begin(), names.end()); };
    return builder::ClusterReferences{to_set(response->versions()),
                                      to_set(response->blob_digests()),
                                      to_set(response->validating_versions())};
  };
  return RunCollector(cluster_, get_references);
}

controller::Candidate Operator::DrawVersion(const cluster::Alias& alias) {
  const std::vector<std::string> spaces = cluster_.shape.ListSpaces();
  Scheduler& scheduler = cluster_.scheduler;
  const std::string name = fmt::format("v{}", ++version_count_);
  const auto shard = static_cast<uint32_t>(scheduler.DrawIndex(cluster_.shape.shard_count));
  if (scheduler.DrawChance(0.15)) cluster_.store.CorruptSegment(fmt::format("{}/{}", name, shard));
  if (alias.HasActive() && scheduler.DrawChance(0.4)) {
    return controller::MakeRefresh(name, cluster_.store.GetVersion(alias.GetActive().name()),
                                   {0, shard});
  }
  return controller::MakeCandidate(name, spaces[scheduler.DrawIndex(spaces.size())],
                                   cluster_.DrawSegmentSizes());
}

absl::StatusOr<uint64_t> Operator::RollOutVersion(controller::Candidate candidate,
                                                  const std::string& alias,
                                                  const v1::RolloutOptions& options) {
  candidate.version.set_alias(alias);
  cluster_.store.PublishVersion(candidate);
  PublishManifest(cluster_, candidate.version);
  return RunCommand("rollout " + candidate.version.name(), [=](controller::TableUpdate& update) {
    controller::Candidate checked = candidate;
    checked.checked_epoch = update.table.epoch();
    return controller::StartRollout(update, checked, options);
  });
}

}  // namespace lockstep::simulation
