#include "manifest/content_gate.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "manifest/answer_check.h"
#include "manifest/cell_shards.h"
#include "manifest/column_schema.h"
#include "manifest/content_profile.h"
#include "manifest/id_hash.h"
#include "manifest/id_list.h"
#include "manifest/manifest.h"
#include "manifest/vector_comparison.h"

namespace lockstep::manifest {
namespace {

constexpr double kMaxLostItemShare = 0.25;
constexpr double kMaxLostShareOfChangedShards = 0.5;
constexpr double kMaxMovedShare = 0.25;
constexpr double kMaxScaledShare = 0.005;
constexpr double kToleratedScaledCount = 2;
// Retrained models, also of another kind, have up to 0.07.
constexpr double kMaxUnrelatedShare = 1.0 / 3;
constexpr size_t kMaxSimilarityPairCount = 1024;
constexpr double kMaxDegenerateShareIncrease = 0.1;
constexpr double kMaxImplausibleHitShare = 0.5;
constexpr double kMaxLostTagShare = 1.0 / 3;
constexpr double kMinCheckedTagShare = 0.02;
constexpr double kMaxLostShareOfOneTag = 0.9;
constexpr double kMaxTagDisagreement = 0.75;
// A check is skipped with fewer sampled items, unless they are the whole catalog.
constexpr size_t kMinSampleCount = 20;

double ComputeLostShare(double before, double after) {
  return std::max(0.0, ComputeShare(before - after, before));
}

// Returns the only shard that `candidate` has emptied, which is how a category is withdrawn.
// Its items count as lost, but its tags do not.
std::optional<uint32_t> FindEmptiedShard(const internal::Manifest& active,
                                         const internal::Manifest& candidate) {
  if (active.segments_size() != candidate.segments_size()) return std::nullopt;
  std::optional<uint32_t> emptied;
  for (int shard = 0; shard < active.segments_size(); ++shard) {
    const uint64_t row_count = GetLiveRowCount(active.segments(shard));
    if (row_count == 0 || GetLiveRowCount(candidate.segments(shard)) > 0) continue;
    if (emptied || ComputeShare(row_count, GetRowCount(active)) > kMaxLostItemShare) {
      return std::nullopt;
    }
    emptied = shard;
  }
  return emptied;
}

// The part of the catalog that the input of the candidate replaces.
struct ChangedItems {
  uint64_t active_count = 0;
  uint64_t candidate_count = 0;
  std::vector<uint64_t> sampled_ids;
};

// `active` omits `omitted_count` of the items of `scope`.
ChangedItems FindRefreshedItems(const internal::RefreshScope& scope, bool is_by_hash,
                                const ContentProfile& active, uint64_t omitted_count,
                                uint64_t candidate_item_count) {
  // The rows of the refresh may be in any shard, and all other items stay.
  const uint64_t kept_count =
      active.item_count - std::min(active.item_count, scope.base_item_count() - omitted_count);
  ChangedItems items{
      .active_count = active.item_count - kept_count,
      .candidate_count = candidate_item_count - std::min(candidate_item_count, kept_count)};
  const uint32_t shard_count = active.shard_sampled_ids.size();
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    for (const uint64_t id : active.shard_sampled_ids[shard]) {
      const uint32_t listed_shard = is_by_hash ? GetDefaultShard(id, shard_count) : shard;
      if (std::ranges::binary_search(scope.shards(), listed_shard)) items.sampled_ids.push_back(id);
    }
  }
  return items;
}

ChangedItems FindChangedItems(const internal::Manifest& active,
                              const ContentProfile& active_profile,
                              const internal::Manifest& candidate,
                              const ContentProfile& candidate_profile,
                              std::optional<uint32_t> emptied_shard) {
  if (const auto& scope = candidate_profile.refresh_scope;
      scope && candidate.base_name() == active.name()) {
    return FindRefreshedItems(*scope, candidate.refreshes_by_hash(), active_profile,
                              GetRowCount(active) - active_profile.item_count,
                              candidate_profile.item_count);
  }
  // A refresh of cells from an earlier release has no scope, so its changed shards stand for it.
  const auto list_shards = IsRefresh(candidate) && !candidate_profile.refresh_scope
                               ? ListUnsharedShards
                               : ListComparedShards;
  ChangedItems items;
  for (const uint32_t shard : list_shards(active, candidate)) {
    if (shard != emptied_shard) items.active_count += GetLiveRowCount(active.segments(shard));
  }
  for (const uint32_t shard : list_shards(candidate, active)) {
    items.candidate_count += GetLiveRowCount(candidate.segments(shard));
    std::ranges::copy(candidate_profile.shard_sampled_ids[shard],
                      std::back_inserter(items.sampled_ids));
  }
  return items;
}

class ContentComparison {
 public:
  ContentComparison(ContentProfile active, ContentProfile candidate)
      : active_(std::move(active)), candidate_(std::move(candidate)) {}

