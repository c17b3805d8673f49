#include "controller/leader/leader_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "absl/cleanup/cleanup.h"
#include "change_log/storage/log_store.h"
#include "change_log/writer/log_restore.h"
#include "common/digest.h"
#include "controller/leader/restore_plan.h"
#include "controller/leader/retained_exports.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

// How long processes get to register in an etcd that has lost its table.
constexpr Duration kRegistrationTimeout = 5s;
constexpr Duration kRegistrationPollInterval = 100ms;
// Longer than the lease of a node or a router.
constexpr Duration kLeaseExpiryTimeout = 5s;
constexpr Duration kRetryInterval = 500ms;
constexpr const char* kLeaderHolderName = "the leader";
constexpr size_t kMaxNamedHolderCount = 10;
// Of the nodes that are asked for a damaged object of the log.
constexpr size_t kMaxCopyCount = 16;
constexpr int kMaxRestoreAttemptCount = 10;
constexpr size_t kMaxListedOmissionCount = 1000;

absl::Status MakeLossError(const std::string& cause) {
  return absl::DataLossError(
      fmt::format("the store has lost entries of the change log ({}), so the cluster accepts no "
                  "change; if --store is right, run `lockstep restore`",
                  cause));
}

absl::Status MapOpenError(const absl::Status& status) {
  if (absl::IsDataLoss(status)) return MakeLossError(std::string(status.message()));
  return absl::AbortedError(fmt::format("the store is unavailable: {}", status));
}

absl::Status CheckEtcdCluster(const internal::RoutingTable& table, const internal::LogState& log) {
  if (table.cluster_name().empty() || log.history().end().position() == 0 ||
      table.cluster_id() == log.history().cluster_id()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("etcd holds cluster {}, but the store holds cluster {}; correct --store or "
                  "--etcd-endpoints, or empty etcd",
                  table.cluster_id(), log.history().cluster_id()));
}

// The processes delete a merged fork, so the store keeps the list even if the response is lost.
void ReportOmissions(std::span<const std::string> omissions,
                     const change_log::LogWriterOptions& options, v1::RestoreResponse& response) {
  if (omissions.empty()) return;
  const change_log::LogStore store(options.scheduler, options.store, options.cluster_name);
  const std::string text = fmt::format("{}\n", fmt::join(omissions, "\n"));
  const std::string key =
      fmt::format("{}omissions-{:.16}.txt", change_log::kOrphanPrefix, ComputeDigest(text));
  const absl::Status status = store.PutObject(key, text);
  const std::string location =
      status.ok() ? fmt::format("{}{} in the store lists all", store.GetPrefix(), key)
                  : fmt::format("their list cannot be stored: {}", status);
  spdlog::warn("the restore leaves out {} lost changes; {}", omissions.size(), location);
  const auto listed = omissions.first(std::min(omissions.size(), kMaxListedOmissionCount));
  response.mutable_omissions()->Add(listed.begin(), listed.end());
  if (listed.size() == omissions.size()) return;
  response.add_omissions(fmt::format("{} more; {}", omissions.size() - listed.size(), location));
}

Reports SelectUnansweredReports(const Reports& reports, const Survey& survey) {
  Reports selected;
  for (const auto& [address, process] : survey.processes) {
    if (!process.has_timed_out) continue;
    const std::string& name = process.name;
    if (reports.nodes.contains(name)) selected.nodes[name] = reports.nodes.at(name);
    if (reports.routers.contains(name)) selected.routers[name] = reports.routers.at(name);
  }
  return selected;
}

// A node of release 0.4.0 ignores MergeCondition. Its report has none of these fields.
absl::Status CheckConditionSupport(const Reports& reports) {
  for (const auto& [name, report] : reports.nodes) {
    if (report->has_memory_headroom_bytes() || report->disk_id() != 0) continue;
    return absl::FailedPreconditionError(
        fmt::format("node {} runs release 0.4.0, and would apply lost writes over a later export; "
                    "restart every node with this release, and repeat the command",
                    name));
  }
  return absl::OkStatus();
}

// The processes hold the placement that etcd has lost.
bool AwaitsProcessTables(const Survey& survey, const LoggedTable& logged) {
  const auto is_current = [&](const cluster::TablePointer& table) {
    return IncludesLoggedTable(*table, logged) ||
           (table->cluster_id() == logged.table.cluster_id() &&
            table->log_point().position() == logged.base_point.position());
  };
  const auto is_silent = [](const auto& entry) { return entry.second.source == nullptr; };
  return std::ranges::none_of(survey.tables, is_current) &&
         std::ranges::any_of(survey.processes, is_silent);
}

}  // namespace

