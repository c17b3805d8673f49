#include "node/serving/search/item_query.h"

#include <algorithm>

#include "change_log/change_values.h"
#include "index/columns/string_ids.h"
#include "index/live/item_reader.h"
#include "index/live/vectorless_items.h"
#include "query/item_limits.h"
#include "version/id_hash.h"

namespace lockstep::node {
namespace {

v1::Item ConvertItem(index::Item item, const index::LiveShardOptions& options, bool omits_vector) {
  v1::Item result;
  result.set_state(item.vector.empty() ? v1::ITEM_STATE_MISSING_VECTOR : v1::ITEM_STATE_LIVE);
  if (!omits_vector) result.mutable_vector()->Add(item.vector.begin(), item.vector.end());
  for (std::string& tag : item.fields.tags) result.add_tags(std::move(tag));
  for (size_t i = 0; i < options.attributes.size(); ++i) {
    if (item.fields.attributes[i].empty()) continue;
    (*result.mutable_attributes())[options.attributes[i].name] =
        change_log::DecodeValue(item.fields.attributes[i], options.attributes[i].type);
  }
  return result;
}

bool HasItem(const index::ShardSnapshot& snapshot, uint64_t id) {
  const auto has_row = [&](const index::Segment* segment) {
    return segment->FindRow(id).has_value();
  };
  return std::ranges::any_of(snapshot.segments, has_row) ||
         (snapshot.vectorless_items != nullptr &&
          snapshot.vectorless_items->FindItem(id, snapshot.generation));
}

// Adds an empty item for each string id that spells the hash of one of the target's items.
void ReportSpelledHashes(const SearchTarget& target, const internal::ItemQuery& query,
                         internal::SubReply& reply) {
  for (int i = 0; i < query.string_ids_size(); ++i) {
    const uint64_t id =
        change_log::ConvertId(query.string_ids(i), v1::ID_TYPE_UNSIGNED).value_or(0);
    const auto has_id = [&](uint32_t shard) {
      return HasItem(*target.snapshot->shards[shard], id);
    };
    if (!index::IsHashedId(id) || std::ranges::none_of(target.shards, has_id)) continue;
    reply.add_item_indexes(i);
    reply.add_ids(id);
    reply.add_items("");
  }
}

}  // namespace

bool IsItemQueryValid(const SearchTarget& target, const internal::ItemQuery& query) {
  return query.ids_size() <= query::kMaxItemCount &&
         query.string_ids_size() == (target.HasIdType(v1::ID_TYPE_STRING) ? query.ids_size() : 0);
}

bool IsItemQueryCostly(const SearchTarget& target, const internal::ItemQuery& query) {
  // About a millisecond.
  constexpr size_t kMaxOrdinaryCost = 250'000;
  const size_t shard_id_count = 1 + (query.ids_size() / std::max<size_t>(target.shards.size(), 1));
  size_t cost = 0;
  for (const index::Segment* segment : target.segments)
    cost += segment->GetTags().EstimateRowTagsCost(shard_id_count);
  return cost > kMaxOrdinaryCost;
}

internal::SubReply AnswerItemQuery(const SearchTarget& target, const internal::ItemQuery& query) {
  const cluster::Blocklist& blocklist = *target.replica_snapshot->blocklist;
  internal::SubReply reply;
  size_t size_bytes = 0;
  for (const uint32_t shard : target.shards) {
    const LiveReplica& replica = *target.version->snapshots->GetReplicas()[shard];
    std::vector<index::ItemKey> keys;
    std::vector<int> id_indexes;
    for (int i = 0; i < query.ids_size(); ++i) {
      if (!replica.GetExportPositions().HasDisplacedRows() &&
          version::GetDefaultShard(query.ids(i), replica.GetShardCount()) != shard) {
        continue;
      }
      keys.push_back({.id = query.ids(i)});
      if (!query.string_ids().empty()) keys.back().string_id = query.string_ids(i);
      id_indexes.push_back(i);
    }
    for (auto& [key_index, id, item] :
         index::ReadItems(*target.snapshot->shards[shard], replica.GetOptions(), keys)) {
      v1::Item result;
      if (blocklist.BlocksId(id) || blocklist.BlocksStringId(keys[key_index].string_id)) {
        result.set_state(v1::ITEM_STATE_BLOCKED);
      } else {
        result = ConvertItem(std::move(item), replica.GetOptions(), query.omit_vectors());
      }
      reply.add_item_indexes(id_indexes[key_index]);
      reply.add_ids(id);
      reply.add_items(result.SerializeAsString());
      size_bytes += result.GetCachedSize();
      if (size_bytes <= query::kMaxItemBytes) continue;
      reply = {};
      reply.set_truncated(true);
      return reply;
    }
  }
  ReportSpelledHashes(target, query, reply);
  return reply;
}

}  // namespace lockstep::node
