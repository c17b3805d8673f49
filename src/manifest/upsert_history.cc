#include "manifest/upsert_history.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/escaping.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "index/columns/string_ids.h"
#include "manifest/byte_view.h"
#include "manifest/delta.h"
#include "manifest/fingerprint.h"
#include "manifest/manifest.h"
#include "manifest/tag_digests.h"
#include "manifest/upsert_diff.h"

namespace lockstep::manifest {
namespace {

using internal::UpsertLog;

// Every upsert rewrites the newest blob of its log, which becomes a part above this size.
constexpr size_t kMaxHeadBytes = 64 << 10;
// The parts that are compared at once. A comparison needs about 6 times as much memory.
constexpr uint64_t kMaxBatchBytes = 128 << 20;
constexpr size_t kReadThreadCount = 8;
// Of its norm. Two runs of one model give vectors that differ by less. The digests put a movement
// of 1% below this with a probability of 0.4%, and one of 2% with 2e-5.
constexpr float kMinVectorMovement = 0.004F;
// Of the distance that an upsert moved a vector: a closer one is the old vector. An unrelated
// movement of the same size ends there with a probability below 1e-8.
constexpr float kOldVectorRadius = 0.1F;
// An attribute that a build recomputes for 1% of the items is missed with a probability of 3e-5.
constexpr size_t kUnchangedSampleRowCount = 1024;
// Of the median distance between the vectors of one item in two builds. The digests put an item
// with the median distance above this with a probability below 1e-20.
constexpr float kEncoderNoiseFactor = 4;
// Release 0.2.0 logged at most this many of the deleted ids of one upsert.
constexpr int kMaxSampledIdCount = 1024;

// An id and its check, which is 0 if the id identifies the item by itself.
using ItemKey = std::pair<uint64_t, uint64_t>;
using IdField = google::protobuf::RepeatedField<uint64_t>;

// Strings with one hash may exchange their ids between versions.
ItemKey MakeItemKey(uint64_t id, uint64_t check) {
  return {check == 0 ? id : index::GetStringHash(id), check};
}

ItemKey GetItemKey(const IdField& ids, const IdField& checks, int index) {
  return MakeItemKey(ids[index], index < checks.size() ? checks[index] : 0);
}

ItemKey GetChangedItem(const UpsertChanges& changes, size_t row) {
  return {changes.ids[row], changes.id_checks.empty() ? 0 : changes.id_checks[row]};
}

void AddItem(ItemKey item, IdField& ids, IdField& checks) {
  if (item.second != 0 || !checks.empty()) {
    checks.Resize(ids.size(), 0);
    checks.Add(item.second);
  }
  ids.Add(item.first);
}

void AddValue(ItemKey item, std::string_view digest, UpsertLog::OldValues& values) {
  AddItem(item, *values.mutable_ids(), *values.mutable_id_checks());
  values.mutable_digests()->append(digest);
}

std::string_view GetValue(const UpsertLog::OldValues& values, int index) {
  const size_t digest_size = GetDigestSize(values.field());
  return std::string_view(values.digests()).substr(index * digest_size, digest_size);
}

// Returns the distance within which a vector is the old one and not the new one, or 0 if it did not
// move.
float ComputeOldVectorRadius(std::string_view old_digest, std::string_view new_digest) {
  const float distance = MeasureDistance(old_digest, new_digest);
  return distance < kMinVectorMovement * MeasureNorm(old_digest) ? 0 : kOldVectorRadius * distance;
}

// Does nothing if the two digests are those of one value. A deleted row has an empty one.
void AddOldValue(ItemKey item, std::string_view old_digest, std::string_view new_digest,
                 UpsertLog::OldValues& values) {
  if (old_digest == new_digest) return;
  if (IsVectorField(values.field())) {
    const float radius = ComputeOldVectorRadius(old_digest, new_digest);
    if (radius == 0) return;
    values.add_radii(radius);
  }
  AddValue(item, old_digest, values);
}

std::string ConvertSampledValue(std::string_view field, const std::string& value) {
  std::vector<float> sums(8);
  value.copy(reinterpret_cast<char*>(sums.data()), std::span(sums).size_bytes());
  std::string digest =
      field == kVectorSumsField ? DigestVectorSums(sums) : absl::HexStringToBytes(value);
  digest.resize(GetDigestSize(field));
  return digest;
}

absl::StatusOr<UpsertLog> ReadLog(store::Store& store, const internal::BlobReference& blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, blob));
  const auto is_complete = [](const UpsertLog::OldValues& values) {
    return values.digests().size() == values.ids_size() * GetDigestSize(values.field()) &&
           values.radii_size() == (IsVectorField(values.field()) ? values.ids_size() : 0);
  };
  UpsertLog log;
  if (!log.ParseFromString(bytes) || !std::ranges::all_of(log.old_values(), is_complete)) {
    return absl::DataLossError(fmt::format("blob {} is not an upsert log", blob.digest()));
  }
  for (const UpsertLog::SampledChange& change : log.sampled_changes()) {
    UpsertLog::OldValues& values = *log.add_old_values();
    values.set_field(change.field() == kVectorField ? std::string(kVectorSumsField)
                                                    : change.field());
    AddOldValue({change.id(), 0}, ConvertSampledValue(values.field(), change.old_value()),
                ConvertSampledValue(values.field(), change.new_value()), values);
  }
  log.clear_sampled_changes();
  return log;
}