  std::vector<v1::ContentCheck> TakeChecks() { return std::move(checks_); }

  const ContentProfile& GetActiveProfile() const { return active_; }

  void AddCheck(std::string name, double value, double limit, std::string description) {
    v1::ContentCheck& check = checks_.emplace_back();
    check.set_name(std::move(name));
    check.set_value(value);
    check.set_limit(limit);
    check.set_exceeded(value > limit);
    check.set_description(std::move(description));
  }

  // `active_item_count` includes an emptied shard.
  void CompareItemCounts(uint64_t active_item_count, const ChangedItems& changed) {
    AddCheck("lost_items", ComputeLostShare(active_item_count, candidate_.item_count),
             kMaxLostItemShare,
             fmt::format("it has {} items, and active version {} has {}", candidate_.item_count,
                         active_.name, active_item_count));
    if (changed.active_count == active_.item_count) return;
    AddCheck("lost_items_of_changed_shards",
             ComputeLostShare(changed.active_count, changed.candidate_count),
             kMaxLostShareOfChangedShards,
             fmt::format("the changed shards have {} items instead of {}", changed.candidate_count,
                         changed.active_count));
  }

  // Below both hash limits, an id that the candidate's sample lacks is not in the candidate.
  void CompareIds() {
    const uint64_t hash_limit =
        std::min(active_.complete_hash_limit, candidate_.complete_hash_limit);
    size_t sampled_count = 0;
    size_t lost_count = 0;
    for (const auto& [id, vector] : active_.sampled_vectors) {
      if (GetSamplingHash(id) > hash_limit) continue;
      ++sampled_count;
      if (!candidate_.sampled_vectors.contains(id)) ++lost_count;
    }
    if (!IsSufficientSample(sampled_count)) return;
    AddCheck("lost_ids", ComputeShare(lost_count, sampled_count), kMaxLostItemShare,
             fmt::format("it lacks {} of {} sampled ids", lost_count, sampled_count));
  }

  // Requires one space.
  void CompareVectors(std::span<const uint64_t> changed_ids, bool normalize) {
    std::vector<VectorPair> pairs;
    for (const uint64_t id : changed_ids) {
      if (active_.sampled_vectors.contains(id) && candidate_.sampled_vectors.contains(id))
        pairs.push_back(MakePair(id));
    }
    if (pairs.empty() || !IsSufficientSample(pairs.size())) return;
    SortPairs(pairs);
    Displacements displacements = MeasureDisplacements(pairs, normalize);
    displacements.WidenSpread(MeasureActiveSpread(normalize));
    PairCount total;
    PairCount moved;
    PairCount scaled;
    for (size_t index = 0; index < pairs.size(); ++index) {
      total.AddPair(pairs[index]);
      if (displacements.HasMoved(index)) moved.AddPair(pairs[index]);
      if (IsScaledPair(pairs[index])) scaled.AddPair(pairs[index]);
    }
    AddCheck("changed_vectors", ComputeShare(moved.weight, total.weight), kMaxMovedShare,
             fmt::format("{} of {} sampled ids of the changed shards have an unrelated vector",
                         moved.count, pairs.size()));
    if (normalize) return;
    const double max_weight = std::ranges::max_element(pairs, {}, &VectorPair::weight)->weight;
    AddCheck(
        "scaled_vectors", ComputeShare(scaled.weight, total.weight),
        std::max(kMaxScaledShare, ComputeShare(kToleratedScaledCount * max_weight, total.weight)),
        fmt::format("{} of {} sampled ids keep their direction, and their norm changes over 4 "
                    "times",
                    scaled.count, pairs.size()));
  }

