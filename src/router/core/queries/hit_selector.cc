#include "router/core/queries/hit_selector.h"

#include <algorithm>
#include <charconv>

#include "absl/container/flat_hash_map.h"
#include "common/text.h"
#include "index/columns/hit_record.h"
#include "index/columns/string_ids.h"
#include "router/core/queries/attribute_values.h"
#include "version/column_schema.h"

namespace lockstep::router {
namespace {

using index::Hit;

// A second pass costs more than this many further hits in the first.
constexpr uint64_t kMinSpareHitCount = 8;
// Only the first pass is part of the reply window, so later ones grow to this size of attributes,
// or to twice that of the first.
constexpr size_t kMaxPassAttributeBytes = 256 << 10;
// Every sub-query copies them. It suffices for any ordinary call.
constexpr size_t kMaxSentExclusionBytes = 4 << 20;

bool HasBlockedStringIds(const HitSelector::Options& options) {
  return options.blocklist != nullptr && options.blocklist->MayBlockStringIds();
}

// Nodes then search for the hits below the excluded ones, whose recall would otherwise be that of
// the last hits of a longer answer. A longer list is sent only if the first pass shows that it is
// needed.
bool SendsExclusionsAtOnce(const HitSelector::Options& options) {
  return options.schema.id_type() == v1::ID_TYPE_STRING &&
         std::cmp_less_equal(options.request.exclude_string_ids_size(), index::kMaxK);
}

// Returns k plus the number of hits that the first pass is likely to skip.
uint32_t ChooseFirstPassK(const HitSelector::Options& options) {
  const uint64_t k = options.request.k();
  uint64_t spare_count = 0;
  // Clients exclude what they have shown, which tends to rank first.
  if (options.schema.id_type() == v1::ID_TYPE_STRING && !SendsExclusionsAtOnce(options)) {
    spare_count = std::min<uint64_t>(options.request.exclude_string_ids_size(), 4 * k);
  }
  if (options.request.has_group_limit()) spare_count += k / 2 + kMinSpareHitCount;
  if (HasBlockedStringIds(options)) {
    const uint64_t expected_count =
        k * options.blocklist->CountStringIds() / std::max<uint64_t>(1, options.row_count);
    spare_count += 2 * expected_count + kMinSpareHitCount;
  }
  return std::min<uint64_t>(index::kMaxK, k + spare_count);
}

uint32_t ChooseMaxPassK(const HitSelector::Options& options) {
  size_t hit_bytes = 1;
  for (const std::string& name : options.request.return_attributes()) {
    const bool is_string =
        version::GetAttributeType(options.schema, name).value() == index::ValueType::kString;
    hit_bytes += is_string ? index::kMaxValueBytes : index::kNumberBytes;
  }
  return std::min<size_t>(index::kMaxK, std::max(size_t{2} * ChooseFirstPassK(options),
                                                 kMaxPassAttributeBytes / hit_bytes));
}

std::string EncodeExcludedStringIds(const v1::SearchRequest& request) {
  std::string fields;
  for (const std::string& text : request.exclude_string_ids()) {
    const size_t offset = fields.size();
    if (offset > kMaxSentExclusionBytes) break;
    const std::string_view string_id = TrimText(text);
    if (string_id.size() > index::kMaxValueBytes) continue;
    fields.resize(offset + index::kFieldHeaderBytes + string_id.size());
    index::WriteField(string_id, &fields[offset]);
  }
  return fields;
}

}  // namespace

HitSelector::HitSelector(Options options)
    : options_(std::move(options)),
      field_count_(options_.attribute_query.returned_attributes_size() + (HasStringIds() ? 1 : 0)),
      pass_k_(ChooseFirstPassK(options_)) {
  if (SendsExclusionsAtOnce(options_)) {
    options_.attribute_query.set_excluded_string_ids(EncodeExcludedStringIds(options_.request));
  }
}

bool HitSelector::HasRecords(std::string_view records, size_t record_count) const {
  for (size_t field = 0; field < field_count_ * record_count; ++field) {
    if (!index::ConsumeField(records)) return false;
  }
  return records.empty();
}

bool HitSelector::HasValidRecords(std::span<const uint32_t> shards,
                                  const internal::SubReply& reply) const {
  const absl::flat_hash_set<uint32_t> hit_shards(reply.hit_shards().begin(),
                                                 reply.hit_shards().end());
  const auto is_searched = [&](uint32_t shard) { return std::ranges::count(shards, shard) > 0; };
  return HasRecords(reply.hit_values(), reply.ids_size()) &&
         (hit_shards.empty() || (reply.hit_shards_size() == reply.ids_size() &&
                                 std::ranges::all_of(hit_shards, is_searched)));
}

void HitSelector::StoreRecords(const internal::SubReply& reply, std::span<Hit> hits) {
  std::string_view records = buffers_.emplace_back(reply.hit_values());
  size_t location = fields_.size();
  fields_.resize(location + hits.size() * field_count_);
  if (reply.hit_shards().empty()) {
    fetch_shards_.resize(fetch_shards_.size() + hits.size(), kCompleteRecord);
  } else {
    fetch_shards_.insert(fetch_shards_.end(), reply.hit_shards().begin(), reply.hit_shards().end());
  }
  for (Hit& hit : hits) {
    hit.location = location;
    for (size_t field = 0; field < field_count_; ++field) {
      fields_[location++] = index::ConsumeField(records).value_or("");
    }
  }
}

// The set holds the hits, which fit in the cache, and not the exclusions, which may not.
StringIdSet HitSelector::FindExcludedStringIds(std::span<const Hit> hits,
                                               std::span<const uint64_t> exclude_ids) const {
  StringIdSet excluded;
  if (!HasStringIds()) return excluded;
  // A smaller number is its string's integer id, which the nodes have excluded.
  if (!exclude_ids.empty() && index::IsHashedId(exclude_ids.back())) {
    for (const Hit& hit : hits) {
      const std::string_view string_id = GetField(hit, 0);
      uint64_t number = 0;
      std::from_chars(string_id.data(), string_id.data() + string_id.size(), number);
      if (std::ranges::binary_search(exclude_ids, number) && string_id == std::to_string(number)) {
        excluded.insert(string_id);
      }
    }
  }
  if (options_.request.exclude_string_ids().empty()) return excluded;
  StringIdSet string_ids(hits.size());
  for (const Hit& hit : hits) string_ids.insert(GetField(hit, 0));
  for (const std::string& text : options_.request.exclude_string_ids()) {
    const std::string_view string_id = TrimText(text);
    if (string_ids.contains(string_id)) excluded.insert(string_id);
  }
  return excluded;
}

bool HitSelector::IsBlocked(const Hit& hit) const {
  return options_.blocklist != nullptr && options_.blocklist->BlocksStringId(GetField(hit, 0));
}

bool HitSelector::SelectHits(std::span<const Hit> hits, std::span<const uint32_t> missing_shards,
                             std::vector<uint64_t>& exclude_ids) {
  missing_shards_.insert(missing_shards_.end(), missing_shards.begin(), missing_shards.end());
  std::ranges::sort(missing_shards_);
  missing_shards_.erase(std::ranges::unique(missing_shards_).begin(), missing_shards_.end());

  const size_t k = options_.request.k();
  const int max_count = options_.request.group_limit().max_count();
  absl::flat_hash_map<std::string_view, int> group_counts(max_count > 0 ? hits.size() : 0);
  absl::flat_hash_set<std::string_view> overfull_groups;
  const StringIdSet excluded = FindExcludedStringIds(hits, exclude_ids);
  selected_hits_.clear();
  selected_hits_.reserve(std::min(k, hits.size() + full_group_hits_.size()));
  const index::RankOrder ranks_before = {options_.schema.id_type() == v1::ID_TYPE_SIGNED};
  auto next_kept = full_group_hits_.begin();
  for (const Hit& hit : hits) {
    for (; next_kept != full_group_hits_.end() && ranks_before(*next_kept, hit); ++next_kept) {
      selected_hits_.push_back(*next_kept);
    }
    if (selected_hits_.size() >= k) break;
    if (IsBlocked(hit) || (!excluded.empty() && excluded.contains(GetField(hit, 0)))) {
      exclude_ids.push_back(hit.id);
    } else if (max_count > 0 && !GetGroup(hit).empty() &&
               ++group_counts[GetGroup(hit)] > max_count) {
      overfull_groups.insert(GetGroup(hit));
    } else {
      selected_hits_.push_back(hit);
    }
  }
  // Unless the pass has found all remaining items, unseen ones may rank before these.
  const bool is_final = selected_hits_.size() >= k || hits.size() < pass_k_;
  selected_hits_.insert(selected_hits_.end(), next_kept, full_group_hits_.end());
  if (!is_final) PrepareNextPass(overfull_groups);
  if (selected_hits_.size() > k) selected_hits_.resize(k);
  return is_final;
}

void HitSelector::PrepareNextPass(const absl::flat_hash_set<std::string_view>& overfull_groups) {
  // Every pass resends the exclusions, so replies may grow to the size of their sub-queries.
  size_t max_reply_bytes = 0;
  for (const std::string& records : buffers_) {
    max_reply_bytes = std::max(max_reply_bytes, records.size());
  }
  const uint32_t max_pass_k =
      max_reply_bytes < options_.attribute_query.excluded_string_ids().size()
          ? index::kMaxK
          : std::max(pass_k_, ChooseMaxPassK(options_));
  pass_k_ = std::min(max_pass_k, 2 * pass_k_);
  if (HasStringIds() && options_.attribute_query.excluded_string_ids().empty()) {
    options_.attribute_query.set_excluded_string_ids(EncodeExcludedStringIds(options_.request));
  }
  // Nodes limit the groups only from the second pass on, because that takes several times as long.
  // A hit that only the router omits must not displace another of its group on a node.
  const v1::SearchRequest& request = options_.request;
  if (!HasStringIds() || (request.exclude_ids().empty() && request.exclude_string_ids().empty() &&
                          !HasBlockedStringIds(options_))) {
    options_.attribute_query.set_max_group_count(request.group_limit().max_count());
  }
  auto& full_groups = *options_.attribute_query.mutable_full_groups();
  for (const std::string_view group : overfull_groups) full_groups.Add(std::string(group));
  const absl::flat_hash_set<std::string_view> full_group_set(full_groups.begin(),
                                                             full_groups.end());
  // Only the records of the kept hits outlive the pass.
  std::deque<std::string> buffers;
  std::vector<std::string_view> fields;
  std::vector<uint32_t> fetch_shards;
  full_group_hits_.clear();
  for (const Hit& hit : selected_hits_) {
    if (full_groups.empty() || !full_group_set.contains(GetGroup(hit))) continue;
    full_group_hits_.push_back({hit.id, hit.score, static_cast<uint32_t>(fields.size())});
    fetch_shards.push_back(GetFetchShard(hit));
    for (size_t field = 0; field < field_count_; ++field) {
      fields.emplace_back(buffers.emplace_back(GetField(hit, field)));
    }
  }
  buffers_ = std::move(buffers);
  fields_ = std::move(fields);
  fetch_shards_ = std::move(fetch_shards);
}

void HitSelector::WriteValues(v1::SearchResponse& response) {
  if (HasStringIds()) {
    response.mutable_string_ids()->Reserve(selected_hits_.size());
    for (const Hit& hit : selected_hits_) {
      response.add_string_ids(GetField(hit, 0).data(), GetField(hit, 0).size());
    }
  }
  for (const std::string& name : options_.request.return_attributes()) {
    response.add_attributes()->set_attribute(name);
  }
  if (!response.attributes().empty()) AppendValues(response);
}

bool HitSelector::AppendValues(v1::SearchResponse& response) {
  const auto is_complete = [&](const Hit& hit) { return GetFetchShard(hit) == kCompleteRecord; };
  if (!std::ranges::all_of(next_part_, is_complete, &FetchedHit::hit)) return false;
  const size_t first_index = written_count_;
  while (written_count_ < selected_hits_.size() && is_complete(selected_hits_[written_count_])) {
    ++written_count_;
  }
  size_t field = field_count_ - response.attributes_size();
  for (v1::AttributeValues& values : *response.mutable_attributes()) {
    const index::ValueType type =
        version::GetAttributeType(options_.schema, values.attribute()).value();
    for (size_t index = first_index; index < written_count_; ++index) {
      AppendAttributeValue(GetField(selected_hits_[index], field), type, index, values);
    }
    ++field;
  }
  ChooseNextPart();
  part_buffers_.clear();
  return true;
}

void HitSelector::ChooseNextPart() {
  // The records of the last part predict those of the next, which can exceed kMaxPartBytes by at
  // most this factor.
  constexpr size_t kMaxUnderestimate = 8;
  size_t record_bytes = field_count_ * index::kMaxValueBytes;
  if (!next_part_.empty()) {
    size_t part_bytes = 0;
    for (const std::string& buffer : part_buffers_) part_bytes += buffer.size();
    record_bytes =
        std::clamp(part_bytes / next_part_.size(), record_bytes / kMaxUnderestimate, record_bytes);
  }
  const size_t max_hit_count = kMaxPartBytes / record_bytes;
  next_part_.clear();
  for (const Hit& hit : std::span(selected_hits_).subspan(written_count_)) {
    if (next_part_.size() == max_hit_count) break;
    if (GetFetchShard(hit) != kCompleteRecord) next_part_.push_back({hit, GetFetchShard(hit)});
  }
}

std::vector<HitSelector::FetchedHit> HitSelector::ListFetchedHits(
    std::span<const uint32_t> shards) const {
  const absl::flat_hash_set<uint32_t> shard_set(shards.begin(), shards.end());
  std::vector<FetchedHit> hits;
  std::ranges::copy_if(next_part_, std::back_inserter(hits),
                       [&](const FetchedHit& hit) { return shard_set.contains(hit.shard); });
  return hits;
}

bool HitSelector::IsValidFetch(std::span<const uint32_t> shards,
                               const internal::SubReply& reply) const {
  return HasRecords(reply.hit_values(), ListFetchedHits(shards).size());
}

void HitSelector::StoreFetch(std::span<const uint32_t> shards, const internal::SubReply& reply) {
  std::string_view records = part_buffers_.emplace_back(reply.hit_values());
  for (const auto& [hit, shard] : ListFetchedHits(shards)) {
    fetch_shards_[hit.location / field_count_] = kCompleteRecord;
    for (size_t field = 0; field < field_count_; ++field) {
      fields_[hit.location + field] = index::ConsumeField(records).value_or("");
    }
  }
}

}  // namespace lockstep::router