void AddChanges(const UpsertChanges& changes, const RowDigests& old_digests, UpsertLog& log) {
  for (size_t row = 0; row < changes.ids.size(); ++row) {
    const bool is_written = row < changes.written_count;
    if (is_written && !changes.base_locations[row]) {
      AddItem(GetChangedItem(changes, row), *log.mutable_added_ids(),
              *log.mutable_added_id_checks());
    } else if (!is_written && changes.base_locations[row]) {
      AddItem(GetChangedItem(changes, row), *log.mutable_deleted_ids(),
              *log.mutable_deleted_id_checks());
    }
  }
  for (const std::string& field : old_digests.GetFields()) {
    if (field == kVectorSumsField) continue;
    UpsertLog::OldValues& values = *log.add_old_values();
    values.set_field(field);
    for (size_t row = 0; row < changes.ids.size(); ++row) {
      if (!changes.base_locations[row]) continue;
      // A deleted item may be added again with other values.
      AddOldValue(GetChangedItem(changes, row), old_digests.GetDigest(row, field),
                  row < changes.written_count ? changes.written_digests.GetDigest(row, field) : "",
                  values);
    }
  }
}

// They stand for the vectors of the active version once that has another space.
void AddLastVectors(const UpsertChanges& changes, const RowDigests& old_digests, UpsertLog& log) {
  UpsertLog::OldValues& values = *log.add_old_values();
  values.set_field(std::string(kLastVectorField));
  for (size_t row = 0; row < changes.ids.size(); ++row) {
    const std::string_view old_digest = old_digests.GetDigest(row, kVectorField);
    if (row >= changes.written_count) {
      if (changes.base_locations[row]) AddValue(GetChangedItem(changes, row), old_digest, values);
    } else if (const auto digest = changes.written_digests.GetDigest(row, kVectorField);
               digest != old_digest) {
      AddValue(GetChangedItem(changes, row), digest, values);
    }
  }
}

// An export may have the old value of one field of the tags, and newer values of the others.
absl::Status AddOldTagFields(store::Store& store, const internal::Manifest& base,
                             const internal::Manifest& upserted, const UpsertChanges& changes,
                             const RowDigests& old_digests, UpsertLog& log) {
  const RowDigests no_digests(base, 1);
  std::vector<ItemKey> items;
  std::vector<uint64_t> written_ids;
  RowLocations old_locations;
  for (size_t row = 0; row < changes.ids.size(); ++row) {
    const bool is_written = row < changes.written_count;
    const std::string_view digest = is_written ? changes.written_digests.GetDigest(row, kTagsField)
                                               : no_digests.GetDigest(0, kTagsField);
    if (!changes.base_locations[row] || old_digests.HasDigest(row, kTagsField, digest)) continue;
    items.push_back(GetChangedItem(changes, row));
    old_locations.push_back(changes.base_locations[row]);
    if (is_written) written_ids.push_back(changes.ids[row]);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      RowLocations new_locations,
      LocateRows(store, upserted, written_ids, ListUnsharedShards(upserted, base)));
  new_locations.resize(items.size());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto old_tags, ReadTagDigests(store, base, old_locations));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto new_tags, ReadTagDigests(store, upserted, new_locations));
  UpsertLog::OldValues& values = *log.add_old_values();
  values.set_field(std::string(kTagFieldsField));
  for (size_t index = 0; index < items.size(); ++index) {
    for (const TagFieldDigest& field : ListReplacedTagFields(old_tags[index], new_tags[index])) {
      AddValue(items[index], ViewBytes(std::span(&field, 1)), values);
    }
  }
  return absl::OkStatus();
}

// Keeps one list of them, because a pipeline may repeat all of its deletions in every upsert.
absl::Status AddAbsentIds(store::Store& store, const UpsertChanges& changes, UpsertLog& head) {
  std::vector<ItemKey> items;
  for (size_t row = changes.written_count; row < changes.ids.size(); ++row) {
    if (!changes.base_locations[row]) items.push_back(GetChangedItem(changes, row));
  }
  if (items.empty()) return absl::OkStatus();
  UpsertLog absent;
  if (head.has_absent_ids()) {
    LOCKSTEP_ASSIGN_OR_RETURN(absent, ReadLog(store, head.absent_ids()));
  }
  for (int index = 0; index < absent.deleted_ids_size(); ++index) {
    items.push_back(GetItemKey(absent.deleted_ids(), absent.deleted_id_checks(), index));
  }
  std::ranges::sort(items);
  items.erase(std::ranges::unique(items).begin(), items.end());
  absent.Clear();
  for (const ItemKey& item : items) {
    AddItem(item, *absent.mutable_deleted_ids(), *absent.mutable_deleted_id_checks());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(*head.mutable_absent_ids(),
                            store::PutBlob(store, absent.SerializeAsString()));
  return absl::OkStatus();
}

absl::Status LogChanges(store::Store& store, const internal::Manifest& base,
                        const internal::Manifest& upserted, const UpsertChanges& changes,
                        UpsertLog& log) {
  LOCKSTEP_ASSIGN_OR_RETURN(const RowDigests old_digests,
                            ReadRowDigests(store, base, changes.ids, changes.base_locations));
  AddChanges(changes, old_digests, log);
  AddLastVectors(changes, old_digests, log);
  return AddOldTagFields(store, base, upserted, changes, old_digests, log);
}

// The log of release 0.2.0 has only a sample of the changes.
bool IsSampledLog(const UpsertLog& head) {
  return head.parts().empty() &&
         std::ranges::count(head.old_values(), kLastVectorField, &UpsertLog::OldValues::field) == 0;
}

// The object has the UpsertHistory of a sampled log, but with a blob that lists the parts of a log
// that was derived from the versions. Like row digests, it is a cache that lives as long as the
// blob of its name.
std::string GetDerivedHistoryKey(const internal::BlobReference& sampled_log) {
  return std::string(kRowDigestsPrefix) + sampled_log.digest();
}

struct DerivedLog {
  internal::UpsertHistory history;
  // Oldest first.
  std::vector<internal::BlobReference> parts;
  // The GetHistoryId of each history whose changes `parts` have. Several can have one sample.
  std::set<std::string> history_ids;
};

std::string GetHistoryId(const internal::UpsertHistory& history) {
  return ComputeDigest(history.SerializeAsString());
}

// Returns an empty log if the object or one of its blobs is missing or corrupt.
absl::StatusOr<DerivedLog> ReadDerivedLog(store::Store& store,
                                          const internal::BlobReference& sampled_log) {
  DerivedLog log;
  const auto read_log = [&]() -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::string bytes,
        store::ReadWholeObject(store, GetDerivedHistoryKey(sampled_log), kMaxHeadBytes));
    if (!log.history.ParseFromString(bytes) || !IsDigest(log.history.sample().digest()))
      return absl::DataLossError("the object is not an upsert history");
    LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog head, ReadLog(store, log.history.sample()));
    log.parts.assign(head.parts().begin(), head.parts().end());
    internal::UpsertHistory last_history = log.history;
    *last_history.mutable_sample() = sampled_log;
    log.history_ids.insert(GetHistoryId(last_history));
    for (const UpsertLog::OldValues& values : head.old_values())
      log.history_ids.insert(values.field());
    const auto verify_part = [&](size_t index) {
      return store::StreamBlob(store, log.parts[index],
                               [](std::string_view /*chunk*/) { return absl::OkStatus(); });
    };
    return RunOnThreads(log.parts.size(), verify_part, kReadThreadCount);
  };
  const absl::Status status = read_log();
  if (absl::IsNotFound(status) || absl::IsOutOfRange(status) || absl::IsDataLoss(status))
    return DerivedLog();
  LOCKSTEP_RETURN_IF_ERROR(status);
  return log;
}