LeaderLog::LeaderLog(cluster::Coordinator& coordinator, const EtcdMirror& mirror,
                     store::Store& store, LeaderLogOptions options,
                     std::function<bool()> is_elected)
    : coordinator_(coordinator),
      mirror_(mirror),
      options_(std::move(options)),
      is_elected_(std::move(is_elected)),
      writer_options_{scheduler_, store, options_.cluster_name, [] { return false; }},
      task_(scheduler_.StartTask("leader-log", std::bind_front(&LeaderLog::RunLoop, this))) {}

// The writers' tasks read `term_` until the writers are destroyed.
LeaderLog::~LeaderLog() {
  task_.reset();
  EndTerm();
}

void LeaderLog::BeginTerm() {
  const absl::MutexLock lock(&mutex_);
  ReplaceTerm(/*has_next=*/true);
}

void LeaderLog::EndTerm() {
  const absl::MutexLock lock(&mutex_);
  ReplaceTerm(/*has_next=*/false);
}

void LeaderLog::ReplaceTerm(bool has_next) {
  if (term_ != nullptr) ended_terms_.push_back(std::move(term_));
  term_ = has_next ? std::make_shared<const LogTerm>(LogTerm{.id = ++term_count_}) : nullptr;
  queued_commands_.reset();
  has_appended_ = false;
  is_appending_ = false;
  changed_->NotifyAll();
}

LogTermPointer LeaderLog::GetTerm() const {
  const absl::MutexLock lock(&mutex_);
  return term_;
}

std::optional<internal::LogPoint> LeaderLog::AppendCommands(const LogTerm& term,
                                                            internal::LogCommands commands,
                                                            Duration timeout) {
  const absl::MutexLock lock(&mutex_);
  if (term_.get() != &term) return std::nullopt;
  queued_commands_ = std::move(commands);
  is_appending_ = true;
  appended_point_.reset();
  changed_->NotifyAll();
  changed_->WaitUntil(mutex_, scheduler_.GetTime() + timeout, {},
                      [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !is_appending_; });
  return appended_point_;
}

bool LeaderLog::IsAppending() const {
  const absl::MutexLock lock(&mutex_);
  return is_appending_;
}

bool LeaderLog::HasAppended() const {
  const absl::MutexLock lock(&mutex_);
  return has_appended_;
}

void LeaderLog::RunLoop(const std::stop_token& stop_token) {
  int64_t term_id = 0;
  TimePoint start_time;
  TimePoint retry_time;
  while (!stop_token.stop_requested()) {
    LogTermPointer term;
    std::vector<LogTermPointer> ended_terms;
    std::optional<internal::LogCommands> commands;
    {
      const absl::MutexLock lock(&mutex_);
      const bool is_idle = term_ == nullptr || (term_->writer != nullptr && !AwaitsSilentProcess());
      changed_->WaitUntil(mutex_, is_idle ? TimePoint::max() : retry_time, stop_token,
                          [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
                            return queued_commands_ || !ended_terms_.empty() ||
                                   (term_ != nullptr && term_->id != term_id);
                          });
      term = term_;
      ended_terms.swap(ended_terms_);
      commands.swap(queued_commands_);
    }
    for (const LogTermPointer& ended : ended_terms) RecordLoss(*ended);
    ended_terms.clear();
    if (term == nullptr || stop_token.stop_requested()) continue;
    if (std::exchange(term_id, term->id) != term->id) start_time = scheduler_.GetTime();
    if (commands) RunAppend(*term, *std::move(commands), stop_token);
    if (term->writer != nullptr) {
      RestartTermIfProcessesStopped(*term);
      retry_time = scheduler_.GetTime() + kRetryInterval;
      continue;
    }

    auto opened = std::make_shared<LogTerm>(*term);
    {
      const TaskMutexLock open_lock(&open_mutex_);
      if (GetTerm() != term) continue;
      opened->status = OpenLog(start_time, *opened);
    }
    const bool is_waiting = absl::IsUnavailable(opened->status);
    if (!opened->status.ok() && !is_waiting && opened->status != term->status) {
      spdlog::error("{}", opened->status);
    }
    retry_time = scheduler_.GetTime() + (is_waiting ? kRegistrationPollInterval : kRetryInterval);
    const absl::MutexLock lock(&mutex_);
    if (term_ == term) term_ = opened;
  }
}

