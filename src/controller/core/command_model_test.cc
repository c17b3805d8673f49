// Runs random admin commands, interleaved with single steps of the controller, and compares every
// activation with what the commands permitted.

#include <random>

#include "common/testing/assertions.h"
#include "controller/core/versions.h"
#include "controller/testing/test_cluster.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr int kSeedCount = 24;
constexpr int kCommandCount = 300;

// Each upsert makes one change, which is named after it.
using Changes = std::set<std::string>;

struct ModelVersion {
  Candidate candidate;
  Changes included_changes;
  // Those of the upserts since its full build.
  Changes logged_changes;
};

// What the commands permit the rollout with one id to do.
struct Permission {
  std::string version;
  bool is_held = false;
  bool discards_all_changes = false;
  Changes discarded_changes;
};

class CommandModel {
 public:
  explicit CommandModel(uint64_t seed) : random_(seed) {
    AddFullVersion("monday", "a", {});
    for (const auto& [name, base] : {std::pair("m1", "monday"), {"m2", "m1"}, {"m3", "m2"}}) {
      AddUpsert(name, base, {name});
    }
    AddUpsert("m1b", "monday", {"m1b"});
    AddRefresh("fresh", "m1", {"m1"});
    AddUpsert("f1", "fresh", {"f1"});
    AddRefresh("stale", "m2", {});
    AddUpsert("s1", "stale", {"m1"});
    AddUpsert("s2", "s1", {"m2"});
    AddFullVersion("tuesday", "b", {});
    AddUpsert("t1", "tuesday", {"m1", "m2"});
    AddUpsert("t2", "t1", {"t2"});
    AddFullVersion("wednesday", "a", {"m1", "m2", "m3"});
    AddUpsert("w1", "wednesday", {"w1"});
    EXPECT_OK(cluster_.CompleteRollout(versions_.at("monday").candidate));
    table_ = cluster_.GetTable();
  }

  void RunRandomCommand() {
    const std::vector<void (CommandModel::*)()> actions = {
        &CommandModel::RunRollout,  &CommandModel::RunRollout,  &CommandModel::RunRollout,
        &CommandModel::RunRollout,  &CommandModel::RunActivate, &CommandModel::RunActivate,
        &CommandModel::RunRollback, &CommandModel::RunAbort,    &CommandModel::ChangeCluster};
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
  }

  const std::string& GetTrace() const { return trace_; }

 private:
  bool DrawChance(double probability) { return std::bernoulli_distribution(probability)(random_); }
  template <typename Element>
  Element DrawElement(const std::vector<Element>& elements) {
    return elements[random_() % elements.size()];
  }

  void AddFullVersion(const std::string& name, const std::string& space, const Changes& changes) {
    versions_[name] = {MakeCandidate(name, space, MakeEvenSizes(3)), changes};
  }
  void AddRefresh(const std::string& name, const std::string& base, const Changes& changes) {
    const ModelVersion& parent = versions_.at(base);
    versions_[name] = {MakeRefresh(name, parent.candidate, {0}), changes, parent.logged_changes};
    versions_[name].candidate.version.set_upsert(false);
  }
  void AddUpsert(const std::string& name, const std::string& base, const Changes& changes) {
    ModelVersion& version = versions_[name] = versions_.at(base);
    version.candidate = MakeUpsert(name, version.candidate);
    version.included_changes.insert(changes.begin(), changes.end());
    version.logged_changes.insert(changes.begin(), changes.end());
    internal::UpsertHistory& history = *version.candidate.version.mutable_upsert_history();
    history.mutable_sample()->set_digest(name);
    history.set_upsert_count(history.upsert_count() + 1);
  }

  // Mostly a version that the table lists, or one that is built on such a version.
  std::string DrawVersion() {
    std::vector<std::string> names;
    const bool draws_any = DrawChance(0.25);
    for (const auto& [name, version] : versions_) {
      for (const internal::VersionEntry* listed : cluster::ListVersions(table_)) {
        if (draws_any || listed->name() == name || listed->name() == version.candidate.base_name) {
          names.push_back(name);
        }
      }
    }
    return DrawElement(names);
  }

  // Returns the changes of upserts that the active version has and `name` lacks.
  Changes ListLostChanges(const std::string& name) const {
    const ModelVersion& active = versions_.at(table_.active().name());
    Changes lost;
    for (const std::string& change : active.included_changes) {
      if ((active.logged_changes.contains(change) || earlier_changes_.contains(change)) &&
          !versions_.at(name).included_changes.contains(change)) {
        lost.insert(change);
      }
    }
    return lost;
  }

