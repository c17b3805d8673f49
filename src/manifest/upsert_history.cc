#include "manifest/upsert_history.h"

#include <algorithm>
#include <map>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "manifest/id_list.h"
#include "manifest/row_fields.h"

namespace lockstep::manifest {
namespace {

using IdField = google::protobuf::RepeatedField<uint64_t>;
using IdSet = absl::flat_hash_set<uint64_t>;

constexpr size_t kMaxIdCountPerUpsert = 1024;
constexpr int kMaxIdCount = 4096;
constexpr size_t kMaxReplacedCountPerUpsert = 64;
constexpr int kMaxFieldChangeCount = 256;
// The rows of the shards whose tags and attributes are read.
constexpr uint64_t kMaxBuildReadRowCount = 250'000;
constexpr uint64_t kMaxCheckReadRowCount = 4'000'000;

// Adds a sample of `new_ids`, and then the `old_ids` that are in neither of the other two lists.
void MergeIds(const std::vector<uint64_t>& new_ids, const IdField& old_ids,
              const std::vector<uint64_t>& reversed_ids, IdField& merged_ids) {
  IdSet kept_ids(old_ids.begin(), old_ids.end());
  for (const uint64_t id : reversed_ids) kept_ids.erase(id);
  for (const uint32_t index : SelectSample(new_ids, kMaxIdCountPerUpsert)) {
    merged_ids.Add(new_ids[index]);
    kept_ids.erase(new_ids[index]);
  }
  for (const uint64_t id : old_ids) {
    if (merged_ids.size() < kMaxIdCount && kept_ids.contains(id)) merged_ids.Add(id);
  }
}

struct ReplacedFields {
  std::map<uint64_t, RowFields> old_fields;
  std::map<uint64_t, RowFields> new_fields;
};

absl::StatusOr<ReplacedFields> SampleReplacedRows(store::Store& store,
                                                  const internal::Manifest& base,
                                                  const internal::Manifest& upsert,
                                                  const UpsertChanges& changes) {
  std::vector<uint64_t> ids;
  ids.reserve(changes.replaced_rows.size());
  for (const ReplacedRow& row : changes.replaced_rows) ids.push_back(row.id);
  std::vector<RowLocation> rows;
  absl::flat_hash_map<uint64_t, uint32_t> new_shards;
  for (const uint32_t index :
       SelectSample(ids, kMaxReplacedCountPerUpsert * base.segments_size())) {
    const ReplacedRow& row = changes.replaced_rows[index];
    rows.push_back({row.id, row.base_shard});
    new_shards[row.id] = row.shard;
  }
  rows = SelectFirstShards(base, rows, kMaxBuildReadRowCount);
  rows.resize(std::min(rows.size(), kMaxReplacedCountPerUpsert));
  ReplacedFields fields;
  LOCKSTEP_ASSIGN_OR_RETURN(fields.old_fields,
                            ReadRowFields(store, base, rows, changes.has_vectors));
  for (RowLocation& row : rows) row.shard = new_shards.at(row.id);
  LOCKSTEP_ASSIGN_OR_RETURN(fields.new_fields,
                            ReadRowFields(store, upsert, rows, changes.has_vectors));
  return fields;
}

void MergeFieldChanges(ReplacedFields fields, const internal::ChangeSample& old_sample,
                       const UpsertChanges& changes, internal::ChangeSample& sample) {
  const auto add_change = [&](uint64_t id, const std::string& field, const std::string& old_value,
                              const std::string& new_value) {
    if (old_value == new_value || sample.field_changes_size() == kMaxFieldChangeCount) return;
    internal::ChangeSample::FieldChange& change = *sample.add_field_changes();
    change.set_id(id);
    change.set_field(field);
    change.set_old_value(old_value);
    change.set_new_value(new_value);
  };
  for (auto& [id, old_fields] : fields.old_fields) {
    RowFields& new_fields = fields.new_fields.at(id);
    for (const auto& [field, value] : new_fields) old_fields.try_emplace(field);
    for (const auto& [field, value] : old_fields) add_change(id, field, value, new_fields[field]);
  }

  IdSet unchanged_ids;
  for (const auto& change : old_sample.field_changes()) unchanged_ids.insert(change.id());
  for (const uint64_t id : changes.deleted_ids) unchanged_ids.erase(id);
  for (const ReplacedRow& row : changes.replaced_rows) unchanged_ids.erase(row.id);
  for (const auto& change : old_sample.field_changes()) {
    const auto sampled = fields.new_fields.find(change.id());
    const bool is_sampled = sampled != fields.new_fields.end();
    if (!is_sampled && !unchanged_ids.contains(change.id())) continue;
    const bool keeps_value =
        !is_sampled || (change.field() == kVectorField && !changes.has_vectors);
    add_change(change.id(), change.field(), change.old_value(),
               keeps_value ? change.new_value() : sampled->second[change.field()]);
  }
}

// The sampled ids whose change a version lacks.
struct LostChanges {
  std::set<uint64_t> added_ids;
  std::set<uint64_t> deleted_ids;
  std::set<uint64_t> replaced_ids;
  size_t compared_row_count = 0;