bool LeaderLog::AwaitsSilentProcess() const {
  return !has_appended_ && !is_appending_ && !term_->has_reached_process &&
         !term_->silent_process_names.empty();
}

void LeaderLog::RestartTermIfProcessesStopped(const LogTerm& term) {
  {
    const absl::MutexLock lock(&mutex_);
    if (term_.get() != &term || !AwaitsSilentProcess()) return;
  }
  const absl::StatusOr<LoggedTable> logged = ParseLoggedTable(*term.opened_state);
  if (!logged.ok()) return;
  const Survey survey =
      SurveyProcesses(mirror_.GetView(), logged->table, coordinator_, options_.connect);
  for (const auto& [address, process] : survey.processes) {
    if (process.has_timed_out || process.source != nullptr) return;
  }
  const absl::MutexLock lock(&mutex_);
  if (term_.get() == &term && AwaitsSilentProcess()) ReplaceTerm(/*has_next=*/true);
}

// No other process may have received the entries that the writer has acknowledged.
void LeaderLog::RecordLoss(const LogTerm& term) {
  if (term.writer == nullptr || !absl::IsDataLoss(term.writer->GetHealth())) return;
  const change_log::StatePointer state = term.writer->GetState();
  const TaskMutexLock open_lock(&open_mutex_);
  lost_writer_ = term.writer;
  lost_holdings_[kLeaderHolderName] = {kLeaderHolderName, state->history().cluster_id(),
                                       state->history().end()};
}

void LeaderLog::RunAppend(const LogTerm& term, internal::LogCommands commands,
                          const std::stop_token& stop_token) {
  const absl::StatusOr<internal::LogPoint> point = term.writer->AppendCommands(std::move(commands));
  // The outcome of a failed append is known once a later one is durable.
  for (bool is_known = point.ok(); !is_known;) {
    if (GetTerm().get() != &term || !scheduler_.SleepFor(kRetryInterval, stop_token)) return;
    is_known = term.writer->GetHealth().ok() && term.writer->AppendCommands({}).ok();
  }
  const absl::MutexLock lock(&mutex_);
  if (term_.get() != &term) return;
  is_appending_ = false;
  has_appended_ = true;
  if (point.ok()) appended_point_ = *point;
  changed_->NotifyAll();
}

absl::Status LeaderLog::OpenLog(TimePoint start_time, LogTerm& term) {
  change_log::LogWriterOptions options = writer_options_;
  options.list_copies = [this] {
    std::vector<std::shared_ptr<change_log::LogSource>> copies;
    for (const EtcdView view = mirror_.GetView(); const auto& [name, report] : view.reports.nodes) {
      if (copies.size() < kMaxCopyCount) copies.push_back(options_.connect(report->grpc_address()));
    }
    return copies;
  };
  // An earlier writer can append until this one has. Only then is its end that of the log.
  options.is_elected = [this, id = term.id] {
    {
      const absl::MutexLock lock(&mutex_);
      if (term_ == nullptr || term_->id != id || !has_appended_) return false;
    }
    return is_elected_();
  };
  auto writer = change_log::LogWriter::Open(options);
  if (writer.ok()) term.opened_state = (*writer)->GetState();
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedTable logged, ParseLoggedTable(*term.opened_state));
  const EtcdView view = mirror_.GetView();
  const Survey survey = SurveyProcesses(view, logged.table, coordinator_, options_.connect);
  term.tables = survey.tables;
  term.has_reached_process = std::ranges::any_of(
      survey.processes, [](const auto& entry) { return entry.second.source != nullptr; });
  term.unconfirmed_reports = SelectUnansweredReports(view.reports, survey);
  term.silent_process_names.clear();
  for (const auto& [address, process] : survey.processes) {
    // In a new cluster, no process has a log with which it could answer later.
    if (process.has_timed_out && logged.table.number() > 0)
      term.silent_process_names.push_back(process.name);
  }
  // A deposed leader may have appended what the processes hold since the first reading.
  const auto proves_loss = [&](const Holding& holding) {
    return ProvesLoss(holding, *term.opened_state, logged.table.number());
  };
  if (writer.ok() && std::ranges::any_of(survey.holdings, proves_loss)) {
    writer = change_log::LogWriter::Open(options);
    if (writer.ok()) term.opened_state = (*writer)->GetState();
  }
  const internal::LogState& log = *term.opened_state;
  for (const Holding& holding : survey.holdings) {
    if (BelongsToLog(holding, log) || holding.cluster_id == view.table->cluster_id()) {
      term.highest_table_number = std::max(term.highest_table_number, holding.table_number);
    }
  }
  if (!writer.ok()) return MapOpenError(writer.status());
  LOCKSTEP_RETURN_IF_ERROR(CheckEtcdCluster(*view.table, log));
  LOCKSTEP_RETURN_IF_ERROR(CheckNoLoss(survey.holdings, log));
  if (log.history().end().position() == 0 && options_.check_new_store) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(options_.check_new_store()));
  }
  const bool may_wait = scheduler_.GetTime() < start_time + kRegistrationTimeout;
  if (view.table->cluster_id() != logged.table.cluster_id()) {
    const std::string address =
        FindServingLeader(survey.tables, logged.table, coordinator_, options_.connect);
    // The leader of an etcd that was just emptied serves until its lease ends.
    if (!address.empty()) {
      term.tables.clear();
      return {may_wait ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition,
              fmt::format("cluster {:?} of this store has a leader at {}, which uses another etcd; "
                          "give a second cluster another --cluster-name",
                          options_.cluster_name, address)};
    }
  }
  if (may_wait && AwaitsProcessTables(survey, logged)) {
    return absl::UnavailableError("etcd has lost the table; waiting for the nodes, which hold it");
  }
  term.writer = *std::move(writer);
  return absl::OkStatus();
}