// Returns the part that marks a derived log as incomplete. It has no change.
std::string SerializeIncompleteMarker() {
  UpsertLog part;
  part.add_old_values()->set_field("unknown changes");
  return part.SerializeAsString();
}

// Adds the changes of `range` to the counts of `covered`.
void CountCoveredChanges(const UpsertRange& range, const UpsertChanges& changes,
                         internal::UpsertHistory& covered) {
  internal::UpsertSummary counts = range.upserted.upsert();
  // The summary also counts rows that were written without a change, but covers no range of deltas.
  if (range.base.name() == range.upserted.name()) {
    const auto written = std::span(changes.base_locations).first(changes.written_count);
    counts.set_added_count(
        std::ranges::count(written, false, &RowLocations::value_type::has_value));
    counts.set_replaced_count(written.size() - counts.added_count());
    counts.set_deleted_count(changes.ids.size() - written.size());
  }
  covered.set_added_count(covered.added_count() + counts.added_count());
  covered.set_replaced_count(covered.replaced_count() + counts.replaced_count());
  covered.set_deleted_count(covered.deleted_count() + counts.deleted_count());
}

internal::UpsertHistory CountSampledChanges(const UpsertLog& sample) {
  absl::flat_hash_set<uint64_t> replaced_ids;
  for (const auto& values : sample.old_values())
    replaced_ids.insert(values.ids().begin(), values.ids().end());
  internal::UpsertHistory counts;
  counts.set_added_count(sample.added_ids_size());
  counts.set_replaced_count(replaced_ids.size());
  // A truncated list may have ids that no base had in place of the deleted items.
  if (sample.deleted_ids_size() < kMaxSampledIdCount)
    counts.set_deleted_count(sample.deleted_ids_size());
  return counts;
}

bool CoversHistory(const internal::UpsertHistory& covered, const internal::UpsertHistory& history) {
  return covered.added_count() >= history.added_count() &&
         covered.replaced_count() >= history.replaced_count() &&
         covered.deleted_count() >= history.deleted_count();
}

// Writes the changes of the upserts of `version`, and returns their blobs, oldest first. Only the
// changes of one UpsertRange are in memory at a time.
absl::StatusOr<std::vector<internal::BlobReference>> WriteDerivedParts(
    store::Store& store, const internal::Manifest& version) {
  std::vector<internal::BlobReference> parts;
  UpsertLog part;
  internal::UpsertHistory covered;
  const auto write_part = [&]() -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(parts.emplace_back(),
                              store::PutBlob(store, std::exchange(part, {}).SerializeAsString()));
    return absl::OkStatus();
  };
  std::vector<internal::BlobReference> base_parts;
  const auto log_range = [&](const UpsertRange& range) -> absl::Status {
    if (!base_parts.empty()) return absl::OkStatus();
    // The predecessors of a base with a derived log may have been deleted.
    if (const internal::UpsertHistory& base = range.base.upsert_history();
        base.has_sample() && range.base.name() != range.upserted.name()) {
      LOCKSTEP_ASSIGN_OR_RETURN(const DerivedLog cached, ReadDerivedLog(store, base.sample()));
      if (cached.history_ids.contains(GetHistoryId(base))) {
        base_parts = {base.sample()};
        base_parts.insert(base_parts.end(), cached.parts.begin(), cached.parts.end());
        covered.set_added_count(covered.added_count() + base.added_count());
        covered.set_replaced_count(covered.replaced_count() + base.replaced_count());
        covered.set_deleted_count(covered.deleted_count() + base.deleted_count());
      }
    }
    const absl::StatusOr<UpsertChanges> changes = DeriveChanges(store, range);
    UpsertLog log;
    const absl::Status status = changes.ok()
                                    ? LogChanges(store, range.base, range.upserted, *changes, log)
                                    : changes.status();
    // The sample still stands for an upsert whose blobs have been deleted.
    if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(status);
    if (status.ok()) CountCoveredChanges(range, *changes, covered);
    log.MergeFrom(part);
    part = std::move(log);
    return part.ByteSizeLong() > kMaxHeadBytes ? write_part() : absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(VisitUpsertRanges(store, version, log_range));
  LOCKSTEP_RETURN_IF_ERROR(write_part());
  const internal::UpsertHistory& history = version.upsert_history();
  LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog sample, ReadLog(store, history.sample()));
  if (!CoversHistory(covered, history) && !CoversHistory(CountSampledChanges(sample), history)) {
    LOCKSTEP_ASSIGN_OR_RETURN(parts.emplace_back(),
                              store::PutBlob(store, SerializeIncompleteMarker()));
  }
  std::ranges::reverse(parts);
  parts.insert(parts.begin(), base_parts.begin(), base_parts.end());
  return parts;
}

