#include "simulation/workload.h"

#include <array>

#include "controller/testing/test_versions.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::array kSpaces = {"model-a", "model-b", "model-c"};
constexpr Duration kClientHedgeDelay = 200ms;
// Two attempts with the default timeout of 1 s.
constexpr Duration kClientTimeout = 1500ms;
constexpr int kCommandAttemptCount = 20;

}  // namespace

SearchClient::SearchClient(World& world, bool must_succeed)
    : world_(world), must_succeed_(must_succeed) {
  StartQuery();
}

void SearchClient::StartQuery() {
  Scheduler& scheduler = world_.scheduler;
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
      1 + scheduler.DrawIndex(world_.shape.shard_count * (ModelStore::kRowsPerSegment + 1)));
  if (scheduler.DrawChance(0.5)) query->request.set_min_epoch(highest_epoch_);

  const size_t first_router = scheduler.DrawIndex(2);
  SendQuery(query, *world_.routers[first_router]);
  scheduler.ScheduleEvent(kClientHedgeDelay, [this, query, first_router] {
    if (!query->answered) SendQuery(query, *world_.routers[1 - first_router]);
  });
  scheduler.ScheduleEvent(kClientTimeout, [this, query] {
    if (must_succeed_ && query->has_all_spaces && !query->answered) {
      world_.checker.RecordViolation("P8: a query failed on both routers" + query->errors);
    }
  });
  scheduler.ScheduleEvent(scheduler.DrawDuration(5ms, 300ms), [this] { StartQuery(); });
}

void SearchClient::SendQuery(const std::shared_ptr<Query>& query, SimulatedRouter& router) {
  router.PostEvent(1ms, [this, query, &router] {
    world_.checker.CheckQueryStart(router);
    router.StartSearch(query->request,
                       [this, query](const absl::StatusOr<v1::SearchResponse>& answer) {
                         if (!answer.ok()) {
                           query->errors += fmt::format("; {}", answer.status());
                           return;
                         }
                         world_.checker.CheckAnswer(query->request, *answer);
                         highest_epoch_ = std::max(highest_epoch_, answer->epoch());
                         query->answered = true;
                         ++answer_count_;
                       });
  });
}

absl::StatusOr<uint64_t> Operator::RunCommand(const std::string& label,
                                              const controller::CommandFunction& command) {
  const auto response = std::make_shared<std::optional<absl::StatusOr<uint64_t>>>();
  AdminCall call{.command = command};
  call.header.set_request_id(std::to_string(++request_count_));
  call.on_response = [this, response, label](const absl::StatusOr<uint64_t>& result) {
    if (!response->has_value()) *response = result;
    if ((*response)->ok() && result.ok() && **response != result) {
      world_.checker.RecordViolation(fmt::format("P9: the retry of {} acted again", label));
    }
  };
  const auto send_call = [&] {
    for (const auto& controller : world_.controllers) controller->SubmitCall(call);
  };
  for (int attempt = 0; attempt < kCommandAttemptCount && !response->has_value(); ++attempt) {
    send_call();
    world_.scheduler.RunUntil([&] { return response->has_value(); }, 1s);
  }
  const absl::StatusOr<uint64_t> result =
      response->value_or(absl::DeadlineExceededError("no leader"));
  if (result.ok()) send_call();
  world_.scheduler.TraceEvent("{}: {}", label, result.ok() ? "OK" : result.status().ToString());
  return result;
}

absl::StatusOr<uint64_t> Operator::RollOutNewVersion() {
  const controller::Candidate candidate = controller::MakeCandidate(
      fmt::format("v{}", ++version_count_), kSpaces[0], world_.DrawSegmentSizes());
  v1::RolloutOptions options;
  options.set_max_retain_ms(0);
  return RollOutVersion(candidate, options);
}

void Operator::RunRandomCommand() {
  Scheduler& scheduler = world_.scheduler;
  const std::string node = fmt::format("node-{}", scheduler.DrawIndex(world_.shape.node_count));
  v1::RolloutOptions options;
  options.set_hold(scheduler.DrawChance(0.2));
  options.set_retain_ms(scheduler.DrawIndex(10'000));
  const auto set_draining = [&](bool draining) {
    return RunCommand(fmt::format("set draining={} on {}", draining, node),
                      [=](controller::Draft& draft) {
                        return controller::SetNodeDraining(draft, node, draining);
                      });
  };
  const std::vector<std::pair<double, std::function<absl::StatusOr<uint64_t>()>>> commands = {
      {0.45, [&] { return RollOutVersion(DrawVersion(), options); }},
      {0.25, [&] { return RunCommand("rollback", controller::StartRollback); }},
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

controller::Candidate Operator::DrawVersion() {
  Scheduler& scheduler = world_.scheduler;
  const std::string name = fmt::format("v{}", ++version_count_);
  const auto shard = static_cast<uint32_t>(scheduler.DrawIndex(world_.shape.shard_count));
  if (scheduler.DrawChance(0.15)) world_.store.CorruptSegment(fmt::format("{}/{}", name, shard));
  if (world_.GetTable().has_active() && scheduler.DrawChance(0.4)) {
    return controller::MakeRefresh(name, world_.store.GetVersion(world_.GetTable().active().name()),
                                   {0, shard});
  }
  return controller::MakeCandidate(name, kSpaces[scheduler.DrawIndex(kSpaces.size())],
                                   world_.DrawSegmentSizes());
}

absl::StatusOr<uint64_t> Operator::RollOutVersion(const controller::Candidate& candidate,
                                                  const v1::RolloutOptions& options) {
  world_.store.PublishVersion(candidate);
  return RunCommand("rollout " + candidate.version.name(), [=](controller::Draft& draft) {
    controller::Candidate checked = candidate;
    checked.checked_epoch = draft.table.epoch();
    return controller::StartRollout(draft, checked, options);
  });
}

}  // namespace lockstep::simulation