absl::Status LeaderLog::CheckNoLoss(std::span<const Holding> holdings,
                                    const internal::LogState& log) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedTable logged, ParseLoggedTable(log));
  const auto proves_loss = [&](const Holding& holding) {
    return ProvesLoss(holding, log, logged.table.number());
  };
  std::erase_if(lost_holdings_, [&](const auto& entry) { return !proves_loss(entry.second); });
  for (const Holding& holding : holdings | std::views::filter(proves_loss)) {
    lost_holdings_[holding.holder_name] = holding;
  }
  if (!lost_holdings_.contains(kLeaderHolderName)) lost_writer_.reset();
  if (lost_holdings_.empty()) return absl::OkStatus();
  return MakeLossError(fmt::format(
      "its log ends at position {}, and lacks entries known to {}", log.history().end().position(),
      fmt::join(lost_holdings_ | std::views::keys | std::views::take(kMaxNamedHolderCount), ", ")));
}

absl::StatusOr<v1::RestoreResponse> LeaderLog::RestoreLog(const v1::RestoreRequest& request) {
  const TaskMutexLock open_lock(&open_mutex_);
  const std::string& request_id = request.header().request_id();
  if (restore_responses_.contains(request_id)) return restore_responses_[request_id];
  const LogTermPointer term = GetTerm();
  if (term == nullptr) return absl::UnavailableError("the leader has changed");
  if (absl::IsFailedPrecondition(term->status)) return term->status;
  // The receipt of a repeated request is in the store even if this term has not opened the log.
  std::shared_ptr<change_log::LogWriter> writer = term->writer;
  if (writer == nullptr) {
    auto opened = change_log::LogWriter::Open(writer_options_);
    // A restore repairs a damaged log.
    if (!opened.ok() && !absl::IsDataLoss(opened.status())) return MapOpenError(opened.status());
    writer = opened.value_or(nullptr);
  }
  const change_log::StatePointer log = writer ? writer->GetState() : term->opened_state;
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedTable logged, ParseLoggedTable(*log));
  if (writer && writer->FindReceipt(MakeReceipt(request.header()).request_hash())) {
    v1::RestoreResponse response;
    response.set_log_position(log->history().end().position());
    response.set_epoch(logged.table.epoch());
    return response;
  }
  writer.reset();
  Survey survey = SurveyProcesses(mirror_.GetView(), logged.table, coordinator_, options_.connect);
  for (const auto& [name, holding] : lost_holdings_) {
    if (name != kLeaderHolderName) survey.holdings.push_back(holding);
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckProcessesAnswered(survey, *log, request));
  is_restoring_ = true;
  const absl::Cleanup end_restore = [this] { is_restoring_ = false; };
  WaitForLeaseExpiry(survey);
  // The new term opens the log once `open_mutex_` is free.
  BeginTerm();
  LOCKSTEP_ASSIGN_OR_RETURN(v1::RestoreResponse response, MergeSurvey(request, survey, *log));
  restore_responses_[request_id] = response;
  lost_holdings_.clear();
  lost_writer_.reset();
  for (const std::string& warning : response.warnings()) spdlog::warn("{}", warning);
  spdlog::warn("restored {} entries of the change log; it ends at position {}, in epoch {}",
               response.recovered_entry_count(), response.log_position(), response.epoch());
  return response;
}

