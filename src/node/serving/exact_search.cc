#include "node/serving/exact_search.h"

#include <future>
#include <thread>

#include "common/process.h"
#include "node/serving/search_task.h"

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
    return absl::UnavailableError(fmt::format("shard {} is not resident", task.query.shards(0)));
  }
  if (task.code == internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE) {
    return absl::UnavailableError(
        fmt::format("the node lacks the state at log position {}", task.query.log_position()));
  }
  return absl::InvalidArgumentError("the query is not valid for the version");
}

// Adds the hits or the item vector that `shard` has for each query to the query's reply.
absl::Status SearchShard(const internal::ExactSearchRequest& request,
                         const internal::LogPoint& point, uint32_t shard,
                         const std::shared_ptr<const Catalog>& catalog, TaskSearcher& searcher,
                         ScanPacer& pacer, internal::ExactSearchResponse& response) {
  std::vector<TaskPointer> searches;
  std::vector<internal::SubReply*> replies;
  for (int position = 0; position < request.queries_size(); ++position) {
    auto task = std::make_unique<SearchTask>();
    task->query = request.queries(position);
    task->query.set_manifest_digest(request.queries(0).manifest_digest());
    task->query.set_log_position(point.position());
    task->query.set_log_term(point.term());
    task->query.clear_shards();
    task->query.add_shards(shard);
    PrepareTask(*task, catalog, Clock::now());
    task->is_brute_force = true;
    if (task->IsFinished()) {
      LOCKSTEP_RETURN_IF_ERROR(CheckOutcome(*task));
      internal::SubReply lookup;
      FillReply(*task, lookup);
      response.mutable_replies(position)->mutable_item_vector()->MergeFrom(lookup.item_vector());
    } else {
      searches.push_back(std::move(task));
      replies.push_back(response.mutable_replies(position));
    }
  }

  for (size_t position = 0; position < searches.size(); ++position) {
    SearchTask& task = *searches[position];
    internal::SubReply& reply = *replies[position];
    index::SearchResult earlier;
    for (int rank = 0; rank < reply.ids_size(); ++rank) {
      earlier.hits.push_back({reply.ids(rank), reply.scores(rank)});
    }
    MergeResult(std::move(earlier), task);
    MergeResult(std::move(searcher.SearchTasks({&searches[position], 1}).front()), task);
    pacer.PauseAfterScan();
    LOCKSTEP_RETURN_IF_ERROR(CheckOutcome(task));
    reply.Clear();
    for (const index::Hit& hit : task.result.hits) {
      reply.add_ids(hit.id);
      reply.add_scores(hit.score);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status SearchExactly(const internal::ExactSearchRequest& request, CatalogHolder& catalog,
                           const std::function<bool()>& is_cancelled,
                           internal::ExactSearchResponse& response) {
  if (request.queries().empty()) return absl::OkStatus();
  internal::LogPoint point;
  point.set_position(request.queries(0).log_position());
  point.set_term(request.queries(0).log_term());
  if (point.position() == 0) point = catalog.GetCatalog()->log.history.end();
  const std::shared_ptr<PositionPin> pin = catalog.CreatePin(point.position());
  for (int count = 0; count < request.queries_size(); ++count) response.add_replies();
  const auto search_shards = [&]() -> absl::Status {
    SetThreadName("exact-search");
    // At idle priority, a search on a busy host would never end.
    LowerThreadPriority();
    const FaultInjector no_faults;
    TaskSearcher searcher(no_faults);
    ScanPacer pacer(request.is_paced());
    for (const uint32_t shard : request.queries(0).shards()) {
      if (is_cancelled()) return absl::CancelledError("the exact search was cancelled");
      LOCKSTEP_RETURN_IF_ERROR(
          SearchShard(request, point, shard, catalog.GetCatalog(), searcher, pacer, response));
    }
    for (internal::SubReply& reply : *response.mutable_replies()) {
      reply.set_log_position(point.position());
      reply.set_log_term(point.term());
    }
    response.set_cpu_seconds(ToSeconds(GetThreadCpuTime()));
    return absl::OkStatus();
  };
  return std::async(std::launch::async, search_shards).get();
}

}  // namespace lockstep::node
