// Checks that the candidate keeps the tags and attribute values, and each tag field on its ids.

#include <map>

#include "change_log/change_values.h"
#include "common/text.h"
#include "validation/content_checks.h"

namespace lockstep::validation {
namespace {

constexpr double kMaxLostTagShare = 1.0 / 3;
constexpr double kMinCheckedTagShare = 0.02;
constexpr double kMaxLostShareOfOneTag = 0.9;
constexpr double kMaxTagDisagreement = 0.75;

// The share of the items that have a tag or an attribute.
struct ShareChange {
  std::string name;
  double before = 0;
  double after = 0;

  double GetLoss() const { return ComputeLostShare(before, after); }
};

double GetTagShare(const ContentProfile& profile, const std::string& name) {
  const auto entry = profile.tags.find(name);
  return entry == profile.tags.end() ? 0
                                     : ComputeShare(entry->second.item_count, profile.item_count);
}

// Of the sampled ids of one field.
struct MovedTags {
  double count = 0;
  // The expected count after a shuffle of the field.
  double count_by_chance = 0;

  // 1 minus Cohen's kappa: 0 if the ids keep their tags, and 1 for a shuffled field.
  double GetDisagreement() const { return std::min(1.0, ComputeShare(count, count_by_chance)); }
};

bool IsDerivedTag(const ContentComparison& comparison, std::string_view tag) {
  return std::ranges::count(comparison.candidate_manifest.derived_tag_fields(),
                            change_log::GetTagField(tag)) > 0;
}

void CompareTagCounts(ContentComparison& comparison) {
  const auto count_per_item = [](const ContentProfile& profile) {
    double count = 0;
    for (const auto& [name, tag] : profile.tags) count += tag.item_count;
    return ComputeShare(count, profile.item_count);
  };
  const double before = count_per_item(comparison.active);
  const double after = count_per_item(comparison.candidate);
  if (before == 0) return;
  comparison.AddCheck(
      "lost_tags", ComputeLostShare(before, after), kMaxLostTagShare,
      fmt::format("an item has {:.3g} tags on average instead of {:.3g}", after, before));
}

// Groups the tags that both versions have by their field.
std::map<std::string_view, std::vector<std::string>> GroupComparedTags(
    const ContentComparison& comparison) {
  std::map<std::string_view, std::vector<std::string>> tags_by_field;
  for (const auto& [name, tag] : comparison.active.tags) {
    if (!comparison.candidate.tags.contains(name) || IsDerivedTag(comparison, name)) continue;
    const std::string_view field = change_log::GetTagField(name);
    // Tags without a name are of several kinds, and the many rare ones would hide the others.
    if (field == change_log::kUnnamedTagField &&
        std::min(GetTagShare(comparison.active, name), GetTagShare(comparison.candidate, name)) <
            kMinCheckedTagShare) {
      continue;
    }
    tags_by_field[field].push_back(name);
  }
  return tags_by_field;
}

MovedTags CountMovedTags(const ContentComparison& comparison, std::string_view field,
                         std::span<const std::string> tag_names) {
  const auto is_compared = [&](uint64_t id) {
    const auto later = comparison.candidate.later_tag_fields.find(id);
    return comparison.active.sampled_ids.contains(id) &&
           comparison.candidate.sampled_ids.contains(id) &&
           (later == comparison.candidate.later_tag_fields.end() || !later->second.contains(field));
  };
  const double id_count = std::ranges::count_if(comparison.active.sampled_ids, is_compared);
  MovedTags moved;
  for (const std::string& name : tag_names) {
    const auto& active_ids = comparison.active.tags.at(name).sampled_ids;
    const auto& candidate_ids = comparison.candidate.tags.at(name).sampled_ids;
    const double before = std::ranges::count_if(active_ids, is_compared);
    const double after = std::ranges::count_if(candidate_ids, is_compared);
    const double kept = std::ranges::count_if(
        active_ids, [&](uint64_t id) { return candidate_ids.contains(id) && is_compared(id); });
    moved.count += std::min(before, after) - kept;
    moved.count_by_chance += std::min(before, after) - ComputeShare(before * after, id_count);
  }
  return moved;
}

// Judges each field by itself, and reports the worst.
void CompareTagsOfIds(ContentComparison& comparison) {
  std::optional<MovedTags> worst;
  std::string_view worst_field;
  for (const auto& [field, tag_names] : GroupComparedTags(comparison)) {
    const MovedTags moved = CountMovedTags(comparison, field, tag_names);
    if (moved.count_by_chance < kMinSampleCount) continue;
    if (worst && moved.GetDisagreement() <= worst->GetDisagreement()) continue;
    worst = moved;
    worst_field = field;
  }
  if (!worst) return;
  const bool is_named = worst_field != change_log::kUnnamedTagField;
  std::string description = fmt::format(
      "{:.0f} tags {} moved to other sampled ids; shuffling would move {:.0f}", worst->count,
      is_named ? "of field " + QuoteText(worst_field) : "without a NAME=", worst->count_by_chance);
  if (worst->GetDisagreement() > kMaxTagDisagreement) {
    description +=
        is_named ? fmt::format("; if the model computes them, build with --derived-tag-field {}",
                               worst_field)
                 : "; write those that the model computes as NAME=VALUE, and build with "
                   "--derived-tag-field NAME";
  }
  comparison.AddCheck("reassigned_tags", worst->GetDisagreement(), kMaxTagDisagreement,
                      std::move(description));
}

void AddLargestLoss(ContentComparison& comparison, std::string_view kind,
                    std::span<const ShareChange> changes, double limit) {
  if (changes.empty()) return;
  const ShareChange& change = *std::ranges::max_element(changes, {}, &ShareChange::GetLoss);
  comparison.AddCheck(fmt::format("lost_{}", kind), change.GetLoss(), limit,
                      fmt::format("{:.1f}% of the items have {} {:?} instead of {:.1f}%",
                                  100 * change.after, kind, change.name, 100 * change.before));
}

void CompareShares(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  std::vector<ShareChange> changes;
  for (const auto& [name, tag] : active.tags) {
    const double share = GetTagShare(active, name);
    if (name.empty() || share < kMinCheckedTagShare ||
        tag.item_count < kMinSampleCount * active.count_weight)
      continue;
    if (!IsDerivedTag(comparison, name))
      changes.push_back({name, share, GetTagShare(candidate, name)});
  }
  AddLargestLoss(comparison, "tag", changes, kMaxLostShareOfOneTag);
  changes.clear();
  for (const auto& [name, item_count] : active.attribute_counts) {
    if (!comparison.IsSufficientSample(static_cast<size_t>(item_count / active.count_weight)))
      continue;
    const auto entry = candidate.attribute_counts.find(name);
    const double candidate_count = entry == candidate.attribute_counts.end() ? 0 : entry->second;
    changes.push_back({name, ComputeShare(item_count, active.item_count),
                       ComputeShare(candidate_count, candidate.item_count)});
  }
  AddLargestLoss(comparison, "attribute", changes, kMaxLostTagShare);
}

}  // namespace

void AddFieldChecks(ContentComparison& comparison) {
  CompareTagCounts(comparison);
  CompareTagsOfIds(comparison);
  CompareShares(comparison);
}

}  // namespace lockstep::validation