  // As if every field were recomputed, so that only a withdrawn log distinguishes a change from a
  // catch-up.
  bool RestoresUpserts(const std::string& name) const {
    const Changes& active_changes = versions_.at(table_.active().name()).included_changes;
    const auto is_restored = [&](const std::string& change) {
      return versions_.at(name).logged_changes.contains(change) && !active_changes.contains(change);
    };
    return std::ranges::any_of(table_.controller().withdrawn_upsert_logs(), [&](const auto& log) {
      return std::ranges::any_of(versions_.at(log.blob().digest()).logged_changes, is_restored);
    });
  }

  // As the admin service does before a command, with the store.
  UpsertComparison CompareWithUpserts(const std::string& name) const {
    return {.manifest_digest = name,
            .history = table_.active().upsert_history(),
            .status = ListLostChanges(name).empty()
                          ? absl::OkStatus()
                          : absl::FailedPreconditionError("lacks changes"),
            .restores_upserts = RestoresUpserts(name)};
  }

  // Calls `on_success` with the command's rollout before its consequences are checked.
  void ApplyCommand(const std::string& label, const CommandFunction& command,
                    const std::function<void(const v1::Rollout&)>& on_success) {
    const absl::StatusOr<uint64_t> id = cluster_.ApplyCommand(command);
    trace_ += fmt::format("[{}] {}: {}\n", table_.active().name(), label, id.status().ToString());
    for (const v1::Rollout& rollout : cluster_.GetTable().controller().rollouts()) {
      if (id.ok() && rollout.id() == *id) on_success(rollout);
    }
    CheckTable();
  }

  void RunRollout() {
    const std::string name = DrawVersion();
    Candidate candidate = versions_.at(name).candidate;
    candidate.checked_epoch = table_.epoch();
    candidate.upserts = CompareWithUpserts(name);
    if (DrawChance(0.05)) {
      candidate.content_check = absl::DataLossError("corrupt");
      candidate.upserts = {};
    }
    // Other commands may run during the validation.
    if (DrawChance(0.15)) RunRandomCommand();
    v1::RolloutOptions options;
    options.set_hold(DrawChance(0.35));
    options.set_force(DrawChance(0.3));
    options.set_discard_upserts(DrawChance(0.25));
    if (DrawChance(0.5)) options.set_retain_ms(0);
    bool is_recorded = false;
    ApplyCommand(
        fmt::format("rollout {} {}", name, options.ShortDebugString()),
        [&](TableUpdate& update) { return StartRollout(update, candidate, options); },
        [&](const v1::Rollout& rollout) {
          EXPECT_EQ(rollout.version(), name);
          is_recorded = true;
          if (HasEnded(rollout) && rollout.epoch() == 0) {
            if (!candidate.version.upsert()) failed_full_version_ = name;
            return;
          }
          if (!rollout.upsert() || name == failed_full_version_) failed_full_version_.clear();
          Permission& permission = permissions_[rollout.id()];
          permission.version = name;
          permission.is_held = options.hold();
          if (rollout.rollback()) return;
          permission.discards_all_changes = options.discard_upserts() && !options.hold();
          permission.discarded_changes =
              options.discard_upserts() ? ListLostChanges(name) : Changes();
        });
    if (is_recorded) return;
    const bool upsert = candidate.version.upsert();
    ApplyCommand("(refusal)",
                 [&](TableUpdate& update) { return RecordRefusedRollout(update, name, upsert); },
                 {});
    if (!upsert) failed_full_version_ = name;
  }

