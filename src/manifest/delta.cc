#include "manifest/delta.h"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <limits>

#include "manifest/byte_view.h"

namespace lockstep::manifest {
namespace {

// Searches with growing steps, so the time is linear in the rows at most, and logarithmic per id.
std::vector<uint32_t> FindRows(const index::Segment& segment,
                               std::span<const uint64_t> sorted_ids) {
  const auto get_id = [ids = segment.GetIds()](uint32_t row) { return ids[row]; };
  std::span<const uint32_t> remaining = segment.GetRowsById();
  std::vector<uint32_t> rows;
  for (const uint64_t id : sorted_ids) {
    size_t step = 1;
    for (; step < remaining.size() && get_id(remaining[step - 1]) < id; step *= 2) {
      remaining = remaining.subspan(step);
    }
    const auto window = remaining.first(std::min(step, remaining.size()));
    remaining =
        remaining.subspan(std::ranges::lower_bound(window, id, {}, get_id) - window.begin());
    if (remaining.empty()) break;
    if (get_id(remaining.front()) == id) rows.push_back(remaining.front());
  }
  std::ranges::sort(rows);
  return rows;
}

}  // namespace

std::string SerializeDelta(std::string_view segment_bytes, const internal::DeltaTrailer& trailer) {
  const uint64_t segment_size = segment_bytes.size();
  return fmt::format("{}{}{}", segment_bytes, trailer.SerializeAsString(),
                     ViewBytes(std::span(&segment_size, 1)));
}

absl::StatusOr<ParsedDelta> ParseDelta(std::span<const std::byte> blob) {
  uint64_t segment_size = 0;
  if (blob.size() < sizeof(segment_size)) {
    return absl::DataLossError(fmt::format("the delta has only {} bytes", blob.size()));
  }
  std::memcpy(&segment_size, blob.last(sizeof(segment_size)).data(), sizeof(segment_size));
  blob = blob.first(blob.size() - sizeof(segment_size));
  if (segment_size > blob.size() || blob.size() - segment_size > std::numeric_limits<int>::max()) {
    return absl::DataLossError(
        fmt::format("the delta states a segment of {} of {} bytes", segment_size, blob.size()));
  }
  ParsedDelta delta{.segment_bytes = blob.first(segment_size)};
  const std::span<const std::byte> trailer = blob.subspan(segment_size);
  if (!delta.trailer.ParseFromArray(trailer.data(), static_cast<int>(trailer.size()))) {
    return absl::DataLossError("the trailer of the delta does not parse");
  }
  const auto& deleted_ids = delta.trailer.deleted_ids();
  if (std::ranges::adjacent_find(deleted_ids, std::greater_equal()) != deleted_ids.end()) {
    return absl::DataLossError("the deleted ids of the delta are not ascending");
  }
  for (const internal::ExpectedAnswer& answer : delta.trailer.answers().answers()) {
    if (answer.ids_size() != answer.scores_size()) {
      return absl::DataLossError("an expected answer of the delta lacks a score or an id");
    }
  }
  return delta;
}

std::vector<std::vector<uint32_t>> FindDeadRows(std::span<const ShardLayer> layers) {
  std::vector<std::vector<uint32_t>> dead_rows(layers.size());
  std::vector<uint64_t> later_ids;
  for (size_t layer = layers.size(); layer-- > 0;) {
    if (const index::Segment* segment = layers[layer].segment) {
      dead_rows[layer] = FindRows(*segment, later_ids);
      if (layer == 0) break;
      later_ids = UniteIds(later_ids, ListSortedIds(*segment));
    }
    later_ids = UniteIds(later_ids, layers[layer].deleted_ids);
  }
  return dead_rows;
}

std::vector<uint64_t> ListSortedIds(const index::Segment& segment) {
  std::vector<uint64_t> ids(segment.GetRowCount());
  std::ranges::transform(segment.GetRowsById(), ids.begin(),
                         [&](uint32_t row) { return segment.GetIds()[row]; });
  return ids;
}

std::vector<uint64_t> UniteIds(std::span<const uint64_t> left, std::span<const uint64_t> right) {
  std::vector<uint64_t> ids;
  ids.reserve(left.size() + right.size());
  std::ranges::set_union(left, right, std::back_inserter(ids));
  return ids;
}

std::vector<uint64_t> SubtractIds(std::span<const uint64_t> left, std::span<const uint64_t> right) {
  std::vector<uint64_t> ids;
  ids.reserve(left.size());
  std::ranges::set_difference(left, right, std::back_inserter(ids));
  return ids;
}

}  // namespace lockstep::manifest
