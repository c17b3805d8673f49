#include "simulation/workload.h"

#include <array>

#include "controller/testing/test_versions.h"
#include "simulation/garbage_collection.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::array kSpaces = {"model-a", "model-b", "model-c"};
constexpr Duration kClientHedgeDelay = 200ms;
// Two attempts with the default timeout of 1 s.
constexpr Duration kClientTimeout = 1500ms;
constexpr int kCommandAttemptCount = 20;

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
  const size_t only_space = scheduler.DrawIndex(kSpaces.size());
  for (size_t space = 0; space < kSpaces.size(); ++space) {
    if (!query->has_all_spaces && space != only_space) continue;
    v1::QueryVector& vector = *query->request.add_vectors();
    vector.set_space(kSpaces[space]);
    vector.add_values(1);
  }
  query->request.set_k(
      1 + scheduler.DrawIndex(cluster_.shape.shard_count * (ModelStore::kRowsPerSegment + 1)));
  if (scheduler.DrawChance(0.5)) query->request.set_min_epoch(highest_epoch_);

  const size_t first_router = scheduler.DrawIndex(2);
  SendQuery(query, *cluster_.routers[first_router]);
  scheduler.ScheduleEvent(kClientHedgeDelay, [this, query, first_router] {
    if (!query->answered) SendQuery(query, *cluster_.routers[1 - first_router]);
  });
  scheduler.ScheduleEvent(kClientTimeout, [this, query] {
    if (must_succeed_ && query->has_all_spaces && !query->answered) {
      cluster_.checker.RecordViolation("P8: a query failed on both routers" + query->errors);
    }
  });
  scheduler.ScheduleEvent(scheduler.DrawDuration(5ms, 300ms), [this] { StartQuery(); });
}

void SearchClient::SendQuery(const std::shared_ptr<Query>& query, SimulatedRouter& router) {
  router.PostEvent(1ms, [this, query, &router] {
    const Takedowns takedowns = cluster_.checker.CheckQueryStart(router);
    router.StartSearch(query->request,
                       [this, query, takedowns](const absl::StatusOr<v1::SearchResponse>& answer) {
                         if (!answer.ok()) {
                           query->errors += fmt::format("; {}", answer.status());
                           return;
                         }
                         cluster_.checker.CheckAnswer(query->request, takedowns, *answer);
                         highest_epoch_ = std::max(highest_epoch_, answer->epoch());
                         query->answered = true;
                         ++answer_count_;
                       });
  });
}

absl::StatusOr<uint64_t> Operator::RunCommand(const std::string& label,
                                              const controller::CommandFunction& command) {
  v1::CommandHeader header;
  header.set_request_id(std::to_string(++request_count_));
  return CallLeader(label, [=](controller::Leader&, controller::Archive& archive) {
    return archive.GetTables().RunCommand(header, command);
  });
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

absl::StatusOr<uint64_t> Operator::RollOutNewVersion() {
  const controller::Candidate candidate = controller::MakeCandidate(
      fmt::format("v{}", ++version_count_), kSpaces[0], cluster_.DrawSegmentSizes());
  v1::RolloutOptions options;
  options.set_max_retain_ms(0);
  return RollOutVersion(candidate, options);
}

void Operator::RunRandomCommand() {
  Scheduler& scheduler = cluster_.scheduler;
  const std::string node = fmt::format("node-{}", scheduler.DrawIndex(cluster_.shape.node_count));
  const std::string active = cluster_.GetTable().active().name();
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
      {0.45, [&] { return RollOutVersion(DrawVersion(), options); }},
      {0.15, [&] { return RunCommand("rollback", controller::StartRollback); }},
      {0.15,
       [&] {
         return RunCommand("rollback --from " + active, [=](controller::TableUpdate& update) {
           return controller::StartRollbackFrom(update, active);
         });
       }},
      {0.15, [&] { return CollectGarbage(); }},
      {0.30, [&] { return RunCommand("activate", controller::ReleaseHold); }},
      {0.30, [&] { return RunCommand("retire", controller::RetireNow); }},
      {0.25, [&] { return RunCommand("abort", controller::AbortRollout); }},
      {0.15, [&] { return set_draining(true); }},
      {1.00, [&] { return set_draining(false); }}};
  for (const auto& [probability, run_command] : commands) {
    // A refusal is a valid outcome of any command.
    if (scheduler.DrawChance(probability)) return run_command().IgnoreError();
  }
}

absl::StatusOr<uint64_t> Operator::CollectGarbage() {
  const auto get_references = [&]() -> absl::StatusOr<builder::ClusterReferences> {
    const auto references = std::make_shared<builder::ClusterReferences>();
    const auto handler = [references](controller::Leader& leader,
                                      controller::Archive& archive) -> absl::StatusOr<uint64_t> {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto response, archive.ListReferences());
      LOCKSTEP_ASSIGN_OR_RETURN(const auto state, leader.GetState());
      *references = {state->snapshot.table->cluster_id(),
                     {response.versions().begin(), response.versions().end()},
                     {response.blob_digests().begin(), response.blob_digests().end()}};
      return 0;
    };
    LOCKSTEP_RETURN_IF_ERROR(CallLeader("list references", handler).status());
    return *references;
  };
  return RunCollector(cluster_, get_references);
}

controller::Candidate Operator::DrawVersion() {
  Scheduler& scheduler = cluster_.scheduler;
  const std::string name = fmt::format("v{}", ++version_count_);
  const auto shard = static_cast<uint32_t>(scheduler.DrawIndex(cluster_.shape.shard_count));
  if (scheduler.DrawChance(0.15)) cluster_.store.CorruptSegment(fmt::format("{}/{}", name, shard));
  if (cluster_.GetTable().has_active() && scheduler.DrawChance(0.4)) {
    return controller::MakeRefresh(
        name, cluster_.store.GetVersion(cluster_.GetTable().active().name()), {0, shard});
  }
  return controller::MakeCandidate(name, kSpaces[scheduler.DrawIndex(kSpaces.size())],
                                   cluster_.DrawSegmentSizes());
}

absl::StatusOr<uint64_t> Operator::RollOutVersion(const controller::Candidate& candidate,
                                                  const v1::RolloutOptions& options) {
  cluster_.store.PublishVersion(candidate);
  PublishManifest(cluster_, candidate.version);
  return RunCommand("rollout " + candidate.version.name(), [=](controller::TableUpdate& update) {
    controller::Candidate checked = candidate;
    checked.checked_epoch = update.table.epoch();
    return controller::StartRollout(update, checked, options);
  });
}

}  // namespace lockstep::simulation
