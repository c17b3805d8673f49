#include "cli/version_comparison.h"

#include <numeric>

#include "absl/container/flat_hash_set.h"
#include "common/median.h"
#include "common/recall.h"

namespace lockstep::cli {
namespace {

using nlohmann::ordered_json;

constexpr uint32_t kSearchTimeoutMs = 30'000;
constexpr int kExactBatchSize = 8;

struct Answer {
  v1::SearchRequest request;
  v1::SearchResponse response;
  double latency_ms = 0;
};

// Null if there is no value.
ordered_json ComputeMean(const std::vector<double>& values) {
  if (values.empty()) return nullptr;
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

// Returns nothing if the version has no form of the query, or lacks its item.
absl::StatusOr<std::optional<Answer>> SendQuery(const ComparedVersion& version, size_t index,
                                                client::SearchClient& search) {
  const std::optional<v1::SearchRequest>& request = version.requests[index];
  if (!request) return std::nullopt;
  Answer answer{.request = *request};
  answer.request.set_version(version.status.version());
  answer.request.set_timeout_ms(kSearchTimeoutMs);
  answer.request.clear_allow_partial();
  const TimePoint start_time = Clock::now();
  absl::StatusOr<v1::SearchResponse> response = search.Search(answer.request);
  if (absl::IsNotFound(response.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(response.status(), fmt::format("version {:?}", version.status.version())));
  answer.latency_ms = 1e3 * ToSeconds(Clock::now() - start_time);
  answer.response = *std::move(response);
  return answer;
}

// The common items, as a fraction of the longer answer.
double ComputeOverlap(const v1::SearchResponse& left, const v1::SearchResponse& right) {
  const absl::flat_hash_set<uint64_t> ids(left.ids().begin(), left.ids().end());
  const auto count =
      std::ranges::count_if(right.ids(), [&](uint64_t id) { return ids.contains(id); });
  const int size = std::max(left.ids_size(), right.ids_size());
  return size == 0 ? 1 : static_cast<double>(count) / size;
}

absl::StatusOr<std::vector<double>> MeasureRecalls(const std::vector<Answer>& answers,
                                                   size_t max_count, client::AdminClient& admin) {
  std::vector<const Answer*> measured;
  for (const Answer& answer : answers) {
    if (measured.size() < max_count && !answer.request.has_group_limit())
      measured.push_back(&answer);
  }
  std::vector<double> recalls;
  for (size_t first = 0; first < measured.size(); first += kExactBatchSize) {
    const auto batch = std::span(measured).subspan(
        first, std::min<size_t>(kExactBatchSize, measured.size() - first));
    v1::BatchSearchRequest request;
    for (const Answer* answer : batch) *request.add_requests() = answer->request;
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::BatchSearchResponse exact, admin.SearchExactly(request));
    for (int position = 0; position < exact.responses_size(); ++position) {
      const auto& true_scores = exact.responses(position).scores();
      if (true_scores.empty()) continue;
      recalls.push_back(ComputeRecallFromScores(batch[position]->response.scores(), true_scores));
    }
  }
  return recalls;
}

absl::StatusOr<ordered_json> SummarizeAnswers(const v1::VersionStatus& version,
                                              const std::vector<Answer>& answers,
                                              size_t recall_query_count,
                                              client::AdminClient& admin) {
  std::vector<double> hit_counts;
  std::vector<double> first_scores;
  std::vector<double> last_scores;
  std::vector<double> latencies;
  for (const Answer& answer : answers) {
    const auto& scores = answer.response.scores();
    hit_counts.push_back(scores.size());
    latencies.push_back(answer.latency_ms);
    if (scores.empty()) continue;
    first_scores.push_back(*scores.begin());
    last_scores.push_back(*scores.rbegin());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<double> recalls,
      MeasureRecalls(answers, version.has_recall() ? recall_query_count : 0, admin));
  const double cpu_seconds = version.cpu_seconds_per_query();
  return ordered_json{{"version", version.version()},
                      {"space", version.space()},
                      {"index_type", version.index_type()},
                      {"item_count", version.item_count()},
                      {"query_count", answers.size()},
                      {"mean_hit_count", ComputeMean(hit_counts)},
                      {"mean_first_score", ComputeMean(first_scores)},
                      {"mean_last_score", ComputeMean(last_scores)},
                      {"recall", version.has_recall() ? ComputeMean(recalls) : ordered_json(1.0)},
                      {"recall_query_count", recalls.size()},
                      {"median_latency_ms",
                       latencies.empty() ? ordered_json() : ordered_json(ComputeMedian(latencies))},
                      {"node_cpu_ms_per_query",
                       cpu_seconds > 0 ? ordered_json(1e3 * cpu_seconds) : ordered_json()}};
}

}  // namespace

absl::StatusOr<ordered_json> CompareVersions(const ComparedVersion& active,
                                             const ComparedVersion& candidate,
                                             size_t recall_query_count,
                                             client::SearchClient& search,
                                             client::AdminClient& admin) {
  std::vector<Answer> active_answers;
  std::vector<Answer> candidate_answers;
  std::vector<double> overlaps;
  // The versions alternate, so that a change of the cluster's load affects both latencies.
  for (size_t index = 0; index < candidate.requests.size(); ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<Answer> left, SendQuery(active, index, search));
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<Answer> right, SendQuery(candidate, index, search));
    if (left && right) overlaps.push_back(ComputeOverlap(left->response, right->response));
    if (left) active_answers.push_back(*std::move(left));
    if (right) candidate_answers.push_back(*std::move(right));
  }
  if (candidate_answers.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "no query has a vector in space {:?} or an item of version {:?}; pass --queries",
        candidate.status.space(), candidate.status.version()));
  }
  ordered_json result;
  LOCKSTEP_ASSIGN_OR_RETURN(
      result["active"], SummarizeAnswers(active.status, active_answers, recall_query_count, admin));
  LOCKSTEP_ASSIGN_OR_RETURN(
      result["candidate"],
      SummarizeAnswers(candidate.status, candidate_answers, recall_query_count, admin));
  std::ranges::sort(overlaps);
  result["overlap"] = {
      {"query_count", overlaps.size()},
      {"mean", ComputeMean(overlaps)},
      {"fifth_percentile",
       overlaps.empty() ? ordered_json() : ordered_json(overlaps[overlaps.size() / 20])}};
  return result;
}

}  // namespace lockstep::cli
