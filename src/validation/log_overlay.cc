#include "validation/log_overlay.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "change_log/change_values.h"
#include "validation/exported_fields.h"
#include "version/id_hash.h"
#include "version/manifest.h"

namespace lockstep::validation {
namespace {

bool HasAttribute(const internal::Manifest& manifest, const std::string& name) {
  return std::ranges::count(manifest.columns().attributes(), name,
                            &internal::AttributeSchema::name) > 0;
}

bool MayHaveTagField(const internal::Manifest& manifest, std::string_view field) {
  return manifest.has_tags() && (field == change_log::kUnnamedTagField ||
                                 std::ranges::count(manifest.tag_fields(), field) > 0);
}

// Removes the tags of `item` whose presence `change` decides.
void RemoveReplacedTags(const v1::Change& change, const internal::Manifest& manifest,
                        ItemFields& item) {
  ItemFields changed{.exists = true, .tags = item.tags};
  ApplyChange(change, manifest, changed);
  absl::flat_hash_set<std::string> kept_tags(changed.tags.begin(), changed.tags.end());
  for (const std::string& tag : change.update().add_tags()) kept_tags.erase(tag);
  std::erase_if(item.tags, [&](const std::string& tag) { return !kept_tags.contains(tag); });
}

// What the changes after an export replace of one item.
struct LaterChanges {
  void AddChange(const v1::Change& change, const internal::Manifest& active,
                 const internal::Manifest& candidate) {
    const v1::UpdateItem& update = change.update();
    replaces_item |= change.has_put() || change.has_delete_();
    creates_item |= update.create_if_absent();
    for (const auto& [name, value] : update.attributes()) {
      // A version ignores the values of an attribute that it lacks.
      if (HasAttribute(candidate, name)) attributes.insert(name);
    }
    attributes.insert(update.clear_attributes().begin(), update.clear_attributes().end());
    if (update.clear_tags()) AddClearedFields(update, candidate);
    tag_fields.insert(update.clear_tag_fields().begin(), update.clear_tag_fields().end());
    if (!ChangesVector(change, candidate.space())) return;
    replaces_vector = true;
    for (const internal::Manifest* const manifest : {&active, &candidate})
      tag_fields.insert(manifest->derived_tag_fields().begin(),
                        manifest->derived_tag_fields().end());
  }

  void AddClearedFields(const v1::UpdateItem& update, const internal::Manifest& candidate) {
    TagFieldSet fields(candidate.tag_fields().begin(), candidate.tag_fields().end());
    fields.emplace(change_log::kUnnamedTagField);
    for (const std::string& field : candidate.derived_tag_fields()) fields.erase(field);
    for (const std::string& field : update.keep_tag_fields()) fields.erase(field);
    if (update.keep_declared_tag_fields()) {
      for (const std::string& field : candidate.declared_tag_fields()) fields.erase(field);
    }
    tag_fields.merge(fields);
  }

  void RemoveReplacedFields(ItemFields& item) const {
    std::erase_if(item.attributes, [&](const auto& name) { return attributes.contains(name); });
    std::erase_if(item.tags, [&](const std::string& tag) {
      return tag_fields.contains(change_log::GetTagField(tag));
    });
  }

  bool replaces_item = false;
  bool creates_item = false;
  bool replaces_vector = false;
  std::set<std::string> attributes;
  TagFieldSet tag_fields;
};

// Returns the shards of `manifest` whose rows the log can make differ from those of `other`.
std::vector<uint32_t> ListComparedShards(const internal::Manifest& manifest,
                                         const internal::Manifest& other) {
  std::vector<uint32_t> shards(manifest.segments_size());
  std::iota(shards.begin(), shards.end(), 0);
  if (manifest.segments_size() != other.segments_size()) return shards;
  const auto has_same_absent_position = [&](uint32_t shard) {
    return manifest.segments(shard).absent_log_position() ==
           other.segments(shard).absent_log_position();
  };
  const auto has_overrides = [&](uint32_t shard) {
    return manifest.segments(shard).has_id_overrides() || other.segments(shard).has_id_overrides();
  };
  // With assigned shards, any segment may have a row that would otherwise be taken as absent.
  if (std::ranges::any_of(shards, has_overrides) &&
      !std::ranges::all_of(shards, has_same_absent_position)) {
    return shards;
  }
  std::erase_if(shards, [&](uint32_t shard) {
    return manifest.segments(shard).blob().digest() == other.segments(shard).blob().digest() &&
           manifest.segments(shard).log_position() == other.segments(shard).log_position() &&
           has_same_absent_position(shard);
  });
  return shards;
}

// Adds written items to two profiles whose counts lack them.
class WrittenItemAdder {
 public:
  // The arguments outlive this object.
  WrittenItemAdder(const internal::Manifest& active, const internal::Manifest& candidate,
                   const WrittenItems& written, ContentProfile& active_profile,
                   ContentProfile& candidate_profile)
      : active_manifest_(active),
        candidate_manifest_(candidate),
        written_(written),
        active_(active_profile),
        candidate_(candidate_profile),
        complete_hash_limit_(
            std::min(active_.complete_hash_limit, candidate_.complete_hash_limit)) {}