  void CompareNeighbours() {
    std::vector<uint64_t> ids;
    for (const auto& [id, vector] : active_.sampled_vectors) {
      if (candidate_.sampled_vectors.contains(id)) ids.push_back(id);
    }
    std::vector<VectorPair> pairs;
    for (const uint32_t index : SelectSample(ids, kMaxSimilarityPairCount))
      pairs.push_back(MakePair(ids[index]));
    if (pairs.size() < ids.size()) {
      // No shard is sampled above the hash of the last pair.
      const double min_weight = std::ldexp(1 / (GetSamplingHash(pairs.back().id) + 1.0), 64);
      for (VectorPair& pair : pairs) pair.weight = std::max(pair.weight, min_weight);
    }
    if (const std::optional<double> share = EstimateUnrelatedShare(pairs)) {
      AddCheck("lost_neighbours", *share, kMaxUnrelatedShare,
               fmt::format("of {} sampled ids, that share is similar to other items than before, "
                           "as if it had the vectors of other ids",
                           pairs.size()));
    }
  }

  void CompareDegenerateVectors() {
    const double active_share = ComputeDegenerateShare(active_);
    AddCheck("degenerate_vectors", ComputeDegenerateShare(candidate_),
             std::min(1.0, active_share + kMaxDegenerateShareIncrease),
             fmt::format("vectors that are zero or all equal; the active version has {:.1f}%",
                         100 * active_share));
  }

  void CompareAnswers(bool has_same_space) {
    const ImplausibleHits hits = FindImplausibleHits(active_, candidate_, has_same_space);
    AddCheck("implausible_hits", hits.share, kMaxImplausibleHitShare,
             fmt::format("that share of the best {} hits of the sample queries {}", hits.k,
                         has_same_space ? "is new and outscores those of the active version"
                                        : "has a far larger norm than the other items"));
    if (candidate_.metric == index::Metric::kCosine) return;
    const size_t count = CountExtremeNorms(candidate_, active_, has_same_space);
    AddCheck(
        "extreme_norms", ComputeShare(count, candidate_.item_count),
        ComputeShare(2.0 * CountExtremeNorms(active_, active_, true), candidate_.item_count),
        fmt::format("{} known vectors have over 128 times the norm of the largest others", count));
  }

  void CompareTagCounts() {
    if (active_.tags.empty()) return;
    const auto count_per_item = [](const ContentProfile& profile) {
      double count = 0;
      for (const auto& [name, tag] : profile.tags) count += tag.item_count;
      return ComputeShare(count, profile.item_count);
    };
    AddCheck("lost_tags", ComputeLostShare(count_per_item(active_), count_per_item(candidate_)),
             kMaxLostTagShare,
             fmt::format("an item has {:.3g} tags on average instead of {:.3g}",
                         count_per_item(candidate_), count_per_item(active_)));
  }

  // The value is 1 minus Cohen's kappa: 0 if the sampled ids keep their frequent tags, and 1 if
  // they keep only as many as a random permutation of the tag file would.
  void CompareTagsOfIds(bool has_same_space) {
    const std::vector<std::vector<std::string>> fields = GroupFrequentTags();
    // A new model may assign its own tags, such as cluster numbers.
    const std::vector<bool> is_from_model = !has_same_space && DoTagsFollowVectors(candidate_)
                                                ? FindVectorDependentFields(candidate_, fields)
                                                : std::vector<bool>(fields.size());
    const auto common_count = std::ranges::count_if(
        active_.sampled_vectors,
        [&](const auto& entry) { return candidate_.sampled_vectors.contains(entry.first); });
    double lost_count = 0;
    double lost_count_by_chance = 0;
    for (size_t index = 0; index < fields.size(); ++index) {
      const MovedTags moved = CountMovedTags(fields[index], common_count);
      // A field that stays on its ids shows that the rows of the tag file are in order.
      if (is_from_model[index] && moved.count > kMaxTagDisagreement * moved.count_by_chance)
        continue;
      lost_count += moved.count;
      lost_count_by_chance += moved.count_by_chance;
    }
    if (lost_count_by_chance < kMinSampleCount) return;
    AddCheck(
        "reassigned_tags", std::min(1.0, lost_count / lost_count_by_chance), kMaxTagDisagreement,
        fmt::format("{:.0f} tags of sampled ids moved to other ids; shuffling would move {:.0f}",
                    lost_count, lost_count_by_chance));
  }