// Returns the parts of a log of the upserts of `version`, whose own is sampled. Derives them on the
// first call.
absl::StatusOr<std::vector<internal::BlobReference>> DeriveLog(store::Store& store,
                                                               const internal::Manifest& version) {
  internal::UpsertHistory history = version.upsert_history();
  const std::string key = GetDerivedHistoryKey(history.sample());
  const std::string history_id = GetHistoryId(history);
  LOCKSTEP_ASSIGN_OR_RETURN(DerivedLog cached, ReadDerivedLog(store, history.sample()));
  if (cached.history_ids.contains(history_id)) return cached.parts;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto new_parts, WriteDerivedParts(store, version));
  // Meanwhile gc may have derived the log, and deleted bases that `new_parts` needed.
  LOCKSTEP_ASSIGN_OR_RETURN(cached, ReadDerivedLog(store, history.sample()));
  if (cached.history_ids.contains(history_id)) return cached.parts;
  // The entry keeps the parts of other histories with this sample, whose bases may be gone.
  std::vector<internal::BlobReference> parts = std::move(cached.parts);
  std::erase_if(parts, [&](const internal::BlobReference& part) {
    return std::ranges::count(new_parts, part.digest(), &internal::BlobReference::digest) > 0;
  });
  parts.insert(parts.end(), new_parts.begin(), new_parts.end());
  UpsertLog head;
  head.mutable_parts()->Assign(parts.begin(), parts.end());
  for (const std::string& id : cached.history_ids) head.add_old_values()->set_field(id);
  LOCKSTEP_ASSIGN_OR_RETURN(*history.mutable_sample(),
                            store::PutBlob(store, head.SerializeAsString()));
  LOCKSTEP_RETURN_IF_ERROR(
      store.PutObject(key, history.SerializeAsString(), store::PutMode::kReplace));
  return parts;
}

enum ChangeKind : uint8_t { kDeleted, kAdded, kReplaced };

// By ChangeKind, in items.
struct LostChanges {
  std::array<uint64_t, 3> compared_counts{};
  std::array<uint64_t, 3> lost_counts{};
};

// The items of some logs, numbered as rows.
struct LoggedItems {
  absl::flat_hash_map<ItemKey, uint32_t> rows;
  // index::GetStringHash of their ids.
  absl::flat_hash_set<uint64_t> hashes;

  void AddItems(const IdField& ids, const IdField& checks) {
    for (int index = 0; index < ids.size(); ++index) {
      rows.try_emplace(GetItemKey(ids, checks, index), rows.size());
      hashes.insert(index::GetStringHash(ids[index]));
    }
  }
  uint32_t GetRow(const IdField& ids, const IdField& checks, int index) const {
    return rows.at(GetItemKey(ids, checks, index));
  }
};

// The LoggedItems in one version.
struct LoggedRows {
  RowLocations locations;
  RowDigests digests;
  std::vector<TagDigests> tags;
};

// A shard that both versions have cannot differ, so its rows count as absent from both.
absl::StatusOr<LoggedRows> ReadLoggedRows(store::Store& store, const internal::Manifest& version,
                                          const internal::Manifest& other, const LoggedItems& items,
                                          bool reads_digests) {
  LoggedRows rows = {.locations = RowLocations(items.rows.size())};
  std::vector<uint64_t> ids(items.rows.size());
  const std::vector<uint32_t> shards = ListUnsharedShards(version, other);
  const auto search_shard = [&](size_t index) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto found,
                              FindStoredIds(store, version, shards[index], items.hashes));
    for (const StoredId& stored : found) {
      for (const uint64_t check : {stored.check, uint64_t{0}}) {
        const auto item = items.rows.find(MakeItemKey(stored.id, check));
        if (item == items.rows.end()) continue;
        rows.locations[item->second] = stored.location;
        ids[item->second] = stored.id;
      }
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(ids.empty() ? 0 : shards.size(), search_shard));
  if (!reads_digests) return rows;
  LOCKSTEP_ASSIGN_OR_RETURN(rows.digests, ReadRowDigests(store, version, ids, rows.locations));
  return rows;
}