  void RunActivate() {
    const internal::VersionEntry& target = GetTargetVersion(table_, DrawChance(0.3));
    const UpsertComparison comparison =
        target.has_manifest() ? CompareWithUpserts(target.name()) : UpsertComparison();
    const std::string name = DrawChance(0.5) ? target.name() : "";
    const bool discards_upserts = !name.empty() && DrawChance(0.2);
    if (DrawChance(0.15)) RunRandomCommand();
    const auto command = [&](TableUpdate& update) -> absl::StatusOr<uint64_t> {
      LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t id,
                                name.empty() ? ReleaseHold(update) : ReleaseHoldOf(update, name));
      LOCKSTEP_RETURN_IF_ERROR(ReleaseUpsertHold(update, id, comparison, discards_upserts));
      return id;
    };
    ApplyCommand(
        fmt::format("activate {} discard={}", name, discards_upserts), command,
        [&](const v1::Rollout& rollout) {
          Permission& permission = permissions_[rollout.id()];
          if (!name.empty()) EXPECT_EQ(rollout.version(), name);
          if (name.empty() && permission.is_held && rollout.version() != table_.active().name()) {
            for (const auto& [version, upsert] : aborted_holds_) {
              EXPECT_EQ(version, rollout.version());
            }
          }
          if (!rollout.upsert() || rollout.version() == failed_full_version_) {
            failed_full_version_.clear();
          }
          permission.is_held = false;
          permission.discards_all_changes |= discards_upserts;
        });
  }

  void RunAbort() {
    ApplyCommand("abort", AbortRollout, [&](const v1::Rollout& rollout) {
      if (permissions_.at(rollout.id()).is_held) {
        aborted_holds_.emplace(rollout.version(), rollout.upsert());
      }
      permissions_.erase(rollout.id());
    });
  }

  void RunRollback() {
    const std::string active = table_.active().name();
    const std::string name = DrawChance(0.4) ? active : "";
    const bool is_past_upserts = DrawChance(0.5);
    const bool discards_upserts = is_past_upserts && DrawChance(0.5);
    const auto command = [&](TableUpdate& update) {
      if (is_past_upserts) return StartRollbackPastUpserts(update, name, discards_upserts);
      return name.empty() ? StartRollback(update) : StartRollbackFrom(update, name);
    };
    const auto on_success = [&](const v1::Rollout& rollout) {
      if (name.empty()) EXPECT_EQ(failed_full_version_, "");
      if (permissions_.contains(rollout.id())) return;
      failed_full_version_.clear();
      EXPECT_EQ(rollout.version(), is_past_upserts ? before_full_activation_ : before_activation_);
      if (is_past_upserts && !discards_upserts) {
        EXPECT_EQ(versions_.at(active).logged_changes,
                  versions_.at(last_full_activation_).logged_changes);
      }
      if (!rollout.upsert() && !discards_upserts) {
        for (const std::string& change : ListLostChanges(rollout.version())) {
          EXPECT_FALSE(upserted_changes_.contains(change) &&
                       versions_.at(active).logged_changes.contains(change))
              << change;
        }
      }
      // It withdraws the changes that are active now, and no later one.
      permissions_[rollout.id()] = {.version = rollout.version(),
                                    .discarded_changes = ListLostChanges(rollout.version())};
    };
    ApplyCommand(fmt::format("rollback from={} past_upserts={} discard={}", name, is_past_upserts,
                             discards_upserts),
                 command, on_success);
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
      // A step may activate a resident version and then an upsert.
      for (const v1::Activation& activation : table.controller().history()) {
        if (activation.epoch() > table_.epoch()) CheckActivation(activation);
      }
    }
    table_ = table;
  }

  void CheckActivation(const v1::Activation& activation) {
    const auto& rollouts = cluster_.GetTable().controller().rollouts();
    const auto rollout = std::ranges::find(rollouts, activation.epoch(), &v1::Rollout::epoch);
    trace_ += fmt::format("  activated {}\n", activation.version());
    ASSERT_TRUE(rollout != rollouts.end() && permissions_.contains(rollout->id()));
    const Permission& permission = permissions_.at(rollout->id());
    const std::string replaced = table_.active().name();
    EXPECT_EQ(activation.version(), permission.version);
    EXPECT_NE(activation.version(), replaced);
    EXPECT_FALSE(permission.is_held);
    if (!permission.discards_all_changes) {
      EXPECT_THAT(ListLostChanges(activation.version()),
                  testing::IsSubsetOf(permission.discarded_changes));
    }
    if (activation.upsert() && !activation.rollback())
      upserted_changes_.insert(activation.version());
    before_activation_ = replaced;
    std::erase_if(aborted_holds_,
                  [&](const auto& hold) { return hold.second || !activation.upsert(); });
    if (!activation.upsert()) {
      const Changes& changes = versions_.at(replaced).logged_changes;
      earlier_changes_.insert(changes.begin(), changes.end());
      before_full_activation_ = replaced;
      last_full_activation_ = activation.version();
    }
    *table_.mutable_active() = versions_.at(activation.version()).candidate.version;
  }

  std::mt19937_64 random_;
  TestCluster cluster_{3};
  std::map<std::string, ModelVersion> versions_;
  // The last table that was checked.
  internal::RoutingTable table_;
  std::map<uint64_t, Permission> permissions_;
  // Of the versions that full rollouts have replaced.
  Changes earlier_changes_;
  // Those that became active as an upsert, and not as part of a catch-up.
  Changes upserted_changes_;
  // Each version with its Rollout.upsert.
  std::set<std::pair<std::string, bool>> aborted_holds_;
  std::string failed_full_version_;
  std::string before_activation_;
  std::string before_full_activation_;
  std::string last_full_activation_ = "monday";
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
