#include "node/serving/search/exact_search.h"

#include <algorithm>
#include <future>
#include <thread>

#include "common/process.h"
#include "node/serving/search/search_steps.h"

namespace lockstep::node {
namespace {

// A low priority does not keep a scan from slowing the other thread of its core, or from using the
// memory bandwidth. Without pauses, a busy server's queue grows for as long as the scan lasts.
class ScanPacer {
 public:
  explicit ScanPacer(bool is_paced) : remaining_pause_(is_paced ? kMaxTotalPause : Duration()) {}

  void PauseAfterScan() {
    const Duration start_time = std::exchange(cpu_time_, GetThreadCpuTime());
    const Duration pause = std::min(kPauseFactor * (cpu_time_ - start_time), remaining_pause_);
    remaining_pause_ -= pause;
    std::this_thread::sleep_for(pause);
  }

 private:
  static constexpr int kPauseFactor = 7;
  // Well within the controller's timeout.
  static constexpr Duration kMaxTotalPause = std::chrono::seconds(15);

  Duration remaining_pause_;
  Duration cpu_time_ = GetThreadCpuTime();
};

absl::Status CheckOutcome(const SearchTask& task) {
  if (task.code == internal::SUB_REPLY_CODE_OK) return absl::OkStatus();
  if (task.code == internal::SUB_REPLY_CODE_NOT_RESIDENT) {
    return absl::UnavailableError(fmt::format("shard {} is not resident", task.target->shards[0]));
  }
  if (task.code == internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE) {
    return absl::UnavailableError(
        fmt::format("the node lacks the state at log position {}", task.target->log_position));
  }
  return absl::InvalidArgumentError("the query is not valid for the version");
}

// Adds the hits or the item vector that `target` has for `query` to `reply`.
absl::Status SearchShard(const internal::SubQuery& query, const TargetPointer& target,
                         index::SearchScratch& scratch, internal::SubReply& reply) {
  const TaskPointer task = std::make_unique<SearchTask>();
  task->query = query;
  task->is_brute_force = true;
  PrepareTask(*task, target, Clock::now());
  if (task->IsFinished()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckOutcome(*task));
    internal::SubReply lookup;
    FillReply(*task, lookup);
    reply.mutable_item_vector()->MergeFrom(lookup.item_vector());
    return absl::OkStatus();
  }
  SearchTasks({&task, 1}, FaultInjector(), scratch);
  LOCKSTEP_RETURN_IF_ERROR(CheckOutcome(*task));
  std::vector<index::Hit>& hits = task->result.hits;
  for (int rank = 0; rank < reply.ids_size(); ++rank) {
    hits.push_back({reply.ids(rank), reply.scores(rank)});
  }
  std::ranges::inplace_merge(hits, hits.end() - reply.ids_size(), target->GetRankOrder());
  hits.resize(std::min<size_t>(hits.size(), query.limit()));
  reply.Clear();
  for (const index::Hit& hit : hits) {
    reply.add_ids(hit.id);
    reply.add_scores(hit.score);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status SearchExactly(const internal::ExactSearchRequest& request,
                           ReplicaSnapshotHolder& snapshot_holder,
                           const std::function<bool()>& is_cancelled,
                           internal::ExactSearchResponse& response) {
  if (request.queries().empty()) return absl::OkStatus();
  internal::LogPoint point;
  point.set_position(request.queries(0).log_position());
  point.set_term(request.queries(0).log_term());
  if (point.position() == 0) point = snapshot_holder.GetSnapshot()->log.history.end();
  const std::shared_ptr<PositionPin> pin = snapshot_holder.CreatePin(point.position());
  for (int count = 0; count < request.queries_size(); ++count) response.add_replies();
  const auto search_shards = [&]() -> absl::Status {
    SetThreadName("exact-search");
    // At idle priority, a search on a busy host would never end.
    LowerThreadPriority();
    index::SearchScratch scratch;
    ScanPacer pacer(request.is_paced());
    for (const uint32_t shard : request.queries(0).shards()) {
      if (is_cancelled()) return absl::CancelledError("the exact search was cancelled");
      const TargetPointer target =
          ResolveTarget(snapshot_holder.GetSnapshot(), request.queries(0).manifest_digest(),
                        {&shard, 1}, point.position(), point.term(), Clock::now());
      for (int position = 0; position < request.queries_size(); ++position) {
        LOCKSTEP_RETURN_IF_ERROR(SearchShard(request.queries(position), target, scratch,
                                             *response.mutable_replies(position)));
        pacer.PauseAfterScan();
      }
    }
    response.set_cpu_seconds(ToSeconds(GetThreadCpuTime()));
    return absl::OkStatus();
  };
  return std::async(std::launch::async, search_shards).get();
}

}  // namespace lockstep::node
