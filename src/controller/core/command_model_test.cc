// Runs random admin commands, interleaved with single steps of the controller, and compares every
// activation with what the commands permitted.

#include <random>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/core/rollouts/versions.h"
#include "controller/testing/test_cluster.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr int kSeedCount = 24;
constexpr int kCommandCount = 300;

// What the commands permit the rollout with one id to do.
struct Permission {
  std::string version;
  bool is_held = false;
};

class CommandModel {
 public:
  explicit CommandModel(uint64_t seed) : random_(seed) {
    for (const auto& [name, space] : {std::pair("monday", "a"), {"tuesday", "b"}, {"friday", "a"}})
      versions_[name] = MakeCandidate(name, space, MakeEvenSizes(3));
    for (const auto& [name, base] : {std::pair("m1", "monday"),
                                     {"m2", "m1"},
                                     {"m3", "m2"},
                                     {"m1b", "monday"},
                                     {"t1", "tuesday"},
                                     {"t2", "t1"},
                                     {"f1", "friday"}}) {
      versions_[name] = MakeRefresh(name, versions_.at(base), {0});
    }
    EXPECT_OK(cluster_.CompleteRollout(versions_.at("monday")));
    table_ = cluster_.GetTable();
  }

  void RunRandomCommand() {
    const std::vector<void (CommandModel::*)()> actions = {
        &CommandModel::RunRollout,      &CommandModel::RunRollout,
        &CommandModel::RunRollout,      &CommandModel::RunActivate,
        &CommandModel::RunAbort,        &CommandModel::RunRollbackFrom,
        &CommandModel::RunRollbackFrom, &CommandModel::RunRollbackTo,
        &CommandModel::ChangeCluster};
    (this->*DrawElement(actions))();
    RunSteps(DrawChance(0.6) ? 12 : random_() % 4);
  }

  // Without faults, only a hold keeps a rollout from its activation.
  void CheckProgress() {
    for (auto& [name, node] : cluster_.nodes) node.stalled = false;
    RunSteps(40);
    for (const v1::Rollout& rollout : table_.controller().rollouts()) {
      EXPECT_TRUE(rollout.phase() >= v1::ROLLOUT_PHASE_ACTIVE || rollout.options().hold())
          << rollout.ShortDebugString();
    }
    EXPECT_GT(rollback_count_, 0);
  }

  const std::string& GetTrace() const { return trace_; }

 private:
  bool DrawChance(double probability) { return std::bernoulli_distribution(probability)(random_); }
  template <typename Element>
  Element DrawElement(const std::vector<Element>& elements) {
    return elements[random_() % elements.size()];
  }

  // Returns whether `name` is `ancestor`, or derives from it.
  bool IsDerivedFrom(std::string name, const std::string& ancestor) const {
    while (!name.empty() && name != ancestor) name = versions_.at(name).base_name;
    return !name.empty();
  }

  // Mostly an ancestor or a refresh of a version that the table lists.
  std::string DrawVersion() {
    std::vector<std::string> names;
    const bool draws_any = DrawChance(0.4);
    for (const auto& [name, version] : versions_) {
      for (const internal::VersionEntry* listed : cluster::ListVersions(table_)) {
        if (draws_any || IsDerivedFrom(listed->name(), name) || listed->name() == version.base_name)
          names.push_back(name);
      }
    }
    return DrawElement(names);
  }

  // As the admin service does before a rollback.
  Candidate ReadTarget(const std::string& name, RollbackDirection direction) const {
    const auto target = FindUnlistedRollbackTarget(table_, name, direction);
    return target ? versions_.at(target->name()) : Candidate();
  }

  // Calls `on_success` with the command's rollout before its consequences are checked.
  bool ApplyCommand(const std::string& label, const CommandFunction& command,
                    const std::function<void(const v1::Rollout&)>& on_success) {
    const absl::StatusOr<uint64_t> id = cluster_.ApplyCommand(command);
    trace_ += fmt::format("[{}] {}: {}\n", GetActive(table_).name(), label, id.status().ToString());
    for (const v1::Rollout& rollout : cluster_.GetTable().controller().rollouts()) {
      if (id.ok() && rollout.id() == *id) on_success(rollout);
    }
    CheckTable();
    return id.ok();
  }

  void RunRollout() {
    const std::string name = DrawVersion();
    Candidate candidate = versions_.at(name);
    candidate.checked_epoch = table_.epoch();
    if (DrawChance(0.05)) candidate.content_check = absl::DataLossError("corrupt");
    // Other commands may run during the validation.
    if (DrawChance(0.15)) RunRandomCommand();
    v1::RolloutOptions options;
    options.set_hold(DrawChance(0.35));
    options.set_force(active_names_.contains(candidate.base_name) && DrawChance(0.3));
    if (DrawChance(0.5)) options.set_retain_ms(0);
    ApplyCommand(
        fmt::format("rollout {} {}", name, options.ShortDebugString()),
        [&](TableUpdate& update) { return StartRollout(update, candidate, options); },
        [&](const v1::Rollout& rollout) {
          EXPECT_EQ(rollout.version(), name);
          if (!HasEnded(rollout) || rollout.epoch() != 0)
            permissions_[rollout.id()] = {name, options.hold()};
        });
  }

  void RunActivate() {
    const std::string name =
        DrawChance(0.7) ? GetTargetVersion(cluster::GetDefaultAlias(table_)).name() : DrawVersion();
    ApplyCommand("activate " + name, MakeActivateCommand(name), [&](const v1::Rollout& rollout) {
      EXPECT_EQ(rollout.version(), name);
      permissions_[rollout.id()].is_held = false;
    });
  }