// Sets `rows.tags` for the items that have old tag fields in `log`, and other tags in `other`.
absl::Status ReadDifferentTags(store::Store& store, const internal::Manifest& version,
                               const UpsertLog& log, const LoggedItems& items,
                               const LoggedRows& other, LoggedRows& rows) {
  RowLocations locations(items.rows.size());
  for (const UpsertLog::OldValues& values : log.old_values()) {
    for (int index = 0; values.field() == kTagFieldsField && index < values.ids_size(); ++index) {
      const uint32_t row = items.GetRow(values.ids(), values.id_checks(), index);
      if (rows.digests.GetDigest(row, kTagsField) != other.digests.GetDigest(row, kTagsField)) {
        locations[row] = rows.locations[row];
      }
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(rows.tags, ReadTagDigests(store, version, locations));
  return absl::OkStatus();
}

bool HasField(const LoggedRows& rows, std::string_view field) {
  return std::ranges::count(rows.digests.GetFields(),
                            field == kTagFieldsField ? kTagsField : field) > 0;
}

// For a field other than the vector.
bool HasValue(const LoggedRows& rows, size_t row, std::string_view field, std::string_view digest) {
  if (!rows.locations[row]) return false;
  if (field != kTagFieldsField) return rows.digests.HasDigest(row, field, digest);
  TagFieldDigest tag_field;
  digest.copy(reinterpret_cast<char*>(&tag_field), sizeof(tag_field));
  return HasTagField(rows.tags[row], tag_field);
}

// For a field other than the vector. `old_digest` selects the field of the tags.
bool HaveEqualValues(const LoggedRows& left, const LoggedRows& right, size_t row,
                     std::string_view field, std::string_view old_digest) {
  if (field != kTagFieldsField) {
    return left.digests.GetDigest(row, field) == right.digests.GetDigest(row, field);
  }
  TagFieldDigest tag_field;
  old_digest.copy(reinterpret_cast<char*>(&tag_field), sizeof(tag_field));
  const auto found = std::ranges::find(left.tags[row], tag_field.name, &TagFieldDigest::name);
  tag_field.value = found != left.tags[row].end() ? found->value : 0;
  return HasTagField(right.tags[row], tag_field);
}

// `current_digest` is empty if the item has no current vector in the space of the other two.
bool IsOldVector(std::string_view digest, std::string_view old_digest, float radius,
                 std::string_view current_digest) {
  // A later upsert may have moved the vector back towards the old one, or added it again near it.
  if (!current_digest.empty()) {
    radius = std::min(radius, ComputeOldVectorRadius(old_digest, current_digest));
  }
  return MeasureDistance(digest, old_digest) < radius;
}

using LastVectors = absl::flat_hash_map<ItemKey, std::string>;

// `log` lists the newest values first, and is older than those that `last_vectors` has.
void CollectLastVectors(const UpsertLog& log, LastVectors& last_vectors) {
  for (const UpsertLog::OldValues& values : log.old_values()) {
    for (int index = 0; values.field() == kLastVectorField && index < values.ids_size(); ++index) {
      last_vectors.try_emplace(GetItemKey(values.ids(), values.id_checks(), index),
                               GetValue(values, index));
    }
  }
}

// The values that two versions cannot share, although both have received an upsert of the item.
struct RecomputedValues {
  // The ids of ItemKey.
  absl::flat_hash_set<uint64_t> ids;
  // Like `ids`, for the vector fields.
  absl::flat_hash_set<uint64_t> vector_ids;
  std::set<std::string, std::less<>> fields;
  // Of its norm: how far encoding an item again in the same space can move its vector.
  float vector_tolerance = 0;

  bool IsEncoderNoise(uint64_t id, std::string_view digest, std::string_view other_digest) const {
    return vector_ids.contains(id) &&
           MeasureDistance(digest, other_digest) < vector_tolerance * MeasureNorm(digest);
  }
  bool HasValue(uint64_t id, std::string_view field) const {
    return (IsVectorField(field) ? vector_ids : ids).contains(id) &&
           fields.contains(field == kTagFieldsField ? kTagsField : field);
  }
};

// With `recomputed`, all other values must be equal in the two versions.
absl::Status CountLostChanges(store::Store& store, const UpsertLog& log,
                              const internal::Manifest& active, const internal::Manifest& candidate,
                              const LastVectors& last_vectors, const RecomputedValues* recomputed,
                              LostChanges& lost) {
  const bool requires_equal_values = recomputed != nullptr;
  LoggedItems items;
  for (const UpsertLog::OldValues& values : log.old_values()) {
    if (values.field() != kLastVectorField) items.AddItems(values.ids(), values.id_checks());
  }
  const bool has_values = requires_equal_values || !items.rows.empty();
  items.AddItems(log.deleted_ids(), log.deleted_id_checks());
  items.AddItems(log.added_ids(), log.added_id_checks());
  LOCKSTEP_ASSIGN_OR_RETURN(LoggedRows after,
                            ReadLoggedRows(store, candidate, active, items, has_values));
  LOCKSTEP_ASSIGN_OR_RETURN(LoggedRows before,
                            ReadLoggedRows(store, active, candidate, items, has_values));
  LOCKSTEP_RETURN_IF_ERROR(ReadDifferentTags(store, candidate, log, items, before, after));
  LOCKSTEP_RETURN_IF_ERROR(ReadDifferentTags(store, active, log, items, after, before));

  // An item counts once per kind, and is lost once.
  std::vector<uint8_t> compared_kinds(items.rows.size());
  std::vector<bool> is_lost(items.rows.size());
  const auto count_change = [&](ChangeKind kind, uint32_t row, bool is_undone) {
    lost.compared_counts[kind] += (compared_kinds[row] >> kind & 1) ^ 1;
    compared_kinds[row] |= 1 << kind;
    if (!is_undone || is_lost[row]) return;
    is_lost[row] = true;
    ++lost.lost_counts[kind];
  };
  const auto has_encoder_noise = [&](const ItemKey& item, uint32_t row) {
    return requires_equal_values && before.locations[row] &&
           recomputed->IsEncoderNoise(item.first, before.digests.GetDigest(row, kVectorField),
                                      after.digests.GetDigest(row, kVectorField));
  };
  for (int index = 0; index < log.deleted_ids_size(); ++index) {
    const uint32_t row = items.GetRow(log.deleted_ids(), log.deleted_id_checks(), index);
    count_change(kDeleted, row, after.locations[row] && !before.locations[row]);
  }
  for (int index = 0; index < log.added_ids_size(); ++index) {
    const ItemKey item = GetItemKey(log.added_ids(), log.added_id_checks(), index);
    const uint32_t row = items.rows.at(item);
    const auto is_different = [&](const std::string& field) {
      if (IsVectorField(field)) {
        return field == kVectorField && active.space() == candidate.space() &&
               !has_encoder_noise(item, row) &&
               ComputeOldVectorRadius(before.digests.GetDigest(row, field),
                                      after.digests.GetDigest(row, field)) > 0;
      }
      return !recomputed->HasValue(item.first, field) &&
             !HaveEqualValues(before, after, row, field, {});
    };
    const bool has_other_values = requires_equal_values && before.locations[row] &&
                                  after.locations[row] &&
                                  std::ranges::any_of(before.digests.GetFields(), is_different);
    count_change(kAdded, row, before.locations[row] && (!after.locations[row] || has_other_values));
  }
  const auto get_current_vector = [&](const ItemKey& item, uint32_t row, std::string_view field) {
    if (active.space() == candidate.space()) {
      return before.locations[row] ? before.digests.GetDigest(row, field) : std::string_view();
    }
    const auto last = field == kVectorField ? last_vectors.find(item) : last_vectors.end();
    return last != last_vectors.end() ? std::string_view(last->second) : std::string_view();
  };
  for (const UpsertLog::OldValues& values : log.old_values()) {
    const std::string& field = values.field();
    for (int index = 0; field != kLastVectorField && index < values.ids_size(); ++index) {
      const ItemKey item = GetItemKey(values.ids(), values.id_checks(), index);
      const uint32_t row = items.rows.at(item);
      if (!after.locations[row] || (is_lost[row] && !before.locations[row])) continue;
      if (IsVectorField(field) && has_encoder_noise(item, row)) continue;
      const std::string_view old_digest = GetValue(values, index);
      // In such a field only the replaced value shows that `candidate` precedes the upsert.
      if (requires_equal_values && recomputed->HasValue(item.first, field) &&
          (IsVectorField(field) || !HasField(after, field) ||
           !HasValue(after, row, field, old_digest))) {
        continue;
      }
      // The fields of the tags are compared separately, because an export may update the others.
      if (requires_equal_values && before.locations[row] && field != kTagsField) {
        count_change(
            kReplaced, row,
            IsVectorField(field)
                ? active.space() != candidate.space() ||
                      MeasureDistance(before.digests.GetDigest(row, field),
                                      after.digests.GetDigest(row, field)) > values.radii(index)
                : !HaveEqualValues(before, after, row, field, old_digest));
        continue;
      }
      count_change(kReplaced, row,
                   IsVectorField(field)
                       ? IsOldVector(after.digests.GetDigest(row, field), old_digest,
                                     values.radii(index), get_current_vector(item, row, field))
                       : HasValue(after, row, field, old_digest) &&
                             !HasValue(before, row, field, old_digest));
    }
  }
  return absl::OkStatus();
}

// Returns the changes of all `blobs`, with the newest values first, like `blobs`. The flag of a
// blob says whether to include its vectors.
absl::StatusOr<UpsertLog> ReadBatch(
    store::Store& store, std::span<const std::pair<internal::BlobReference, bool>> blobs) {
  std::vector<UpsertLog> logs(blobs.size());
  const auto read_blob = [&](size_t index) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(logs[index], ReadLog(store, blobs[index].first));
    for (UpsertLog::OldValues& values : *logs[index].mutable_old_values()) {
      const bool has_vectors = IsVectorField(values.field()) || values.field() == kLastVectorField;
      if (has_vectors && !blobs[index].second) values.Clear();
    }
    auto& old_values = *logs[index].mutable_old_values();
    std::reverse(old_values.pointer_begin(), old_values.pointer_end());
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(RunOnThreads(blobs.size(), read_blob, kReadThreadCount));
  UpsertLog batch;
  for (UpsertLog& log : logs) batch.MergeFrom(std::exchange(log, {}));
  return batch;
}

absl::Status CompareLoggedChanges(store::Store& store,
                                  std::span<const internal::UpsertLogEntry> logs,
                                  const internal::Manifest& active,
                                  const internal::Manifest& candidate,
                                  const RecomputedValues* recomputed) {
  std::vector<std::vector<std::pair<internal::BlobReference, bool>>> batches;
  std::set<std::string> listed_digests;
  uint64_t batch_bytes = kMaxBatchBytes;
  for (const internal::UpsertLogEntry& log : logs) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto blobs, ListLogBlobs(store, log.blob()));
    for (const internal::BlobReference& blob : blobs | std::views::reverse) {
      if (!listed_digests.insert(blob.digest()).second) continue;
      if (batch_bytes >= kMaxBatchBytes) {
        batches.emplace_back();
        batch_bytes = 0;
      }
      batches.back().emplace_back(blob, log.space() == candidate.space());
      batch_bytes += blob.size_bytes();
    }
  }
  LastVectors last_vectors;
  for (const auto& blobs : batches) {
    LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog batch, ReadBatch(store, blobs));
    if (active.space() != candidate.space()) CollectLastVectors(batch, last_vectors);
    LostChanges lost;
    LOCKSTEP_RETURN_IF_ERROR(
        CountLostChanges(store, batch, active, candidate, last_vectors, recomputed, lost));
    if (std::ranges::max(lost.lost_counts) == 0) continue;
    const auto format_count = [&](ChangeKind kind) {
      return fmt::format("{} of {}", lost.lost_counts[kind], lost.compared_counts[kind]);
    };
    return absl::FailedPreconditionError(fmt::format(
        "version {} lacks changes that upserts made to the active version {} or its predecessors: "
        "of the changed items, "
        "{} deleted ones would return, {} added ones would be lost, and {} replaced ones would get "
        "an old value{}",
        candidate.name(), active.name(), format_count(kDeleted), format_count(kAdded),
        format_count(kReplaced), batches.size() > 1 ? ", in one part of the changes" : ""));
  }
  return absl::OkStatus();
}

