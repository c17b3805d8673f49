#include "manifest/id_list.h"

#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "common/parallel.h"
#include "index/columns/string_ids.h"
#include "manifest/id_hash.h"

namespace lockstep::manifest {

std::vector<IdPosition> SortIds(std::span<const uint64_t> ids) {
  std::vector<IdPosition> sorted(ids.size());
  for (uint32_t position = 0; position < ids.size(); ++position) {
    sorted[position] = {ids[position], position};
  }
  tbb::parallel_sort(sorted);
  return sorted;
}

std::vector<uint32_t> SelectSample(std::span<const uint64_t> ids, size_t count) {
  std::vector<uint32_t> positions(ids.size());
  std::iota(positions.begin(), positions.end(), 0);
  const auto get_hash = [&](uint32_t position) { return GetSamplingHash(ids[position]); };
  const auto sample_end = std::ranges::next(positions.begin(), count, positions.end());
  std::ranges::nth_element(positions, sample_end, {}, get_hash);
  std::ranges::sort(positions.begin(), sample_end, {}, get_hash);
  return {positions.begin(), sample_end};
}

absl::StatusOr<std::vector<uint64_t>> ReadIds(store::Store& store,
                                              const internal::BlobReference& blob,
                                              uint64_t id_count) {
  if (blob.size_bytes() % sizeof(uint64_t) != 0 ||
      blob.size_bytes() / sizeof(uint64_t) != id_count) {
    return absl::DataLossError(fmt::format("blob {} has {} ids, expected {}", blob.digest(),
                                           blob.size_bytes() / sizeof(uint64_t), id_count));
  }
  std::vector<uint64_t> ids(id_count);
  LOCKSTEP_RETURN_IF_ERROR(
      store::ReadBlobInto(store, blob, std::as_writable_bytes(std::span(ids))));
  return ids;
}

absl::StatusOr<std::vector<uint64_t>> ReadSegmentIds(store::Store& store,
                                                     const internal::SegmentReference& segment) {
  return ReadIds(store, segment.ids(), segment.row_count());
}

absl::Status VisitLiveIds(store::Store& store, const internal::Manifest& manifest, uint32_t shard,
                          absl::FunctionRef<bool(uint64_t)> select,
                          absl::FunctionRef<absl::Status(uint64_t, RowLocation)> visit) {
  const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
  absl::flat_hash_set<uint64_t> later_ids;
  const auto visit_layer = [&](int layer, const auto& reference, uint64_t deleted_id_count) {
    const auto ids = ReadIds(store, reference.ids(), reference.row_count() + deleted_id_count);
    absl::Status status = ids.status();
    for (uint32_t rank = 0; status.ok() && rank < ids->size(); ++rank) {
      const uint64_t id = (*ids)[rank];
      if (!select(id) || later_ids.contains(id)) continue;
      if (layer > 0) later_ids.insert(id);
      if (rank >= reference.row_count()) continue;
      status = visit(id, {static_cast<uint16_t>(shard), static_cast<uint16_t>(layer), rank});
    }
    return status;
  };
  for (int layer = segment.changes().deltas_size(); layer > 0; --layer) {
    const internal::DeltaReference& delta = segment.changes().deltas(layer - 1);
    LOCKSTEP_RETURN_IF_ERROR(visit_layer(layer, delta, delta.deleted_id_count()));
  }
  return visit_layer(0, segment, 0);
}

absl::StatusOr<std::vector<StoredId>> FindStoredIds(store::Store& store,
                                                    const internal::Manifest& manifest,
                                                    uint32_t shard,
                                                    const absl::flat_hash_set<uint64_t>& hashes) {
  const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
  std::vector<std::vector<uint64_t>> layer_checks(1 + segment.changes().deltas_size());
  const auto read_checks = [&](const auto& layer) {
    return ReadIds(store, layer.id_checks(), layer.row_count());
  };
  std::vector<StoredId> found;
  LOCKSTEP_RETURN_IF_ERROR(VisitLiveIds(
      store, manifest, shard,
      [&](uint64_t id) { return hashes.contains(index::GetStringHash(id)); },
      [&](uint64_t id, RowLocation location) -> absl::Status {
        if (manifest.columns().id_type() != v1::ID_TYPE_STRING || !index::IsHashedId(id)) {
          found.push_back({id, 0, location});
          return absl::OkStatus();
        }
        std::vector<uint64_t>& checks = layer_checks[location.layer];
        if (checks.empty()) {
          LOCKSTEP_ASSIGN_OR_RETURN(
              checks, location.layer == 0
                          ? read_checks(segment)
                          : read_checks(segment.changes().deltas(location.layer - 1)));
        }
        found.push_back({id, checks[location.id_rank], location});
        return absl::OkStatus();
      }));
  return found;
}

absl::StatusOr<RowLocations> LocateRows(store::Store& store, const internal::Manifest& manifest,
                                        std::span<const uint64_t> ids,
                                        const std::optional<std::vector<uint32_t>>& shards) {
  absl::flat_hash_map<uint64_t, uint32_t> indexes(ids.size());
  for (uint32_t index = 0; index < ids.size(); ++index) indexes[ids[index]] = index;
  RowLocations locations(ids.size());
  const auto search_shard = [&](size_t index) {
    return VisitLiveIds(
        store, manifest, shards ? (*shards)[index] : index,
        [&](uint64_t id) { return indexes.contains(id); },
        [&](uint64_t id, RowLocation location) {
          locations[indexes.at(id)] = location;
          return absl::OkStatus();
        });
  };
  if (ids.empty()) return locations;
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel(shards ? shards->size() : manifest.segments_size(), search_shard));
  return locations;
}

}  // namespace lockstep::manifest