// The last report of a process that has just crashed would prove a loss to the next term.
void LeaderLog::WaitForLeaseExpiry(const Survey& survey) {
  const auto has_report = [&](const auto& entry) {
    const Reports reports = mirror_.GetView().reports;
    return reports.nodes.contains(entry.second.name) || reports.routers.contains(entry.second.name);
  };
  const auto is_silent = [](const auto& entry) { return entry.second.source == nullptr; };
  const TimePoint deadline = scheduler_.GetTime() + kLeaseExpiryTimeout;
  while (std::ranges::any_of(survey.processes | std::views::filter(is_silent), has_report) &&
         scheduler_.GetTime() < deadline) {
    scheduler_.SleepFor(kRegistrationPollInterval, {});
  }
}

absl::StatusOr<v1::RestoreResponse> LeaderLog::MergeSurvey(const v1::RestoreRequest& request,
                                                           const Survey& survey,
                                                           const internal::LogState& log) {
  std::vector<std::shared_ptr<change_log::LogSource>> sources;
  for (const auto& [address, process] : survey.processes) {
    if (process.source && BelongsToLog(process.holding, log)) sources.push_back(process.source);
  }
  if (lost_writer_ != nullptr) sources.push_back(lost_writer_);
  // The writer of the previous term still commits the appends that it had accepted.
  int attempt_count = 0;
  const auto should_retry = [&](const absl::Status& status) {
    return absl::IsAborted(status) && is_elected_() && ++attempt_count < kMaxRestoreAttemptCount;
  };
  change_log::RestoreResult result;
  const auto find_export = [this](const internal::LogState& state) {
    auto exports = ReadRetainedExports(state, writer_options_.store);
    if (exports.ok()) exports->condition_support = CheckConditionSupport(mirror_.GetView().reports);
    return exports;
  };
  absl::Status status;
  do {
    status = change_log::RestoreLog(writer_options_, sources, find_export, result);
  } while (should_retry(status));
  unreported_restore_.mutable_warnings()->Add(result.warnings.begin(), result.warnings.end());
  ReportOmissions(result.omissions, writer_options_, unreported_restore_);
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  while (true) {
    const auto writer = change_log::LogWriter::Open(writer_options_);
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(writer.status()));
    v1::RestoreResponse response = unreported_restore_;
    auto restored = MakeRestoredTable(survey, result.fork_tables, log.history(),
                                      *(*writer)->GetState(), writer_options_.store, response);
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(restored.status()));
    internal::RoutingTable& table = *restored;
    table.set_cluster_name(options_.cluster_name);
    internal::LogCommands commands;
    commands.set_table(table.SerializeAsString());
    *commands.add_receipts() = MakeReceipt(request.header());
    const auto point = (*writer)->AppendCommands(std::move(commands));
    if (!point.ok() && should_retry((*writer)->GetHealth())) continue;
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(point.status()));
    unreported_restore_.Clear();
    response.set_recovered_entry_count(result.recovered_entry_count);
    response.set_log_position(point->position());
    response.set_epoch(table.epoch());
    return response;
  }
}

internal::CommandReceipt MakeReceipt(const v1::CommandHeader& header, uint64_t rollout_id) {
  uint64_t hash = 0;
  const auto digest = ComputeBinaryDigest(header.request_id());
  for (const uint8_t byte : std::span(digest).first<sizeof(hash)>()) hash = (hash << 8) | byte;
  internal::CommandReceipt receipt;
  receipt.set_request_hash(hash);
  receipt.set_rollout_id(rollout_id);
  return receipt;
}

absl::Status MapStoreError(const absl::Status& status) {
  if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status)) return status;
  return absl::AbortedError(fmt::format("the store is unavailable: {}", status));
}

}  // namespace lockstep::controller
