#include "tools/bench/load_generator.h"

#include <cmath>
#include <deque>

#include "absl/synchronization/notification.h"
#include "common/process.h"
#include "tools/bench/outcome_collector.h"
#include "tools/bench/report.h"
#include "tools/bench/request_log.h"

namespace lockstep::bench {
namespace {

constexpr double kCallsPerSecondPerClient = 5000;
constexpr Duration kConnectTimeout = std::chrono::milliseconds(500);
constexpr Duration kStopCheckInterval = std::chrono::milliseconds(100);
// A sender that is behind its schedule reads replies after this many calls.
constexpr int kMaxCallsPerTurn = 64;

// Sends one client's share of the load from that client's thread, so that no call waits for a
// thread handoff. The destructor waits for the replies.
class Sender {
 public:
  Sender(const LoadOptions& options, const QuerySet& queries, uint32_t index,
         std::function<void(const QueryOutcome&)> on_outcome)
      : options_(options),
        queries_(queries),
        on_outcome_(std::move(on_outcome)),
        client_(options.client) {
    std::seed_seq seed{options.seed, options.seed >> 32, uint64_t{index}};
    random_.seed(seed);
  }

  void WaitForConnections(TimePoint deadline) {
    client_.WaitForConnections(deadline - Clock::now());
  }

  void StartSending(double call_rate, TimePoint start_time, const std::stop_token& stop_token) {
    arrivals_.emplace(call_rate, options_.bursts);
    next_offset_ = arrivals_->DrawArrival(random_);
    start_time_ = start_time;
    stop_token_ = stop_token;
    ScheduleNextTurn();
  }

  void WaitUntilSent() { all_sent_.WaitForNotification(); }

 private:
  void ScheduleNextTurn() {
    if (next_offset_ >= options_.duration || stop_token_.stop_requested()) {
      return all_sent_.Notify();
    }
    client_.ScheduleTask(std::min(start_time_ + next_offset_, Clock::now() + kStopCheckInterval),
                         [this] { SendDueCalls(); });
  }

  void SendDueCalls() {
    const Duration end_offset = std::min(Clock::now() - start_time_, options_.duration);
    for (int count = 0; count < kMaxCallsPerTurn && next_offset_ < end_offset; ++count) {
      if (options_.batch_size == 1) {
        SendSearch(start_time_ + next_offset_);
      } else {
        SendBatchSearch(start_time_ + next_offset_);
      }
      next_offset_ = arrivals_->DrawArrival(random_);
    }
    ScheduleNextTurn();
  }

  v1::SearchRequest MakeRequest(const QueryKey& query) const {
    v1::SearchRequest request = queries_.GetFilterFields(query.is_filtered);
    request.set_k(options_.k);
    request.set_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(options_.timeout).count());
    for (const SpaceQueries& space : queries_.ListSpaces()) {
      const std::vector<float> values = space.GetVector(query);
      v1::QueryVector& vector = *request.add_vectors();
      vector.set_space(space.space);
      vector.mutable_values()->Add(values.begin(), values.end());
    }
    return request;
  }

  void SendSearch(TimePoint scheduled_time) {
    const QueryKey query = queries_.DrawQuery(random_);
    client_.StartSearch(MakeRequest(query), [=, this](const auto& reply) {
      on_outcome_({query, reply.min_epoch, scheduled_time, Clock::now(), reply.info,
                   reply.response.status(), reply.response.ok() ? &*reply.response : nullptr});
    });
  }

  void SendBatchSearch(TimePoint scheduled_time) {
    std::vector<QueryKey> queries(options_.batch_size);
    v1::BatchSearchRequest request;
    for (QueryKey& query : queries) {
      query = queries_.DrawQuery(random_);
      *request.add_requests() = MakeRequest(query);
    }
    client_.StartBatchSearch(std::move(request), [=, this](const auto& reply) {
      const TimePoint end_time = Clock::now();
      absl::Status status = reply.response.status();
      if (status.ok() && std::cmp_not_equal(reply.response->responses_size(), queries.size())) {
        status = absl::DataLossError(fmt::format("{} responses to {} requests",
                                                 reply.response->responses_size(), queries.size()));
      }
      for (size_t index = 0; index < queries.size(); ++index) {
        on_outcome_({queries[index], reply.min_epoch, scheduled_time, end_time, reply.info, status,
                     status.ok() ? &reply.response->responses(index) : nullptr});
      }
    });
  }

