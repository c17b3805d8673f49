#include "node/serving/search/search_task.h"

#include <algorithm>
#include <cmath>

#include "absl/container/flat_hash_set.h"
#include "index/columns/hit_values.h"
#include "index/columns/segment_columns.h"
#include "index/kernels/score.h"
#include "node/serving/search/item_query.h"

namespace lockstep::node {
namespace {

constexpr Duration kDefaultTimeout = std::chrono::seconds(1);

bool IsSearchValid(const internal::SubQuery& query, const index::Schema& schema) {
  return query.limit() >= 1 && query.limit() <= index::kMaxK &&
         static_cast<uint32_t>(query.vector_size()) == schema.dimension &&
         index::ValidateVector(schema.metric, MakeSpan(query.vector())).ok() &&
         static_cast<size_t>(query.further_vectors_size()) <
             index::kMaxQueryVectorCount * schema.dimension &&
         static_cast<size_t>(query.attribute_query().returned_attributes_size()) <=
             index::kMaxAttributeCount &&
         !std::isnan(query.minimum_score()) && std::ranges::is_sorted(query.exclude_ids());
}

std::span<const index::Segment* const> GetSegments(const SearchTask& task, uint32_t shard) {
  return task.target->snapshot->shards[shard]->segments;
}

// Returns the indexes of the fetch's items that are in the task's shards.
std::vector<int> ListFetchedItems(const SearchTask& task) {
  const absl::flat_hash_set<uint32_t> shards(task.target->shards.begin(),
                                             task.target->shards.end());
  std::vector<int> indexes;
  for (int index = 0; index < task.query.fetch_shards_size(); ++index) {
    if (shards.contains(task.query.fetch_shards(index))) indexes.push_back(index);
  }
  return indexes;
}

bool IsFetchValid(const SearchTask& task) {
  const internal::SubQuery& query = task.query;
  if (query.fetch_ids_size() != query.fetch_shards_size() ||
      static_cast<uint32_t>(query.fetch_ids_size()) > index::kMaxK ||
      static_cast<size_t>(query.attribute_query().returned_attributes_size()) >
          index::kMaxAttributeCount) {
    return false;
  }
  return std::ranges::all_of(ListFetchedItems(task), [&](int position) {
    return std::ranges::any_of(GetSegments(task, query.fetch_shards(position)),
                               [&](const index::Segment* segment) {
                                 return segment->FindRow(query.fetch_ids(position)).has_value();
                               });
  });
}

internal::SubReplyCode ClassifyTask(const SearchTask& task) {
  const internal::SubQuery& query = task.query;
  if (task.target->code != internal::SUB_REPLY_CODE_OK) return task.target->code;
  if (query.has_lookup_id()) return internal::SUB_REPLY_CODE_OK;
  if (query.has_item_query()) {
    return IsItemQueryValid(*task.target, query.item_query()) ? internal::SUB_REPLY_CODE_UNSPECIFIED
                                                              : internal::SUB_REPLY_CODE_INVALID;
  }
  if (!query.fetch_ids().empty()) {
    return IsFetchValid(task) ? internal::SUB_REPLY_CODE_OK : internal::SUB_REPLY_CODE_INVALID;
  }
  return IsSearchValid(query, task.target->version->loaded->schema)
             ? internal::SUB_REPLY_CODE_UNSPECIFIED
             : internal::SUB_REPLY_CODE_INVALID;
}

// A blocked item is not found.
void FillItemVector(const SearchTask& task, internal::SubReply& reply) {
  const std::string& string_id = task.query.lookup_string_id();
  for (const index::Segment* segment : task.target->segments) {
    const std::optional<size_t> row =
        string_id.empty() ? segment->FindRow(task.query.lookup_id())
                          : index::FindStringId(*segment, string_id, task.query.lookup_id());
    if (!row) continue;
    const cluster::Blocklist& blocklist = *task.target->replica_snapshot->blocklist;
    if (blocklist.BlocksId(segment->GetIds()[*row]) ||
        (task.target->HasIdType(v1::ID_TYPE_STRING) &&
         blocklist.BlocksStringId(segment->GetStringIds().GetValue(*row)))) {
      return;
    }
    const std::vector<float> vector = segment->GetVector(*row);
    reply.mutable_item_vector()->Add(vector.begin(), vector.end());
    reply.set_item_id(segment->GetIds()[*row]);
    return;
  }
}

void FillHitValues(const SearchTask& task, std::span<const index::Hit> hits,
                   internal::SubReply& reply) {
  const bool has_string_ids = task.target->HasIdType(v1::ID_TYPE_STRING);
  const auto& names = task.query.attribute_query().returned_attributes();
  if (!has_string_ids && names.empty()) return;
  const std::vector<const index::Segment*>& segments = task.target->segments;
  std::vector<std::string_view> attributes(names.begin(), names.end());
  const bool has_limit = task.query.max_value_bytes() > 0 && attributes.size() > 1;
  const size_t max_bytes = size_t{task.query.max_value_bytes()} * task.query.limit() /
                           std::max(task.query.k(), task.query.limit());
  std::optional<std::string> records = index::EncodeHitValues(
      segments, hits, has_string_ids, attributes, has_limit ? max_bytes : SIZE_MAX);
  if (!records) {
    // No attribute has an empty name, so these fields are empty.
    std::fill(attributes.begin() + 1, attributes.end(), "");
    records = index::EncodeHitValues(segments, hits, has_string_ids, attributes);
    const std::vector<uint32_t> shards = index::ListHitShards(segments, hits);
    reply.mutable_hit_shards()->Add(shards.begin(), shards.end());
  }
  reply.set_hit_values(std::move(records).value_or(""));
}

// Requires IsFetchValid.
void FillFetchedValues(const SearchTask& task, internal::SubReply& reply) {
  const internal::SubQuery& query = task.query;
  const auto& names = query.attribute_query().returned_attributes();
  const std::vector<std::string_view> attributes(names.begin(), names.end());
  std::string& records = *reply.mutable_hit_values();
  for (const int position : ListFetchedItems(task)) {
    const index::Hit hit = {.id = query.fetch_ids(position)};
    records += index::EncodeHitValues(GetSegments(task, query.fetch_shards(position)), {&hit, 1},
                                      task.target->HasIdType(v1::ID_TYPE_STRING), attributes)
                   .value_or("");
  }
}

void FillHits(std::span<const index::Hit> hits, internal::SubReply& reply) {
  const int hit_count = static_cast<int>(hits.size());
  if (hit_count == 0) return;
  reply.mutable_ids()->Reserve(hit_count);
  reply.mutable_scores()->Reserve(hit_count);
  std::ranges::transform(hits, reply.mutable_ids()->AddNAlreadyReserved(hit_count),
                         &index::Hit::id);
  std::ranges::transform(hits, reply.mutable_scores()->AddNAlreadyReserved(hit_count),
                         &index::Hit::score);
}

}  // namespace

TargetPointer ResolveTarget(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                            const internal::SubQuery& query, TimePoint now) {
  return ResolveTarget(std::move(replica_snapshot), query.manifest_digest(),
                       MakeSpan(query.shards()), query.log_position(), query.log_term(), now);
}

void PrepareTask(SearchTask& task, TargetPointer target, TimePoint now) {
  const uint32_t timeout_microseconds = task.query.timeout_microseconds();
  task.target = std::move(target);
  task.receive_time = task.end_time = now;
  task.start_time = {};
  task.deadline =
      now + (timeout_microseconds == 0 ? kDefaultTimeout
                                       : std::chrono::microseconds(timeout_microseconds));
  task.cancelled.store(false, std::memory_order_relaxed);
  task.pass_count = 0;
  task.result = {};
  task.code = ClassifyTask(task);
  task.is_costly = !task.IsFinished() && task.query.has_item_query() &&
                   IsItemQueryCostly(*task.target, task.query.item_query());
}

bool FinishIfAbandoned(SearchTask& task, TimePoint now) {
  if (!task.cancelled.load(std::memory_order_relaxed) && now <= task.deadline) return false;
  task.code = internal::SUB_REPLY_CODE_DEADLINE_EXCEEDED;
  return true;
}

void FillReply(const SearchTask& task, internal::SubReply& reply) {
  reply.set_query_index(task.query_index);
  reply.set_code(task.code);
  if (task.code != internal::SUB_REPLY_CODE_OK) return;
  if (task.query.has_lookup_id()) return FillItemVector(task, reply);
  if (task.query.has_item_query()) return reply.MergeFrom(*task.item_reply);
  if (!task.query.fetch_ids().empty()) return FillFetchedValues(task, reply);
  reply.set_truncated(task.result.truncated);
  reply.set_rejected_row_count(task.result.rejected_row_count);
  reply.set_expected_rejected_row_count(task.result.expected_rejected_row_count);
  std::span<const index::Hit> hits = task.result.hits;
  // A reply lists equal scores by unsigned id, whichever order has selected them.
  std::vector<index::Hit> sorted_hits;
  if (task.target->GetRankOrder().has_signed_ids &&
      !std::ranges::is_sorted(hits, index::RankOrder())) {
    sorted_hits.assign(hits.begin(), hits.end());
    std::ranges::sort(sorted_hits, index::RankOrder());
    hits = sorted_hits;
  }
  FillHits(hits, reply);
  FillHitValues(task, hits, reply);
}

}  // namespace lockstep::node