  bool IsEmpty() const { return added_ids.empty() && deleted_ids.empty() && replaced_ids.empty(); }
};

absl::StatusOr<LostChanges> FindLostChanges(store::Store& store,
                                            const internal::ChangeSample& sample,
                                            const internal::Manifest& version,
                                            bool compares_vectors) {
  std::vector<uint64_t> ids(sample.added_ids().begin(), sample.added_ids().end());
  ids.insert(ids.end(), sample.deleted_ids().begin(), sample.deleted_ids().end());
  for (const auto& change : sample.field_changes()) ids.push_back(change.id());
  if (ids.empty()) return LostChanges();
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto shards, FindShards(store, version, ids));
  const auto find_shard = [&](uint64_t id) {
    return shards[std::ranges::lower_bound(ids, id) - ids.begin()];
  };

  LostChanges lost;
  for (const uint64_t id : sample.added_ids()) {
    if (!find_shard(id)) lost.added_ids.insert(id);
  }
  for (const uint64_t id : sample.deleted_ids()) {
    if (find_shard(id)) lost.deleted_ids.insert(id);
  }
  std::vector<RowLocation> rows;
  IdSet listed_ids;
  bool reads_vectors = false;
  for (const auto& change : sample.field_changes()) {
    const auto shard = find_shard(change.id());
    if (!shard || (change.field() == kVectorField && !compares_vectors)) continue;
    reads_vectors |= change.field() == kVectorField;
    if (listed_ids.insert(change.id()).second) rows.push_back({change.id(), *shard});
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      auto fields_by_id,
      ReadRowFields(store, version, SelectFirstShards(version, rows, kMaxCheckReadRowCount),
                    reads_vectors));
  lost.compared_row_count = fields_by_id.size();
  for (const auto& change : sample.field_changes()) {
    const auto fields = fields_by_id.find(change.id());
    if (fields == fields_by_id.end() || (change.field() == kVectorField && !reads_vectors))
      continue;
    if (IsOldValue(change.field(), fields->second[change.field()], change.old_value(),
                   change.new_value())) {
      lost.replaced_ids.insert(change.id());
    }
  }
  return lost;
}

}  // namespace

absl::StatusOr<internal::UpsertHistory> ExtendUpsertHistory(store::Store& store,
                                                            const internal::Manifest& base,
                                                            const internal::Manifest& upsert,
                                                            const UpsertChanges& changes) {
  internal::UpsertHistory history = base.upsert_history();
  if (changes.added_ids.empty() && changes.deleted_ids.empty() && changes.replaced_rows.empty()) {
    return history;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::ChangeSample old_sample, ReadChangeSample(store, base));
  LOCKSTEP_ASSIGN_OR_RETURN(ReplacedFields fields,
                            SampleReplacedRows(store, base, upsert, changes));
  internal::ChangeSample sample;
  MergeIds(changes.added_ids, old_sample.added_ids(), changes.deleted_ids,
           *sample.mutable_added_ids());
  MergeIds(changes.deleted_ids, old_sample.deleted_ids(), changes.added_ids,
           *sample.mutable_deleted_ids());
  MergeFieldChanges(std::move(fields), old_sample, changes, sample);
  LOCKSTEP_ASSIGN_OR_RETURN(*history.mutable_sample(),
                            store::PutBlob(store, sample.SerializeAsString()));
  history.set_upsert_count(history.upsert_count() + 1);
  history.set_added_count(history.added_count() + upsert.upsert().added_count());
  history.set_replaced_count(history.replaced_count() + upsert.upsert().replaced_count());
  history.set_deleted_count(history.deleted_count() + upsert.upsert().deleted_count());
  return history;
}

absl::StatusOr<internal::ChangeSample> ReadChangeSample(store::Store& store,
                                                        const internal::Manifest& manifest) {
  internal::ChangeSample sample;
  if (!manifest.upsert_history().has_sample()) return sample;
  const internal::BlobReference& blob = manifest.upsert_history().sample();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, blob));
  if (sample.ParseFromString(bytes)) return sample;
  return absl::DataLossError(fmt::format("blob {} is not a change sample", blob.digest()));
}

absl::Status CheckIncludesUpserts(store::Store& store, const internal::Manifest& active,
                                  const internal::Manifest& candidate) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::ChangeSample sample, ReadChangeSample(store, active));
  const bool has_same_space =
      active.space() == candidate.space() && active.dimension() == candidate.dimension();
  LOCKSTEP_ASSIGN_OR_RETURN(LostChanges lost,
                            FindLostChanges(store, sample, candidate, has_same_space));
  if (lost.IsEmpty()) return absl::OkStatus();
  // A refresh inherits the sample, also if it has discarded some of the changes.
  LOCKSTEP_ASSIGN_OR_RETURN(const LostChanges discarded,
                            FindLostChanges(store, sample, active, has_same_space));
  for (const auto ids :
       {&LostChanges::added_ids, &LostChanges::deleted_ids, &LostChanges::replaced_ids}) {
    for (const uint64_t id : discarded.*ids) (lost.*ids).erase(id);
  }
  if (lost.IsEmpty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "version {} lacks changes that upserts made to the active version {}: of the sampled items, "
      "{} of {} deleted ones would return, {} of {} added ones would be lost, and {} of {} "
      "replaced ones would get an old value",
      candidate.name(), active.name(), lost.deleted_ids.size(), sample.deleted_ids_size(),
      lost.added_ids.size(), sample.added_ids_size(), lost.replaced_ids.size(),
      lost.compared_row_count));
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