  // Compares the share of each tag and attribute with that in `reference`, which has all or some
  // items of the active version. Replaces the checks of an earlier call, and returns whether they
  // pass.
  bool CompareShares(const ContentProfile& reference) {
    std::erase_if(checks_, [](const v1::ContentCheck& check) {
      return check.name() == "lost_tag" || check.name() == "lost_attribute";
    });
    const size_t first_index = checks_.size();
    std::vector<ShareChange> changes;
    for (const auto& [name, tag] : reference.tags) {
      const double share = GetTagShare(reference, name);
      if (name.empty() || share < kMinCheckedTagShare || tag.item_count < kMinSampleCount) continue;
      changes.push_back({name, share, GetTagShare(candidate_, name)});
    }
    AddLargestLoss("tag", changes, kMaxLostShareOfOneTag);
    changes.clear();
    for (const auto& [name, attribute] : reference.attributes) {
      if (!IsSufficientSample(static_cast<size_t>(attribute.item_count))) continue;
      const auto entry = candidate_.attributes.find(name);
      const double count = entry == candidate_.attributes.end() ? 0 : entry->second.item_count;
      changes.push_back({name, ComputeShare(attribute.item_count, reference.item_count),
                         ComputeShare(count, candidate_.item_count)});
    }
    AddLargestLoss("attribute", changes, kMaxLostTagShare);
    return std::ranges::none_of(std::span(checks_).subspan(first_index),
                                &v1::ContentCheck::exceeded);
  }

 private:
  struct PairCount {
    size_t count = 0;
    double weight = 0;

    void AddPair(const VectorPair& pair) {
      ++count;
      weight += pair.weight;
    }
  };

  // Of sampled ids, and of the same ids after a shuffle of the tag file.
  struct MovedTags {
    double count = 0;
    double count_by_chance = 0;
  };

  // The share of the items that have a tag or an attribute.
  struct ShareChange {
    std::string name;
    double before = 0;
    double after = 0;

    double GetLoss() const { return ComputeLostShare(before, after); }
  };

  static double GetTagShare(const ContentProfile& profile, const std::string& name) {
    const auto entry = profile.tags.find(name);
    return entry == profile.tags.end() ? 0
                                       : ComputeShare(entry->second.item_count, profile.item_count);
  }

  // Groups the tags that are frequent in both versions by the NAME of NAME=VALUE. The tags without
  // a NAME form one group.
  std::vector<std::vector<std::string>> GroupFrequentTags() const {
    std::map<std::string, std::vector<std::string>> tags_by_field;
    for (const auto& [name, tag] : active_.tags) {
      if (std::min(GetTagShare(active_, name), GetTagShare(candidate_, name)) < kMinCheckedTagShare)
        continue;
      const size_t separator = name.find('=');
      tags_by_field[name.substr(0, separator == std::string::npos ? 0 : separator)].push_back(name);
    }
    std::vector<std::vector<std::string>> fields;
    fields.reserve(tags_by_field.size());
    for (auto& [field, names] : tags_by_field) fields.push_back(std::move(names));
    return fields;
  }

  // Both versions have `tag_names`, and their samples have `common_count` common ids.
  MovedTags CountMovedTags(std::span<const std::string> tag_names, double common_count) const {
    const auto count_common = [&](const auto& ids, const auto& other_ids) {
      return static_cast<double>(std::ranges::count_if(ids, [&](const uint64_t id) {
        return other_ids.contains(id) && active_.sampled_vectors.contains(id) &&
               candidate_.sampled_vectors.contains(id);
      }));
    };
    MovedTags moved;
    for (const std::string& name : tag_names) {
      const auto& active_ids = active_.tags.at(name).sampled_ids;
      const auto& candidate_ids = candidate_.tags.at(name).sampled_ids;
      const double before = count_common(active_ids, active_ids);
      const double after = count_common(candidate_ids, candidate_ids);
      moved.count += std::min(before, after) - count_common(active_ids, candidate_ids);
      moved.count_by_chance += std::min(before, after) - ComputeShare(before * after, common_count);
    }
    return moved;
  }

  // Like MeasureCatalogSpread, without a read.
  Displacements MeasureActiveSpread(bool normalize) const {
    std::vector<uint64_t> ids;
    ids.reserve(active_.sampled_vectors.size());
    for (const auto& [id, vector] : active_.sampled_vectors) ids.push_back(id);
    std::vector<VectorPair> pairs;
    // The lowest hashes are a uniform sample up to the size of one shard's.
    for (const uint32_t index : SelectSample(ids, kFingerprintRowCount)) {
      const std::vector<float>& vector = active_.sampled_vectors.at(ids[index]);
      pairs.push_back({vector, vector});
    }
    return MeasureDisplacements(pairs, normalize);
  }