  // `expected` is from the active version, and `exported` from the candidate.
  void AddItem(uint64_t id, const WrittenItem& item, ExportedItem expected, ExportedItem exported) {
    LaterChanges later;
    bool is_changed = false;
    bool is_deleted = false;
    // A manifest lists a limited number of fields, so these tags may have others.
    absl::flat_hash_set<std::string> stored_tags(expected.fields.tags.begin(),
                                                 expected.fields.tags.end());
    stored_tags.insert(exported.fields.tags.begin(), exported.fields.tags.end());
    const internal::ChangeRecords records = item.ParseRecords();
    for (const internal::ChangeRecord& record : records.records()) {
      if (record.position() > exported.log_position) {
        later.AddChange(record.change(), active_manifest_, candidate_manifest_);
        RemoveReplacedTags(record.change(), candidate_manifest_, expected.fields);
        RemoveReplacedTags(record.change(), candidate_manifest_, exported.fields);
      } else if (record.position() > expected.log_position) {
        ApplyChange(record.change(), active_manifest_, expected.fields);
        is_changed = true;
        is_deleted = !expected.fields.exists && (is_deleted || record.change().has_delete_());
      }
    }
    // An active version with a later export does not show whether the item existed.
    const bool had_to_exist =
        expected.fields.exists &&
        (exported.fields.exists || expected.log_position <= exported.log_position);
    if (later.replaces_item || (later.creates_item && !had_to_exist))
      expected.fields = exported.fields = {};
    later.RemoveReplacedFields(expected.fields);
    later.RemoveReplacedFields(exported.fields);
    // A write may name an attribute or a tag field that only another alias or a future version has.
    std::erase_if(expected.fields.attributes, [&](const std::string& name) {
      return !HasAttribute(active_manifest_, name) && !HasAttribute(candidate_manifest_, name);
    });
    std::erase_if(expected.fields.tags, [&](const std::string& tag) {
      const std::string_view field = change_log::GetTagField(tag);
      return !stored_tags.contains(tag) && !MayHaveTagField(active_manifest_, field) &&
             !MayHaveTagField(candidate_manifest_, field);
    });
    // An update that creates the item again restores only the fields that it sets.
    if (later.creates_item && expected.fields.tags.empty() && expected.fields.attributes.empty())
      exported.fields.exists = expected.fields.exists;
    const bool has_same_shards = active_.shards.size() == candidate_.shards.size();
    if (!expected.has_row && has_same_shards) expected.shard = exported.shard;
    // The hash shard of an id that a refresh has dropped is not among the shards that it changed.
    if (!exported.has_row && has_same_shards) exported.shard = expected.shard;
    if (is_changed) {
      active_.shards[expected.shard].is_changed = true;
      candidate_.shards[exported.shard].is_changed = true;
    }

    const double weight = written_.GetItemWeight(id);
    active_.AddItem(expected.fields, expected.shard, weight);
    candidate_.AddItem(exported.fields, exported.shard, weight);
    if (is_deleted && exported.fields.exists) candidate_.revived_count += weight;
    if (expected.has_row && expected.shard == active_.omitted_shard) return;
    UpdateSampledFields(id, expected.fields, exported.fields, std::move(later.tag_fields));
    if (item.vector_position > expected.log_position) UpdateExpectedVector(id, item, expected);
    if (later.replaces_vector) {
      active_.sampled_vectors.erase(id);
      candidate_.sampled_vectors.erase(id);
      candidate_.known_vectors.erase(id);
    }
  }

