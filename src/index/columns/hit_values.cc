#include "index/columns/hit_values.h"

#include <array>
#include <vector>

#include "index/columns/hit_record.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kNoSegment = ~uint32_t{0};

HitRow SearchSegments(std::span<const Segment* const> segments, uint64_t id) {
  for (uint32_t segment = 0; segment < segments.size(); ++segment) {
    if (const auto row = segments[segment]->FindRow(id)) {
      return {segment, static_cast<uint32_t>(*row)};
    }
  }
  FailCheck("a hit is in one of the searched segments");
}

}  // namespace

std::vector<HitRow> LocateHits(std::span<const Segment* const> segments,
                               std::span<const Hit> hits) {
  // Linked lists of the segments whose shards have the same remainder.
  std::array<uint32_t, kLocationShardModulus> first_segments;
  first_segments.fill(kNoSegment);
  std::vector<uint32_t> next_segments(segments.size());
  for (uint32_t segment = segments.size(); segment-- > 0;) {
    next_segments[segment] = std::exchange(
        first_segments[segments[segment]->GetShard() % kLocationShardModulus], segment);
  }
  std::vector<HitRow> rows;
  rows.reserve(hits.size());
  for (const Hit& hit : hits) {
    const uint32_t row = hit.location / kLocationShardModulus;
    uint32_t index = first_segments[hit.location % kLocationShardModulus];
    for (; index != kNoSegment; index = next_segments[index]) {
      const Segment& segment = *segments[index];
      if (row < segment.GetRowCount() && segment.GetIds()[row] == hit.id &&
          !segment.IsDeleted(row)) {
        break;
      }
    }
    rows.push_back(index != kNoSegment ? HitRow{index, row} : SearchSegments(segments, hit.id));
  }
  return rows;
}

// Nearly every read misses the cache, so each level of indirection is a pass that prefetches the
// next.
std::optional<std::string> EncodeHitValues(std::span<const Segment* const> segments,
                                           std::span<const Hit> hits, bool has_string_ids,
                                           std::span<const std::string_view> attributes,
                                           size_t max_bytes) {
  const std::vector<HitRow> rows = LocateHits(segments, hits);
  const size_t field_count = attributes.size() + (has_string_ids ? 1 : 0);
  std::vector<std::string_view> values(rows.size() * field_count);
  size_t size_bytes = kFieldHeaderBytes * values.size();
  size_t field = 0;
  const auto fill_field = [&](auto get_value) {
    for (size_t hit = 0; hit < rows.size(); ++hit) {
      const std::string_view value = values[hit * field_count + field] = get_value(rows[hit]);
      __builtin_prefetch(value.data());
      size_bytes += value.size();
    }
    ++field;
  };
  if (has_string_ids) {
    for (const HitRow& row : rows) segments[row.segment]->GetStringIds().PrefetchOffset(row.row);
    fill_field([&](HitRow row) { return segments[row.segment]->GetStringIds().GetValue(row.row); });
  }
  std::vector<AttributeColumn> columns(segments.size());
  for (const std::string_view name : attributes) {
    for (size_t segment = 0; segment < segments.size(); ++segment) {
      columns[segment] = segments[segment]->FindColumn(name);
    }
    for (const HitRow& row : rows) {
      if (const AttributeIndex* const stored = columns[row.segment].stored)
        __builtin_prefetch(&stored->GetCodes()[row.row]);
    }
    fill_field([&](HitRow row) { return columns[row.segment].GetValue(row.row); });
    if (size_bytes > max_bytes) break;
  }
  if (size_bytes > max_bytes) return std::nullopt;
  std::string records(size_bytes, '\0');
  char* output = records.data();
  for (const std::string_view value : values) output = WriteField(value, output);
  return records;
}

std::vector<uint32_t> ListHitShards(std::span<const Segment* const> segments,
                                    std::span<const Hit> hits) {
  std::vector<uint32_t> shards;
  shards.reserve(hits.size());
  for (const HitRow& row : LocateHits(segments, hits)) {
    shards.push_back(segments[row.segment]->GetShard());
  }
  return shards;
}

}  // namespace lockstep::index