// Returns the ids, as in ItemKey, of the items to which the upserts of `logs` gave new values.
absl::StatusOr<absl::flat_hash_set<uint64_t>> ListChangedIds(
    store::Store& store, std::span<const internal::BlobReference> logs) {
  absl::flat_hash_set<uint64_t> changed_ids;
  const auto add_ids = [&](const IdField& ids, const IdField& checks) {
    for (int index = 0; index < ids.size(); ++index)
      changed_ids.insert(GetItemKey(ids, checks, index).first);
  };
  std::set<std::string> read_digests;
  for (const internal::BlobReference& log : logs) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto blobs, ListLogBlobs(store, log));
    for (const internal::BlobReference& blob : blobs) {
      if (!read_digests.insert(blob.digest()).second) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog part, ReadLog(store, blob));
      add_ids(part.added_ids(), part.added_id_checks());
      for (const auto& values : part.old_values()) add_ids(values.ids(), values.id_checks());
    }
  }
  return changed_ids;
}

// Returns the median distance between the vectors of an item in both, relative to its norm.
float MeasureMedianMovement(const LoggedRows& rows, const LoggedRows& other_rows) {
  std::vector<float> movements;
  for (size_t row = 0; row < rows.locations.size(); ++row) {
    if (!rows.locations[row] || !other_rows.locations[row]) continue;
    const std::string_view digest = rows.digests.GetDigest(row, kVectorField);
    if (const float norm = MeasureNorm(digest); norm > 0) {
      movements.push_back(MeasureDistance(digest, other_rows.digests.GetDigest(row, kVectorField)) /
                          norm);
    }
  }
  std::ranges::sort(movements);
  return movements.empty() ? 0 : movements[movements.size() / 2];
}

