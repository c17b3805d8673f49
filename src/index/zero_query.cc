#include "index/zero_query.h"

#include <algorithm>
#include <vector>

#include "index/filter/bitmap.h"
#include "index/filter/passing_rows.h"
#include "index/rescorer.h"

namespace lockstep::index {

bool ScoresAllRowsZero(Metric metric, std::span<const float> vector) {
  return metric != Metric::kL2 &&
         std::ranges::all_of(vector, [](float value) { return value == 0; });
}

SearchResult ScoreLowestIds(const SearchQuery& query, InstructionSet instruction_set) {
  Rescorer rescorer;
  rescorer.StartQuery(query, query.segments.front()->GetSchema().metric, instruction_set);
  std::vector<uint64_t> bitmap;
  uint64_t row_count = 0;
  for (const Segment* segment : query.segments) {
    const bool has_bitmap = CanRejectRows(*segment, query.filter) || !segment->HasIndex();
    if (has_bitmap && FindPassingRows(*segment, query.filter, bitmap) == 0) continue;
    const auto score_row = [&](uint32_t row) {
      const RowReference reference = {segment, row};
      rescorer.RescoreRows({&reference, 1});
      ++row_count;
    };
    if (!segment->HasIndex()) {
      VisitBits(bitmap, score_row);
      continue;
    }
    // The rows ascend by unsigned id, so the negative ids come last.
    const std::span<const uint32_t> rows = segment->GetRowsById();
    const size_t first_index =
        std::ranges::lower_bound(rows, query.rank_order.GetIdKey(0), {},
                                 [&](uint32_t row) { return segment->GetIds()[row]; }) -
        rows.begin();
    for (size_t offset = 0; offset < rows.size(); ++offset) {
      const uint32_t row = rows[(first_index + offset) % rows.size()];
      if (has_bitmap && !HasBit(bitmap, row)) continue;
      if (!rescorer.CanChangeResult({.id = segment->GetIds()[row], .score = 0})) break;
      score_row(row);
    }
  }
  SearchResult result = rescorer.FinishQuery();
  result.scanned_row_count = row_count;
  return result;
}

}  // namespace lockstep::index