  void RunAbort() {
    const std::string name =
        DrawChance(0.7) ? GetTargetVersion(cluster::GetDefaultAlias(table_)).name() : DrawVersion();
    ApplyCommand("abort " + name, MakeAbortCommand(name), [&](const v1::Rollout& rollout) {
      EXPECT_EQ(rollout.version(), name);
      permissions_.erase(rollout.id());
    });
  }

  void RunRollbackFrom() {
    const std::string name = DrawVersion();
    const std::string active = GetActive(table_).name();
    const uint64_t epoch = table_.epoch();
    const bool reverses_last_activation = name == active && !IsDerivedFrom(last_replaced_, name);
    const std::string target = reverses_last_activation ? last_replaced_ : replaced_[name];
    bool has_started = false;
    const auto on_success = [&](const v1::Rollout& rollout) {
      if (rollout.epoch() != 0 && rollout.epoch() <= epoch) return;
      has_started = true;
      ++rollback_count_;
      EXPECT_EQ(rollout.version(), target);
      EXPECT_FALSE(IsDerivedFrom(rollout.version(), name));
      permissions_[rollout.id()] = {.version = target};
    };
    const Candidate stored = ReadTarget(name, RollbackDirection::kFrom);
    if (!ApplyCommand("rollback --from " + name, MakeRollbackFromCommand(name, stored), on_success))
      return;
    EXPECT_EQ(has_started, IsDerivedFrom(active, name) && !target.empty());
    EXPECT_NE(GetStaged(table_).name(), name);
  }

  void RunRollbackTo() {
    const std::string name = DrawVersion();
    const uint64_t epoch = table_.epoch();
    ApplyCommand("rollback --to " + name,
                 MakeRollbackToCommand(name, ReadTarget(name, RollbackDirection::kTo)),
                 [&](const v1::Rollout& rollout) {
                   EXPECT_EQ(rollout.version(), name);
                   EXPECT_TRUE(active_names_.contains(name));
                   if (rollout.epoch() == 0 || rollout.epoch() > epoch)
                     permissions_[rollout.id()] = {.version = name};
                 });
  }

  void ChangeCluster() {
    if (DrawChance(0.3)) ApplyCommand("retire", RetireNow, [](const v1::Rollout&) {});
    if (DrawChance(0.2)) cluster_.ReplaceLeader();
    cluster_.GetNode(0).stalled = DrawChance(0.3);
    if (DrawChance(0.5)) return;
    RunSteps(40);
    cluster_.AdvanceTime(3min);
    CheckTable();
  }

  void RunSteps(uint64_t count) {
    for (uint64_t step = 0; step < count; ++step) {
      cluster_.RunStep();
      CheckTable();
    }
  }

  void CheckTable() {
    const internal::RoutingTable& table = cluster_.GetTable();
    for (const v1::Rollout& rollout : table.controller().rollouts()) {
      if (rollout.phase() == v1::ROLLOUT_PHASE_ACTIVE ||
          rollout.phase() == v1::ROLLOUT_PHASE_COMPLETE) {
        EXPECT_NE(rollout.epoch(), 0) << rollout.ShortDebugString();
      }
      EXPECT_THAT(rollout.reason(), testing::Not(testing::HasSubstr("does not list")));
    }
    if (table.epoch() != table_.epoch()) {
      ASSERT_EQ(table.epoch(), table_.epoch() + 1);
      CheckActivation(*table.controller().history().rbegin());
    }
    table_ = table;
  }

  void CheckActivation(const v1::Activation& activation) {
    const auto& rollouts = cluster_.GetTable().controller().rollouts();
    const auto rollout = std::ranges::find(rollouts, activation.epoch(), &v1::Rollout::epoch);
    trace_ += fmt::format("  activated {}\n", activation.version());
    ASSERT_TRUE(rollout != rollouts.end() && permissions_.contains(rollout->id()));
    const Permission& permission = permissions_.at(rollout->id());
    last_replaced_ = GetActive(table_).name();
    EXPECT_EQ(activation.version(), permission.version);
    EXPECT_NE(activation.version(), last_replaced_);
    EXPECT_FALSE(permission.is_held);
    active_names_.insert(activation.version());
    if (!activation.rollback() && !IsDerivedFrom(last_replaced_, activation.version()))
      replaced_[activation.version()] = last_replaced_;
  }

  std::mt19937_64 random_;
  TestCluster cluster_{3};
  std::map<std::string, Candidate> versions_;
  // The last table that was checked.
  internal::RoutingTable table_;
  std::map<uint64_t, Permission> permissions_;
  std::set<std::string> active_names_ = {"monday"};
  // By version: what its last rollout replaced, other than a refresh of it.
  std::map<std::string, std::string> replaced_;
  std::string last_replaced_;
  int rollback_count_ = 0;
  std::string trace_;
};

TEST(CommandModelTest, ActivatesOnlyWhatTheCommandsPermit) {
  for (int seed = 0; seed < kSeedCount; ++seed) {
    CommandModel model(seed);
    for (int count = 0; count < kCommandCount && !HasFailure(); ++count) model.RunRandomCommand();
    if (!HasFailure()) model.CheckProgress();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << "\n" << model.GetTrace();
  }
}

}  // namespace
}  // namespace lockstep::controller