// Sets the `vector_tolerance` of `values`, and its `fields` to those that differ between the builds
// of the two versions: the vectors of two spaces, an attribute that `other` lacks, and the fields
// that differ for an item outside `changed_ids`.
absl::Status CompareBuilds(store::Store& store, const internal::Manifest& version,
                           const internal::Manifest& other,
                           const absl::flat_hash_set<uint64_t>& changed_ids,
                           RecomputedValues& values) {
  IdField sampled_ids;
  for (const uint32_t shard : ListUnsharedShards(version, other)) {
    if (std::cmp_greater_equal(sampled_ids.size(), kUnchangedSampleRowCount)) break;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto fingerprint, ReadFingerprint(store, version, shard));
    for (const uint64_t id : fingerprint.ids()) {
      if (!changed_ids.contains(id)) sampled_ids.Add(id);
    }
  }
  LoggedItems items;
  items.AddItems(sampled_ids, {});
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedRows rows,
                            ReadLoggedRows(store, version, other, items, /*reads_digests=*/true));
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedRows other_rows,
                            ReadLoggedRows(store, other, version, items, /*reads_digests=*/true));
  const auto is_recomputed = [&](const std::string& field) {
    if (IsVectorField(field)) return version.space() != other.space();
    if (!HasField(other_rows, field)) return true;
    return std::ranges::any_of(std::views::iota(size_t{0}, items.rows.size()), [&](size_t row) {
      return rows.locations[row] && other_rows.locations[row] &&
             !HaveEqualValues(rows, other_rows, row, field, {});
    });
  };
  for (const std::string& field : rows.digests.GetFields()) {
    if (is_recomputed(field)) values.fields.insert(field);
  }
  if (version.space() == other.space())
    values.vector_tolerance = kEncoderNoiseFactor * MeasureMedianMovement(rows, other_rows);
  return absl::OkStatus();
}

absl::StatusOr<RecomputedValues> FindRecomputedValues(
    store::Store& store, const internal::Manifest& version, const internal::Manifest& other,
    bool has_log_in_space, std::span<const internal::BlobReference> withdrawn_logs) {
  RecomputedValues values;
  if (!other.upsert_history().has_sample()) return values;
  LOCKSTEP_ASSIGN_OR_RETURN(values.ids,
                            ListChangedIds(store, {&other.upsert_history().sample(), 1}));
  LOCKSTEP_ASSIGN_OR_RETURN(auto changed_ids,
                            ListChangedIds(store, {&version.upsert_history().sample(), 1}));
  changed_ids.insert(values.ids.begin(), values.ids.end());
  LOCKSTEP_RETURN_IF_ERROR(CompareBuilds(store, version, other, changed_ids, values));
  const auto withdrawn_ids = ListChangedIds(store, withdrawn_logs);
  values.vector_ids = values.ids;
  if (absl::IsDataLoss(withdrawn_ids.status())) {
    // The items of a lost log are unknown.
    values.ids.clear();
  } else {
    LOCKSTEP_RETURN_IF_ERROR(withdrawn_ids.status());
    for (const uint64_t id : *withdrawn_ids) values.ids.erase(id);
  }
  if (has_log_in_space) values.vector_ids = values.ids;
  return values;
}

}  // namespace