  const LoadOptions& options_;
  const QuerySet& queries_;
  std::function<void(const QueryOutcome&)> on_outcome_;
  std::mt19937_64 random_;
  std::optional<ArrivalProcess> arrivals_;
  TimePoint start_time_;
  Duration next_offset_{};
  std::stop_token stop_token_;
  absl::Notification all_sent_;
  client::SearchClient client_;
};

void ReportProgress(const LoadOptions& options, OutcomeCollector& collector, TimePoint start_time,
                    const std::stop_token& stop_token) {
  const Duration interval = collector.GetIntervalDuration();
  for (int64_t index = 0; (index + 1) * interval <= options.duration; ++index) {
    const TimePoint report_time = start_time + (index + 1) * interval;
    if (!SleepFor(report_time - Clock::now(), stop_token)) return;
    options.on_progress(FormatIntervalLine(collector.TakeRecentOutcomes(),
                                           ToSeconds(index * interval), ToSeconds(interval)));
  }
}

std::deque<Sender> ConnectSenders(const LoadOptions& options, const QuerySet& queries,
                                  const std::function<void(const QueryOutcome&)>& on_outcome) {
  const uint32_t client_count =
      options.client_count > 0
          ? options.client_count
          : std::ceil(options.qps / options.batch_size / kCallsPerSecondPerClient);
  std::deque<Sender> senders;
  for (uint32_t index = 0; index < client_count; ++index) {
    senders.emplace_back(options, queries, index, on_outcome);
  }
  // One deadline for all, because a router may be down.
  const TimePoint deadline = Clock::now() + kConnectTimeout;
  for (Sender& sender : senders) sender.WaitForConnections(deadline);
  return senders;
}

// Returns the duration of the load.
Duration RunSenders(const LoadOptions& options, std::deque<Sender>& senders,
                    OutcomeCollector& collector, TimePoint start_time,
                    const std::stop_token& stop_token) {
  const double call_rate = options.qps / options.batch_size / senders.size();
  for (Sender& sender : senders) sender.StartSending(call_rate, start_time, stop_token);
  if (options.on_progress) ReportProgress(options, collector, start_time, stop_token);
  for (Sender& sender : senders) sender.WaitUntilSent();
  if (!stop_token.stop_requested()) return options.duration;
  return std::clamp(Clock::now() - start_time, Duration::zero(), options.duration);
}

double GetUnixTime() { return ToSeconds(std::chrono::system_clock::now().time_since_epoch()); }

}  // namespace

absl::StatusOr<RunResult> RunLoad(const LoadOptions& options, const QuerySet& queries,
                                  const CatalogsByVersion& catalogs,
                                  const std::stop_token& stop_token) {
  std::unique_ptr<RequestLog> request_log;
  if (!options.request_log_path.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(request_log,
                              RequestLog::Create(options.request_log_path, queries,
                                                 options.client.router_addresses, options.k));
  }
  const SpaceSources sources = ListSpaceSources(catalogs);
  if (options.stream.changes_per_second > 0 &&
      (sources.empty() || std::ranges::any_of(sources, [&](const auto& source) {
         return source.second.vectors->GetRowCount() < options.stream.producer_count;
       }))) {
    return absl::InvalidArgumentError(
        "a stream of changes needs --catalogs with an item per producer");
  }
  std::optional<ChangeStream> stream;
  std::optional<OutcomeCollector> collector;
  const auto record_outcome = [&](QueryOutcome outcome) {
    if (stream && outcome.response != nullptr) {
      outcome.staleness = stream->GetStaleness(outcome.response->log_position(), outcome.end_time);
    }
    collector->AddOutcome(outcome);
    if (request_log) request_log->WriteOutcome(outcome);
  };

  std::deque<Sender> senders = ConnectSenders(options, queries, record_outcome);

  const double now = GetUnixTime();
  const double start_unix_time = options.start_time.value_or(now);
  if (start_unix_time < now) {
    return absl::InvalidArgumentError(fmt::format("the start time {:.3f} passed {:.3f} s ago",
                                                  start_unix_time, now - start_unix_time));
  }
  const TimePoint start_time = Clock::now() + FromSeconds(start_unix_time - now);
  const Duration start_cpu_time = GetProcessCpuTime();
  collector.emplace(options, queries, start_time);
  if (options.stream.changes_per_second > 0) {
    stream.emplace(
        options.stream,
        client::WriteClientOptions{options.client.router_addresses, options.client.security},
        sources, options.seed, start_time, options.duration, stop_token);
  }
  const Duration duration = RunSenders(options, senders, *collector, start_time, stop_token);
  senders.clear();

  RunResult result = collector->GetResult();
  result.start_time = start_unix_time;
  result.duration_seconds = ToSeconds(duration);
  result.offered_qps = options.qps;
  result.cpu_seconds = ToSeconds(GetProcessCpuTime() - start_cpu_time);
  if (request_log) LOCKSTEP_RETURN_IF_ERROR(request_log->FlushFile());
  std::vector<SampledAnswer> samples = collector->ListSamples();
  CatalogsByVersion changed_catalogs = catalogs;
  if (stream) {
    result.stream = stream->FinishStream();
    if (!result.stream.first_error.empty()) {
      result.checks.AddMessage("a write failed: " + result.stream.first_error);
    }
    ApplyEvents(stream->ListEvents(), sources, changed_catalogs);
    std::erase_if(samples, [&](const SampledAnswer& sample) {
      return !stream->IsKnownPosition(sample.response.log_position());
    });
  }
  if (!catalogs.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const CheckResult checks,
                              CheckSamples(samples, queries, changed_catalogs, options.k));
    result.checks.MergeFrom(checks);
  }
  return result;
}

}  // namespace lockstep::bench