 private:
  void UpdateSampledFields(uint64_t id, const ItemFields& expected, const ItemFields& exported,
                           TagFieldSet later_tag_fields) {
    if (version::GetSamplingHash(id) > complete_hash_limit_ &&
        !active_.sample_weights.contains(id) && !candidate_.sample_weights.contains(id)) {
      return;
    }
    active_.AddSampledItem(id, expected);
    candidate_.AddSampledItem(id, exported);
    if (!later_tag_fields.empty()) candidate_.later_tag_fields[id] = std::move(later_tag_fields);
  }

  void UpdateExpectedVector(uint64_t id, const WrittenItem& item, const ExportedItem& expected) {
    if (auto entry = active_.known_vectors.extract(id))
      active_.replaced_vectors.insert(std::move(entry));
    active_.hit_ids.erase(id);
    const bool was_sampled = active_.sampled_vectors.erase(id) > 0;
    if (item.vector.empty() || !expected.fields.exists) return;
    active_.known_vectors[id] = item.vector;
    // The candidate's sample stands for the items that writes have created.
    const bool joins_sample = !expected.has_row && candidate_.sample_weights.contains(id);
    if (joins_sample) active_.sample_weights[id] = candidate_.sample_weights.at(id);
    if (was_sampled || joins_sample) active_.sampled_vectors[id] = item.vector;
  }

  const internal::Manifest& active_manifest_;
  const internal::Manifest& candidate_manifest_;
  const WrittenItems& written_;
  ContentProfile& active_;
  ContentProfile& candidate_;
  const uint64_t complete_hash_limit_;
};

// Removes the items of `written` from the sample of the tags and ids of `profile`.
void RemoveSampledItems(const WrittenItems& written, ContentProfile& profile) {
  const auto is_written = [&](uint64_t id) { return written.GetItems().contains(id); };
  absl::erase_if(profile.sampled_ids, is_written);
  for (auto& [name, tag] : profile.tags) absl::erase_if(tag.sampled_ids, is_written);
  profile.complete_hash_limit = std::min(profile.complete_hash_limit, written.GetHashLimit());
  profile.count_weight = written.GetSampleWeight();
}

}  // namespace

absl::Status ApplyLogToProfiles(store::Store& store, const internal::Manifest& active,
                                const internal::Manifest& candidate, const LogReplayer& replay_log,
                                size_t max_size_bytes, ContentProfile& active_profile,
                                ContentProfile& candidate_profile) {
  absl::flat_hash_set<uint64_t> known_ids;
  for (const ContentProfile* const profile : {&active_profile, &candidate_profile}) {
    for (const auto& [id, vector] : profile->known_vectors) known_ids.insert(id);
  }
  WrittenItems written(active, candidate, std::move(known_ids), max_size_bytes);
  LOCKSTEP_RETURN_IF_ERROR(written.ReadLog(
      replay_log,
      std::min(version::GetExportPosition(active), version::GetExportPosition(candidate))));

  const auto extract_fields = [&](const internal::Manifest& manifest,
                                  const internal::Manifest& other, ContentProfile& profile) {
    RemoveSampledItems(written, profile);
    const std::vector<uint32_t> shards =
        written.GetItems().empty() ? std::vector<uint32_t>() : ListComparedShards(manifest, other);
    return ExportedFields::Extract(store, manifest, shards, written, profile);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(ExportedFields active_fields,
                            extract_fields(active, candidate, active_profile));
  auto candidate_fields = extract_fields(candidate, active, candidate_profile);
  if (absl::IsDataLoss(candidate_fields.status()))
    return absl::FailedPreconditionError(candidate_fields.status().message());
  LOCKSTEP_RETURN_IF_ERROR(candidate_fields.status());
  WrittenItemAdder adder(active, candidate, written, active_profile, candidate_profile);
  for (const auto& [id, item] : written.GetItems())
    adder.AddItem(id, item, active_fields.TakeItem(id), candidate_fields->TakeItem(id));
  return absl::OkStatus();
}

}  // namespace lockstep::validation