absl::StatusOr<internal::UpsertHistory> ExtendUpsertHistory(store::Store& store,
                                                            const internal::Manifest& base,
                                                            const internal::Manifest& upserted,
                                                            const UpsertChanges& changes) {
  internal::UpsertHistory history = base.upsert_history();
  if (changes.ids.empty()) return history;
  UpsertLog head;
  if (history.has_sample()) {
    LOCKSTEP_ASSIGN_OR_RETURN(head, ReadLog(store, history.sample()));
    if (IsSampledLog(head)) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto parts, DeriveLog(store, base));
      head.mutable_parts()->Assign(parts.begin(), parts.end());
    }
  }
  UpsertLog references;
  references.mutable_parts()->Swap(head.mutable_parts());
  references.set_allocated_absent_ids(head.release_absent_ids());
  LOCKSTEP_RETURN_IF_ERROR(AddAbsentIds(store, changes, references));
  LOCKSTEP_RETURN_IF_ERROR(LogChanges(store, base, upserted, changes, head));
  if (head.ByteSizeLong() > kMaxHeadBytes) {
    LOCKSTEP_ASSIGN_OR_RETURN(*references.add_parts(),
                              store::PutBlob(store, std::exchange(head, {}).SerializeAsString()));
  }
  head.MergeFrom(references);
  LOCKSTEP_ASSIGN_OR_RETURN(*history.mutable_sample(),
                            store::PutBlob(store, head.SerializeAsString()));
  const internal::UpsertSummary& summary = upserted.upsert();
  history.set_upsert_count(history.upsert_count() + 1);
  history.set_added_count(history.added_count() + summary.added_count());
  history.set_replaced_count(history.replaced_count() + summary.replaced_count());
  history.set_deleted_count(history.deleted_count() + summary.deleted_count());
  return history;
}

absl::StatusOr<std::vector<internal::BlobReference>> ListLogBlobs(
    store::Store& store, const internal::BlobReference& log) {
  LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog head, ReadLog(store, log));
  std::vector<internal::BlobReference> blobs(head.parts().begin(), head.parts().end());
  if (IsSampledLog(head)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const DerivedLog derived, ReadDerivedLog(store, log));
    blobs = derived.parts;
    if (derived.history.has_sample()) blobs.push_back(derived.history.sample());
  }
  if (head.has_absent_ids()) blobs.push_back(head.absent_ids());
  blobs.push_back(log);
  return blobs;
}

absl::Status DeriveLogIfSampled(store::Store& store, const internal::Manifest& version) {
  if (!version.upsert_history().has_sample()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog head,
                            ReadLog(store, version.upsert_history().sample()));
  return IsSampledLog(head) ? DeriveLog(store, version).status() : absl::OkStatus();
}

absl::Status CheckLogIsComplete(store::Store& store, const internal::BlobReference& log) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto blobs, ListLogBlobs(store, log));
  const std::string marker_digest = ComputeDigest(SerializeIncompleteMarker());
  if (std::ranges::count(blobs, marker_digest, &internal::BlobReference::digest) == 0)
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      "no logged change would be undone, but release 0.2.0 logged only a sample of its upserts, "
      "and their bases have been deleted; use --discard-upserts if the export was taken after "
      "those upserts");
}

absl::Status CheckIncludesUpserts(store::Store& store,
                                  std::span<const internal::UpsertLogEntry> logs,
                                  const internal::Manifest& active,
                                  const internal::Manifest& candidate) {
  LOCKSTEP_RETURN_IF_ERROR(DeriveLogIfSampled(store, active));
  return CompareLoggedChanges(store, logs, active, candidate, /*recomputed=*/nullptr);
}

absl::Status CheckHasUpsertResults(store::Store& store, const internal::Manifest& version,
                                   const internal::Manifest& other, bool has_log_in_space,
                                   std::span<const internal::BlobReference> withdrawn_logs) {
  LOCKSTEP_RETURN_IF_ERROR(DeriveLogIfSampled(store, version));
  LOCKSTEP_RETURN_IF_ERROR(DeriveLogIfSampled(store, other));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const RecomputedValues recomputed,
      FindRecomputedValues(store, version, other, has_log_in_space, withdrawn_logs));
  internal::UpsertLogEntry log;
  *log.mutable_blob() = version.upsert_history().sample();
  log.set_space(other.space());
  LOCKSTEP_RETURN_IF_ERROR(CompareLoggedChanges(store, {&log, 1}, version, other, &recomputed));
  return CheckLogIsComplete(store, log.blob());
}

std::string DescribeUpsertsSince(const internal::UpsertHistory& earlier,
                                 const internal::UpsertHistory& later) {
  if (later.upsert_count() <= earlier.upsert_count()) return "";
  const uint64_t upsert_count = later.upsert_count() - earlier.upsert_count();
  return fmt::format("{} upsert{} that added {}, replaced {} and deleted {} items", upsert_count,
                     upsert_count == 1 ? "" : "s", later.added_count() - earlier.added_count(),
                     later.replaced_count() - earlier.replaced_count(),
                     later.deleted_count() - earlier.deleted_count());
}

}  // namespace lockstep::manifest