  // `id` is in both samples.
  VectorPair MakePair(uint64_t id) const {
    return {active_.sampled_vectors.at(id), candidate_.sampled_vectors.at(id), id,
            std::max(active_.sample_weights.at(id), candidate_.sample_weights.at(id))};
  }

  bool IsSufficientSample(size_t sampled_count) const {
    return sampled_count >= std::min<uint64_t>(kMinSampleCount, active_.item_count);
  }

  void AddLargestLoss(std::string_view kind, std::span<const ShareChange> changes, double limit) {
    if (changes.empty()) return;
    const ShareChange& change = *std::ranges::max_element(changes, {}, &ShareChange::GetLoss);
    AddCheck(fmt::format("lost_{}", kind), change.GetLoss(), limit,
             fmt::format("{:.1f}% of the items have {} {:?} instead of {:.1f}%", 100 * change.after,
                         kind, change.name, 100 * change.before));
  }

  const ContentProfile active_;
  const ContentProfile candidate_;
  std::vector<v1::ContentCheck> checks_;
};

}  // namespace

absl::StatusOr<std::vector<v1::ContentCheck>> CompareContent(store::Store& store,
                                                             const internal::Manifest& active,
                                                             const internal::Manifest& candidate) {
  const std::optional<uint32_t> emptied_shard = FindEmptiedShard(active, candidate);
  LOCKSTEP_ASSIGN_OR_RETURN(ContentProfile active_profile,
                            ReadContentProfile(store, active, emptied_shard));
  LOCKSTEP_ASSIGN_OR_RETURN(ContentProfile candidate_profile, ReadContentProfile(store, candidate));
  const ChangedItems changed =
      FindChangedItems(active, active_profile, candidate, candidate_profile, emptied_shard);
  ContentComparison comparison(std::move(active_profile), std::move(candidate_profile));
  const index::Metric metric = GetSchema(candidate).metric;
  const bool has_same_space =
      active.space() == candidate.space() && active.dimension() == candidate.dimension();
  comparison.CompareItemCounts(GetRowCount(active), changed);
  comparison.CompareIds();
  if (active.has_columns() || candidate.has_columns()) {
    comparison.AddCheck(
        "changed_column_type", AreTypesCompatible(active.columns(), candidate.columns()) ? 0 : 1, 0,
        fmt::format("it has {}, and the active version has {}",
                    DescribeColumns(candidate.columns()), DescribeColumns(active.columns())));
  }
  if (has_same_space) {
    comparison.AddCheck("changed_metric", active.metric() == candidate.metric() ? 0 : 1, 0,
                        fmt::format("its metric is {}, and that of the active version is {}",
                                    candidate.metric(), active.metric()));
    comparison.CompareVectors(changed.sampled_ids, /*normalize=*/metric == index::Metric::kCosine);
  } else {
    comparison.CompareNeighbours();
  }
  comparison.CompareDegenerateVectors();
  comparison.CompareAnswers(has_same_space);
  comparison.CompareTagCounts();
  comparison.CompareTagsOfIds(has_same_space);
  // An upsert names the items that it deletes, so only the others can lose a tag or a value.
  if (!comparison.CompareShares(comparison.GetActiveProfile()) &&
      candidate.upsert().deleted_count() > 0 && candidate.base_name() == active.name()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ContentProfile kept, CountKeptRows(store, active, candidate));
    comparison.CompareShares(kept);
  }
  return comparison.TakeChecks();
}

absl::Status CheckContentLimits(std::span<const v1::ContentCheck> checks) {
  std::vector<std::string> failures;
  for (const v1::ContentCheck& check : checks) {
    if (!check.exceeded()) continue;
    failures.push_back(fmt::format("{} is {:.3g}%, over the limit of {:.3g}% ({})", check.name(),
                                   100 * check.value(), 100 * check.limit(), check.description()));
  }
  if (failures.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("its content differs too much from the active version: {}; check the input of "
                  "the build, or use --accept-content-change",
                  fmt::join(failures, "; ")));
}

}  // namespace lockstep::manifest
