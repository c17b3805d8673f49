#include "node/replicas/search_timer.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/process.h"
#include "index/catalog_planner.h"
#include "version/manifest.h"

namespace lockstep::node {
namespace {

// The first pass fills the caches and the searcher's buffers; of two more, one is undisturbed.
constexpr size_t kMinPassCount = 3;
constexpr size_t kMaxPassCount = 8;
// A pass that lowers a sample's time to this fraction or less is followed by another.
constexpr double kFallingTimeRatio = 0.9;
// A router asks a node with the share s of the hits for about k * s^0.7 of them.
constexpr double kLimitExponent = 0.7;

size_t CountBatches(const SearchSample& sample) {
  return (sample.tasks.size() + sample.batch_size - 1) / sample.batch_size;
}

// The batches share their search states, as those of a node do.
void SwapSearches(std::span<const TaskPointer> tasks,
                  std::vector<std::unique_ptr<index::QuerySearch>>& searches) {
  searches.resize(std::max(searches.size(), tasks.size()));
  for (size_t i = 0; i < tasks.size(); ++i) tasks[i]->search.swap(searches[i]);
}

absl::StatusOr<SearchCost> TimeBatch(const SearchSample& sample, size_t batch_index,
                                     const FaultInjector& faults, index::SearchScratch& scratch,
                                     std::vector<std::unique_ptr<index::QuerySearch>>& searches) {
  auto tasks = std::span(sample.tasks).subspan(batch_index * sample.batch_size);
  tasks = tasks.first(std::min(sample.batch_size, tasks.size()));
  const Duration start_time = GetThreadCpuTime();
  SwapSearches(tasks, searches);
  SearchTasks(tasks, faults, scratch);
  SwapSearches(tasks, searches);
  SearchCost cost;
  for (const TaskPointer& task : tasks) {
    if (task->code != internal::SUB_REPLY_CODE_OK) {
      return absl::InvalidArgumentError("a sample query is not valid for the version");
    }
    cost.scanned_row_count += task->result.scanned_row_count;
    internal::SubReply reply;
    FillReply(*task, reply);
  }
  cost.cpu_seconds = ToSeconds(GetThreadCpuTime() - start_time);
  return cost;
}

// The changes come and go with each export, so the cost of a version is that of its segments.
// ResolveTarget would also record a use of the version, which delays its retirement.
TargetPointer MakeBaseTarget(const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot,
                             const ServedVersion& version, std::span<const uint32_t> shards) {
  SearchTarget target{.shards = {shards.begin(), shards.end()},
                      .replica_snapshot = replica_snapshot,
                      .version = &version,
                      .accepts_plans = true};
  for (const uint32_t shard : shards) target.segments.push_back(version.replicas[shard]->segment);
  return std::make_shared<const SearchTarget>(std::move(target));
}

}  // namespace

void AddPlan(const LoadedVersion& version, internal::SubQuery& query) {
  if (version.quantizer == nullptr || query.has_filter() ||
      query.attribute_query().max_group_count() > 0)
    return;
  thread_local index::CatalogPlanner planner;
  if (planner.PlanQuery({version.quantizer.get(), version::GetRowCount(version.manifest)},
                        {.vector = MakeSpan(query.vector()),
                         .calibration = version.calibration.get(),
                         .k = query.limit()})) {
    query.set_k(query.limit());
    query.mutable_plan()->assign(planner.GetPlan());
  }
}

void AddSubQuery(const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot,
                 const ServedVersion& version, std::span<const uint32_t> shards,
                 internal::SubQuery query, SearchSample& sample) {
  ++sample.query_count;
  if (shards.empty()) return;
  const double share = static_cast<double>(shards.size()) / version.replicas.size();
  query.set_limit(std::ceil(query.limit() * std::pow(share, kLimitExponent)));
  SearchTask& task = *sample.tasks.emplace_back(std::make_unique<SearchTask>());
  task.query = std::move(query);
  task.target = MakeBaseTarget(replica_snapshot, version, shards);
}

absl::StatusOr<std::vector<SearchCost>> TimeSearches(std::span<const SearchSample> samples,
                                                     const FaultInjector& faults,
                                                     const std::stop_token& stop_token) {
  index::SearchScratch scratch;
  std::vector<std::unique_ptr<index::QuerySearch>> searches;
  size_t max_batch_count = 0;
  // By sample and batch.
  std::vector<std::vector<double>> min_seconds;
  for (const SearchSample& sample : samples) {
    min_seconds.emplace_back(CountBatches(sample), std::numeric_limits<double>::infinity());
    max_batch_count = std::max(max_batch_count, CountBatches(sample));
  }
  std::vector<SearchCost> costs(samples.size());
  bool is_falling = false;
  for (size_t pass = 0; pass < (is_falling ? kMaxPassCount : kMinPassCount); ++pass) {
    for (size_t batch = 0; batch < max_batch_count; ++batch) {
      if (stop_token.stop_requested()) return absl::CancelledError("the measurement was cancelled");
      for (size_t i = 0; i < samples.size(); ++i) {
        if (batch >= min_seconds[i].size()) continue;
        LOCKSTEP_ASSIGN_OR_RETURN(const SearchCost cost,
                                  TimeBatch(samples[i], batch, faults, scratch, searches));
        min_seconds[i][batch] = std::min(min_seconds[i][batch], cost.cpu_seconds);
        if (pass == 0)
          costs[i].scanned_row_count += cost.scanned_row_count / samples[i].query_count;
      }
    }
    is_falling = false;
    for (size_t i = 0; i < samples.size(); ++i) {
      const double seconds = std::reduce(min_seconds[i].begin(), min_seconds[i].end()) /
                             std::max<size_t>(1, samples[i].query_count);
      is_falling |= seconds < kFallingTimeRatio * std::exchange(costs[i].cpu_seconds, seconds);
    }
  }
  return costs;
}

}  // namespace lockstep::node
