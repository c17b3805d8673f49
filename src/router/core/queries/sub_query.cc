#include "router/core/queries/sub_query.h"

#include <algorithm>
#include <cmath>

#include "cluster/blocklist/blocklist.h"
#include "query/query_vectors.h"
#include "router/core/calls/item_read.h"
#include "router/core/calls/request_checks.h"

namespace lockstep::router {
namespace {

template <typename Field, typename Range>
void AppendValues(Field& field, const Range& values) {
  if (values.empty()) return;
  field.Reserve(values.size());
  std::ranges::copy(values, field.AddNAlreadyReserved(values.size()));
}

// The AttributeQuery has the other conditions.
void CopyTags(const v1::TagFilter& filter, v1::TagFilter& copy) {
  *copy.mutable_all_of() = filter.all_of();
  *copy.mutable_any_of() = filter.any_of();
  *copy.mutable_none_of() = filter.none_of();
  *copy.mutable_any_of_groups() = filter.any_of_groups();
}

// Also false if a score is NaN.
bool IsOrdered(const internal::SubReply& reply) {
  const float* scores = reply.scores().data();
  const uint64_t* ids = reply.ids().data();
  bool is_ordered = reply.scores().empty() || !std::isnan(scores[0]);
  for (int position = 1; position < reply.ids_size(); ++position) {
    is_ordered &= index::RanksBefore({ids[position - 1], scores[position - 1]},
                                     {ids[position], scores[position]});
  }
  return is_ordered;
}

}  // namespace

double EstimateHitShare(const VersionRoutes& version, std::span<const uint32_t> shards) {
  uint64_t row_count = 0;
  for (const uint32_t shard : shards) row_count += version.prepared->row_counts[shard];
  return static_cast<double>(row_count) /
         static_cast<double>(std::max<uint64_t>(1, version.row_count));
}

uint32_t ComputeLimit(uint32_t k, double share, double margin) {
  const double mean = k * share;
  // Any one of the nodes can cause a second round. This keeps their rate below 0.1%.
  margin *= 1 - 0.06 * std::log2(std::max(share, 1e-4));
  // The second term corrects for the skew of the binomial distribution, which matters for small
  // means. One more hit lets the router verify that the node omitted none of the top k.
  const double limit = mean + margin * std::sqrt(mean * (1 - share)) + margin * margin / 6 + 1;
  return static_cast<uint32_t>(std::min<double>(k, std::ceil(limit)));
}

void WriteBatchHeader(const Query& query, internal::RequestFrame& frame) {
  frame.Clear();
  frame.set_manifest_digest(query.task.version->entry->manifest().digest());
  frame.set_log_position(query.log_position);
  frame.set_log_term(query.log_term);
  frame.set_is_bulk(query.task.is_bulk);
}

void WriteSubQuery(const Query& query, AttemptIndex leaf, TimePoint now,
                   internal::SubQuery& message) {
  const QueryTask& task = query.task;
  const Attempt& attempt = query.attempts[leaf];
  message.Clear();
  message.set_timeout_microseconds(
      std::max<int64_t>(1, (task.deadline - now) / std::chrono::microseconds(1)));
  if (task.item_read != nullptr) {
    *message.mutable_item_query() = task.item_read->GetItemQuery();
    return;
  }
  if (query.is_lookup) {
    message.set_lookup_id(query.item_id);
    if (!query.item_string_id.empty())
      message.set_lookup_string_id(std::string(query.item_string_id));
    return;
  }
  if (query.IsFetch()) {
    *message.mutable_attribute_query()->mutable_returned_attributes() =
        query.selector->GetAttributeQuery().returned_attributes();
    for (const auto& [hit, shard] :
         query.selector->ListFetchedHits(query.attempts.GetShards(leaf))) {
      message.add_fetch_ids(hit.id);
      message.add_fetch_shards(shard);
    }
    return;
  }
  // The reply window bounds the values of ordinary queries.
  if (task.is_bulk && !task.request->return_attributes().empty()) {
    message.set_max_value_bytes(HitSelector::kMaxPartBytes);
  }
  AppendValues(*message.mutable_vector(), task.vector);
  query::AddFurtherVectors(*task.request, task.version->entry->space(), message);
  message.set_k(query.GetK());
  message.set_is_item_vector(IsItemSearch(*task.request));
  if (query.has_failed_plan) message.mutable_plan()->assign(index::kFailedPlan);
  message.set_rejected_share(query.rejected_share);
  if (query.has_plan) message.mutable_plan()->assign(query.planner->GetPlan());
  if (attempt.minimum_score != kNoMinimumScore) message.set_minimum_score(attempt.minimum_score);
  if (query.has_filter) CopyTags(task.request->filter(), *message.mutable_filter());
  if (query.selector != nullptr)
    *message.mutable_attribute_query() = query.selector->GetAttributeQuery();
  AppendValues(*message.mutable_exclude_ids(), query.exclude_ids);
}

bool IsValidReply(const Query& query, AttemptIndex index, const internal::ReplyFrame& frame,
                  const internal::SubReply& reply) {
  const internal::VersionEntry& version = *query.task.version->entry;
  if (frame.manifest_digest() != version.manifest().digest() ||
      frame.log_position() != query.log_position || frame.log_term() != query.log_term ||
      !std::ranges::is_permutation(frame.shards(), query.attempts.GetShards(index))) {
    return false;
  }
  if (query.task.item_read != nullptr) return query.task.item_read->IsValidReply(reply);
  if (query.is_lookup) {
    return reply.item_vector().empty() ||
           static_cast<uint32_t>(reply.item_vector_size()) == version.dimension();
  }
  if (query.IsFetch()) return query.selector->IsValidFetch(query.attempts.GetShards(index), reply);
  if (query.selector != nullptr &&
      !query.selector->HasValidRecords(query.attempts.GetShards(index), reply))
    return false;
  return reply.ids_size() == reply.scores_size() &&
         static_cast<uint32_t>(reply.ids_size()) <= query.attempts[index].limit && IsOrdered(reply);
}

size_t StoreHits(Query& query, AttemptIndex index, const internal::SubReply& reply) {
  Attempt& attempt = query.attempts[index];
  const size_t offset = query.hits.size();
  query.hits.resize(offset + reply.ids_size());
  std::ranges::transform(reply.ids(), reply.scores(), query.hits.begin() + offset,
                         [](uint64_t id, float score) { return index::Hit{id, score}; });
  if (query.selector != nullptr)
    query.selector->StoreRecords(reply, std::span(query.hits).subspan(offset));
  // A reply lists equal scores by unsigned id.
  if (const index::RankOrder order = query.GetRankOrder(); order.has_signed_ids) {
    const std::span<index::Hit> hits = std::span(query.hits).subspan(offset);
    if (!std::ranges::is_sorted(hits, order)) std::ranges::sort(hits, order);
  }

  const size_t excluded_count = query.exclude_ids.size();
  if (query.blocklist != nullptr) {
    const auto kept_end =
        std::remove_if(query.hits.begin() + offset, query.hits.end(), [&](const index::Hit& hit) {
          if (!query.blocklist->BlocksId(hit.id)) return false;
          query.exclude_ids.push_back(hit.id);
          return true;
        });
    query.hits.erase(kept_end, query.hits.end());
  }
  const size_t blocked_count = query.exclude_ids.size() - excluded_count;
  if (blocked_count > 0) query.SortExcludedIds();

  attempt.hits = {static_cast<uint32_t>(offset), static_cast<uint32_t>(query.hits.size() - offset)};
  attempt.is_truncated = reply.truncated();
  attempt.had_blocked_hits = blocked_count > 0;
  // A blocked hit may have displaced any other of its group, so the shards are asked again.
  if (blocked_count > 0 && query.task.request->has_group_limit()) {
    attempt.hits = {};
    attempt.is_truncated = true;
  }
  return blocked_count;
}

}  // namespace lockstep::router
