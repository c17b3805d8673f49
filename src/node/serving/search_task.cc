#include "node/serving/search_task.h"

#include <algorithm>
#include <cmath>

#include "absl/container/flat_hash_set.h"
#include "cluster/query_filter.h"
#include "index/columns/hit_record.h"
#include "index/columns/hit_values.h"
#include "index/columns/segment_columns.h"
#include "index/kernels/score.h"
#include "manifest/manifest.h"

namespace lockstep::node {
namespace {

constexpr Duration kDefaultTimeout = std::chrono::seconds(1);
// About 200 microseconds at the memory bandwidth of one core.
constexpr uint64_t kShortScanBytes = 2 << 20;
// About 3 ms.
constexpr uint64_t kShortIvfRowCount = 1'000'000;
constexpr uint32_t kShortSearchLimit = 1000;
constexpr Duration kUseTimeResolution = std::chrono::milliseconds(10);

template <typename Value>
std::span<const Value> MakeSpan(const google::protobuf::RepeatedField<Value>& values) {
  return {values.data(), static_cast<size_t>(values.size())};
}

bool IsResident(const ServedVersion* version, uint32_t shard) {
  return version != nullptr && shard < version->replicas.size() && version->replicas[shard];
}

// A repeated shard would return its hits twice.
bool AreShardsValid(std::span<const uint32_t> shards, size_t shard_count) {
  if (shards.empty() || std::ranges::max(shards) >= shard_count) return false;
  if (std::ranges::adjacent_find(shards, std::greater_equal()) == shards.end()) return true;
  std::vector<uint32_t> sorted_shards(shards.begin(), shards.end());
  std::ranges::sort(sorted_shards);
  return std::ranges::adjacent_find(sorted_shards) == sorted_shards.end();
}

bool IsSearchValid(const internal::SubQuery& query, const index::Schema& schema) {
  return query.limit() >= 1 && query.limit() <= index::kMaxK &&
         static_cast<uint32_t>(query.vector_size()) == schema.dimension &&
         index::ValidateVector(schema.metric, MakeSpan(query.vector())).ok() &&
         static_cast<size_t>(query.attribute_query().returned_attributes_size()) <=
             index::kMaxAttributeCount &&
         !std::isnan(query.minimum_score()) && std::ranges::is_sorted(query.exclude_ids());
}

std::span<const index::Segment* const> GetSegments(const SearchTask& task, uint32_t shard) {
  return task.snapshot->shards[shard]->segments;
}

bool IsFetchValid(const SearchTask& task) {
  const internal::SubQuery& query = task.query;
  if (query.fetch_ids_size() != query.fetch_shards_size() ||
      static_cast<uint32_t>(query.fetch_ids_size()) > index::kMaxK ||
      static_cast<size_t>(query.attribute_query().returned_attributes_size()) >
          index::kMaxAttributeCount) {
    return false;
  }
  for (int position = 0; position < query.fetch_ids_size(); ++position) {
    const uint32_t shard = query.fetch_shards(position);
    const auto has_item = [&](const index::Segment* segment) {
      return segment->FindRow(query.fetch_ids(position)).has_value();
    };
    if (shard >= task.snapshot->shards.size() || !task.snapshot->shards[shard] ||
        std::ranges::none_of(GetSegments(task, shard), has_item)) {
      return false;
    }
  }
  return true;
}

internal::SubReplyCode ClassifyTask(const SearchTask& task) {
  const internal::SubQuery& query = task.query;
  if (!task.catalog->log.can_answer) return internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE;
  if (task.version == nullptr) return internal::SUB_REPLY_CODE_NOT_RESIDENT;
  if (!AreShardsValid(MakeSpan(query.shards()), task.version->replicas.size())) {
    return internal::SUB_REPLY_CODE_INVALID;
  }
  for (const uint32_t shard : query.shards()) {
    if (!IsResident(task.version, shard)) return internal::SUB_REPLY_CODE_NOT_RESIDENT;
  }
  const auto has_state = [&](uint32_t shard) { return task.snapshot->shards[shard] != nullptr; };
  if (task.snapshot == nullptr || !std::ranges::all_of(query.shards(), has_state)) {
    return internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE;
  }
  if (query.has_lookup_id()) return internal::SUB_REPLY_CODE_OK;
  if (!query.fetch_ids().empty()) {
    return IsFetchValid(task) ? internal::SUB_REPLY_CODE_OK : internal::SUB_REPLY_CODE_INVALID;
  }
  return IsSearchValid(query, task.version->loaded->schema) ? internal::SUB_REPLY_CODE_UNSPECIFIED
                                                            : internal::SUB_REPLY_CODE_INVALID;
}

// Writes rarely, because all query threads read this cache line.
void RecordUse(const LoadedVersion& version, bool is_bulk, TimePoint now) {
  std::atomic<TimePoint>& use_time =
      is_bulk ? version.last_use_time : version.last_ordinary_use_time;
  if (now - use_time.load() > kUseTimeResolution) version.last_use_time = use_time = now;
}

std::vector<const index::Segment*> ListSegments(const SearchTask& task) {
  std::vector<const index::Segment*> segments;
  segments.reserve(task.query.shards_size());
  for (const uint32_t shard : task.query.shards()) {
    std::ranges::copy(GetSegments(task, shard), std::back_inserter(segments));
  }
  return segments;
}

bool HasIdType(const SearchTask& task, v1::IdType id_type) {
  return task.version->loaded->manifest.columns().id_type() == id_type;
}

// A blocked item is not found.
void FillItemVector(const SearchTask& task, internal::SubReply& reply) {
  const std::string& string_id = task.query.lookup_string_id();
  for (const index::Segment* segment : ListSegments(task)) {
    const std::optional<size_t> row =
        string_id.empty() ? segment->FindRow(task.query.lookup_id())
                          : index::FindStringId(*segment, string_id, task.query.lookup_id());
    if (!row) continue;
    const cluster::Blocklist& blocklist = *task.catalog->blocklist;
    if (blocklist.BlocksId(segment->GetIds()[*row]) ||
        (HasIdType(task, v1::ID_TYPE_STRING) &&
         blocklist.BlocksStringId(segment->GetStringIds().GetValue(*row)))) {
      return;
    }
    const std::vector<float> vector = segment->GetVector(*row);
    reply.mutable_item_vector()->Add(vector.begin(), vector.end());
    reply.set_item_id(segment->GetIds()[*row]);
    return;
  }
}

index::RankOrder GetRankOrder(const SearchTask& task) {
  return {.has_signed_ids = HasIdType(task, v1::ID_TYPE_SIGNED)};
}

void FillHitValues(const SearchTask& task, std::span<const index::Hit> hits,
                   internal::SubReply& reply) {
  const bool has_string_ids = HasIdType(task, v1::ID_TYPE_STRING);
  const auto& names = task.query.attribute_query().returned_attributes();
  if (!has_string_ids && names.empty()) return;
  const std::vector<const index::Segment*> segments = ListSegments(task);
  std::vector<std::string_view> attributes(names.begin(), names.end());
  const bool has_limit = task.query.max_value_bytes() > 0 && attributes.size() > 1;
  std::optional<std::string> records =
      index::EncodeHitValues(segments, hits, has_string_ids, attributes,
                             has_limit ? task.query.max_value_bytes() : SIZE_MAX);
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
  for (int position = 0; position < query.fetch_ids_size(); ++position) {
    const index::Hit hit = {.id = query.fetch_ids(position)};
    records += index::EncodeHitValues(GetSegments(task, query.fetch_shards(position)), {&hit, 1},
                                      HasIdType(task, v1::ID_TYPE_STRING), attributes)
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

// `fields` is AttributeQuery.excluded_string_ids, and outlives `search`.
void ExcludeStringIds(std::string_view fields, index::SearchQuery& search) {
  if (fields.empty()) return;
  const auto string_ids = std::make_shared<absl::flat_hash_set<std::string_view>>();
  while (const auto string_id = index::ConsumeField(fields)) string_ids->insert(*string_id);
  search.is_blocked_string_id =
      [string_ids, is_blocked = search.is_blocked_string_id](std::string_view string_id) {
        return string_ids->contains(string_id) || (is_blocked && is_blocked(string_id));
      };
}

void BuildFilter(SearchTask& task) {
  task.filter = cluster::MakeIndexFilter(cluster::NormalizeFilterTags(task.query.filter()),
                                         task.query.attribute_query());
  if (!task.version->loaded->samples.tags_keep_selectors()) cluster::MatchStrippedTags(task.filter);
}

index::SearchQuery MakeSearchQuery(const SearchTask& task,
                                   std::span<const index::Segment* const> segments) {
  const internal::SubQuery& query = task.query;
  const cluster::Blocklist& blocklist = *task.catalog->blocklist;
  index::SearchQuery search{.segments = segments,
                            .vector = MakeSpan(query.vector()),
                            .calibration = task.version->loaded->calibration.get(),
                            .k = std::min(query.k(), index::kMaxK),
                            .is_item_vector = query.is_item_vector(),
                            .limit = query.limit(),
                            .filter = query.has_filter() ? &task.filter : nullptr,
                            .exclude_ids = MakeSpan(query.exclude_ids())};
  search.blocked_id_set = blocklist.GetIdSet();
  if (blocklist.MayBlockStringIds() && HasIdType(task, v1::ID_TYPE_STRING)) {
    search.is_blocked_string_id = std::bind_front(&cluster::Blocklist::BlocksStringId, &blocklist);
  }
  if (HasIdType(task, v1::ID_TYPE_STRING)) {
    ExcludeStringIds(query.attribute_query().excluded_string_ids(), search);
  }
  search.rank_order = GetRankOrder(task);
  search.max_scanned_row_count = task.max_scanned_row_count;
  search.is_brute_force = task.is_brute_force;
  if (const auto& attributes = query.attribute_query(); attributes.returned_attributes_size() > 0) {
    search.max_group_count = attributes.max_group_count();
    search.group_attribute = attributes.returned_attributes(0);
  }
  if (query.has_minimum_score()) search.minimum_score = query.minimum_score();
  return search;
}

}  // namespace

void PrepareTask(SearchTask& task, std::shared_ptr<const Catalog> catalog, TimePoint now) {
  const internal::SubQuery& query = task.query;
  task.receive_time = now;
  task.deadline = now + (query.timeout_microseconds() == 0
                             ? kDefaultTimeout
                             : std::chrono::microseconds(query.timeout_microseconds()));
  task.cancelled.store(false, std::memory_order_relaxed);
  task.result = {};
  task.paused_search = nullptr;
  task.catalog = std::move(catalog);
  task.version = task.catalog->FindVersion(query.manifest_digest());
  task.snapshot = task.version != nullptr &&
                          task.catalog->log.ContainsPoint(query.log_position(), query.log_term())
                      ? task.version->snapshots->GetSnapshot(query.log_position())
                      : nullptr;
  if (task.version != nullptr) RecordUse(*task.version->loaded, query.is_bulk(), now);
  task.code = ClassifyTask(task);
  if (query.has_filter()) {
    task.filter_flag.emplace();
  } else {
    task.filter_flag.reset();
  }
}

bool FinishIfAbandoned(SearchTask& task, TimePoint now) {
  if (!task.cancelled.load(std::memory_order_relaxed) && now <= task.deadline) return false;
  task.code = internal::SUB_REPLY_CODE_DEADLINE_EXCEEDED;
  return true;
}

uint64_t CountScanBytes(const SearchTask& task) {
  uint64_t row_count = 0;
  for (const uint32_t shard : task.query.shards()) {
    row_count += task.snapshot->shards[shard]->stored_row_count;
  }
  return row_count * task.version->loaded->schema.dimension;
}

bool IsShortSearch(const SearchTask& task) {
  const LoadedVersion& version = *task.version->loaded;
  if (task.query.is_bulk() || task.query.limit() > kShortSearchLimit) return false;
  if (!version.GetSearchTraits().scans_all_rows)
    return task.max_scanned_row_count <= kShortIvfRowCount;
  return CountScanBytes(task) <= kShortScanBytes;
}

void MergeResult(absl::StatusOr<index::SearchResult> result, SearchTask& task) {
  if (absl::IsResourceExhausted(result.status())) return;
  if (!result.ok() || task.code == internal::SUB_REPLY_CODE_INVALID) {
    task.code = internal::SUB_REPLY_CODE_INVALID;
    return;
  }
  if (!task.IsFinished()) {
    task.code = internal::SUB_REPLY_CODE_OK;
    task.result = *std::move(result);
    return;
  }
  std::vector<index::Hit> hits(task.result.hits.size() + result->hits.size());
  std::ranges::merge(task.result.hits, result->hits, hits.begin(), GetRankOrder(task));
  task.result.truncated |= result->truncated || hits.size() > task.query.limit();
  hits.resize(std::min<size_t>(hits.size(), task.query.limit()));
  task.result.hits = std::move(hits);
}

void FillReply(const SearchTask& task, internal::SubReply& reply) {
  reply.set_request_id(task.query.request_id());
  reply.set_code(task.code);
  if (task.code == internal::SUB_REPLY_CODE_NOT_RESIDENT) {
    for (const uint32_t shard : task.query.shards()) {
      if (!IsResident(task.version, shard)) reply.add_absent_shards(shard);
    }
  }
  if (task.code != internal::SUB_REPLY_CODE_OK) return;
  reply.set_manifest_digest(task.version->loaded->digest);
  reply.set_log_position(task.query.log_position());
  reply.set_log_term(task.query.log_term());
  *reply.mutable_shards() = task.query.shards();
  if (task.query.has_lookup_id()) return FillItemVector(task, reply);
  if (!task.query.fetch_ids().empty()) return FillFetchedValues(task, reply);
  reply.set_truncated(task.result.truncated);
  std::span<const index::Hit> hits = task.result.hits;
  // A reply lists equal scores by unsigned id, whichever order has selected them.
  std::vector<index::Hit> sorted_hits;
  if (GetRankOrder(task).has_signed_ids && !std::ranges::is_sorted(hits, index::RankOrder())) {
    sorted_hits.assign(hits.begin(), hits.end());
    std::ranges::sort(sorted_hits, index::RankOrder());
    hits = sorted_hits;
  }
  FillHits(hits, reply);
  FillHitValues(task, hits, reply);
}

std::vector<absl::StatusOr<index::SearchResult>> TaskSearcher::SearchTasks(
    std::span<const TaskPointer> tasks, const std::vector<bool>& shard_mask) {
  size_t segment_count = 0;
  for (const TaskPointer& task : tasks) {
    for (const uint32_t shard : task->query.shards()) {
      segment_count += GetSegments(*task, shard).size();
    }
  }
  segments_.clear();
  // The queries point into `segments_`, which therefore must not reallocate.
  segments_.reserve(segment_count);
  queries_.clear();
  const bool has_faults = faults_.HasFaults();
  const TimePoint now = has_faults ? Clock::now() : TimePoint();
  double cold_slowdown_sum = 0;
  for (const TaskPointer& task : tasks) {
    if (auto& flag = task->filter_flag) std::call_once(*flag, BuildFilter, *task);
    const size_t first_index = segments_.size();
    for (const uint32_t shard : task->query.shards()) {
      if (!shard_mask.empty() && !shard_mask[shard]) continue;
      const Replica& replica = *task->version->replicas[shard];
      const auto segments = GetSegments(*task, shard);
      segments_.insert(segments_.end(), segments.begin(), segments.end());
      if (has_faults) cold_slowdown_sum += faults_.ChargeReplica(replica, 1, now) * segments.size();
    }
    queries_.push_back(MakeSearchQuery(*task, std::span(segments_).subspan(first_index)));
    queries_.back().merged_lists = task->version->merged_lists;
    if (shard_mask.empty()) queries_.back().paused_search = &task->paused_search;
  }
  const SlowdownScope slowdown(faults_.GetNodeSlowdown() * cold_slowdown_sum /
                               std::max<size_t>(1, segments_.size()));
  return searcher_.Search(queries_, tasks.front()->version->loaded->quantizer.get());
}

}  // namespace lockstep::node
