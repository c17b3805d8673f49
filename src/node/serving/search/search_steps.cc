#include "node/serving/search/search_steps.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "index/columns/hit_record.h"
#include "node/serving/search/item_query.h"
#include "query/query_filter.h"

namespace lockstep::node {
namespace {

// `fields` is AttributeQuery.excluded_string_ids, and outlives `search`.
void ExcludeStringIds(std::string_view fields, index::SearchQuery& search) {
  if (fields.empty()) return;
  const auto string_ids = std::make_shared<absl::flat_hash_set<std::string_view>>();
  while (const auto string_id = index::ConsumeField(fields)) string_ids->insert(*string_id);
  search.excluded_string_id_count = string_ids->size();
  search.is_blocked_string_id =
      [string_ids, is_blocked = search.is_blocked_string_id](std::string_view string_id) {
        return string_ids->contains(string_id) || (is_blocked && is_blocked(string_id));
      };
}

void BuildFilter(SearchTask& task) {
  task.filter = query::MakeIndexFilter(query::NormalizeFilterTags(task.query.filter()),
                                       task.query.attribute_query());
  if (!task.target->version->loaded->samples.tags_keep_selectors())
    query::MatchStrippedTags(task.filter);
}

// Sets `task.filter`, to which the result refers.
index::SearchQuery MakeSearchQuery(SearchTask& task) {
  if (task.query.has_filter()) BuildFilter(task);
  const internal::SubQuery& query = task.query;
  const cluster::Blocklist& blocklist = *task.target->replica_snapshot->blocklist;
  index::SearchQuery search{.segments = task.target->segments,
                            .vector = MakeSpan(query.vector()),
                            .further_vectors = MakeSpan(query.further_vectors()),
                            .calibration = task.target->version->loaded->calibration.get(),
                            .k = std::min(query.k(), index::kMaxK),
                            .is_item_vector = query.is_item_vector(),
                            .limit = query.limit(),
                            .filter = query.has_filter() ? &task.filter : nullptr,
                            .exclude_ids = MakeSpan(query.exclude_ids())};
  // In this order, the maximum replaces a NaN.
  search.rejected_share = std::min(std::max(0.0F, query.rejected_share()), float{index::kMaxK});
  search.blocked_id_set = blocklist.GetIdSet();
  if (blocklist.MayBlockStringIds() && task.target->HasIdType(v1::ID_TYPE_STRING)) {
    search.is_blocked_string_id = std::bind_front(&cluster::Blocklist::BlocksStringId, &blocklist);
  }
  if (task.target->HasIdType(v1::ID_TYPE_STRING)) {
    ExcludeStringIds(query.attribute_query().excluded_string_ids(), search);
  }
  search.rank_order = task.target->GetRankOrder();
  if (task.target->accepts_plans) search.plan = query.plan();
  search.merged_lists = task.target->version->merged_lists;
  search.is_brute_force = task.is_brute_force;
  if (const auto& attributes = query.attribute_query(); attributes.returned_attributes_size() > 0) {
    search.max_group_count = attributes.max_group_count();
    search.group_attribute = attributes.returned_attributes(0);
  }
  if (query.has_minimum_score()) search.minimum_score = query.minimum_score();
  return search;
}

double ComputeSlowdown(const SearchTarget& target, const FaultInjector& faults) {
  if (!faults.HasFaults()) return 1;
  const TimePoint now = Clock::now();
  double cold_slowdown_sum = 0;
  for (const uint32_t shard : target.shards) {
    cold_slowdown_sum += faults.ChargeReplica(*target.version->replicas[shard], 1, now);
  }
  return faults.GetNodeSlowdown() * cold_slowdown_sum / target.shards.size();
}

void UpdateOutcome(SearchTask& task) {
  if (task.search->IsFinished()) {
    task.pass_count = task.search->GetPassCount();
    task.result = task.search->TakeResult();
    task.code = internal::SUB_REPLY_CODE_OK;
  } else {
    task.cost += task.search->GetPassCost();
  }
}

}  // namespace

void StartTaskSearch(SearchTask& task, const FaultInjector& faults, index::SearchScratch& scratch) {
  if (task.query.has_item_query()) {
    task.item_reply = std::make_unique<internal::SubReply>(
        AnswerItemQuery(*task.target, task.query.item_query()));
    task.code = internal::SUB_REPLY_CODE_OK;
    return;
  }
  task.slowdown = ComputeSlowdown(*task.target, faults);
  const SlowdownScope slowdown(task.slowdown);
  if (task.search == nullptr) task.search = std::make_unique<index::QuerySearch>();
  task.cost = task.GetHitCost();
  const index::Quantizer* quantizer = task.target->version->loaded->quantizer.get();
  if (task.search->StartSearch(MakeSearchQuery(task), quantizer, scratch).ok()) {
    UpdateOutcome(task);
  } else {
    task.code = internal::SUB_REPLY_CODE_INVALID;
  }
}

void FinishTaskPass(SearchTask& task, index::SearchScratch& scratch) {
  const SlowdownScope slowdown(task.slowdown);
  task.search->FinishPass(scratch);
  UpdateOutcome(task);
}

void ScanBatch::AddTasks(std::span<const TaskPointer> tasks) {
  for (const TaskPointer& task : tasks) {
    if (task->IsFinished()) continue;
    searches_.push_back(task->search.get());
    slowdown_sum_ += task->slowdown;
  }
}

void ScanBatch::AddBatch(const ScanBatch& other) {
  searches_.insert(searches_.end(), other.searches_.begin(), other.searches_.end());
  slowdown_sum_ += other.slowdown_sum_;
}

void ScanBatch::ScanPartition(size_t partition, index::SearchScratch& scratch) const {
  if (searches_.empty()) return;
  const SlowdownScope slowdown(slowdown_sum_ / searches_.size());
  index::ScanPartition(searches_, partition, scratch);
}

void ScanBatch::Clear() {
  searches_.clear();
  slowdown_sum_ = 0;
}

void SearchTasks(std::span<const TaskPointer> tasks, const FaultInjector& faults,
                 index::SearchScratch& scratch) {
  for (const TaskPointer& task : tasks) {
    task->code = internal::SUB_REPLY_CODE_UNSPECIFIED;
    StartTaskSearch(*task, faults, scratch);
  }
  while (!std::ranges::all_of(tasks, &SearchTask::IsFinished)) {
    ScanBatch batch;
    batch.AddTasks(tasks);
    for (size_t partition = 0; partition < index::kPartitionCount; ++partition) {
      batch.ScanPartition(partition, scratch);
    }
    for (const TaskPointer& task : tasks) {
      if (!task->IsFinished()) FinishTaskPass(*task, scratch);
    }
  }
}

}  // namespace lockstep::node
