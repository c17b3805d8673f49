#include "index/brute_force.h"

#include <vector>

#include "index/filter/passing_rows.h"
#include "index/rescorer.h"

namespace lockstep::index {

SearchResult ScoreAllRows(const SearchQuery& query, InstructionSet instruction_set) {
  constexpr size_t kRowsPerCall = 1024;
  Rescorer rescorer;
  rescorer.StartQuery(query, query.segments.front()->GetSchema().metric, instruction_set);
  std::vector<uint64_t> bitmap;
  std::vector<RowReference> rows;
  uint64_t row_count = 0;
  for (const Segment* segment : query.segments) {
    row_count += FindPassingRows(*segment, query.filter, bitmap);
    VisitBits(bitmap, [&](uint32_t row) {
      rows.push_back({segment, row});
      if (rows.size() < kRowsPerCall) return;
      rescorer.RescoreRows(rows);
      rows.clear();
    });
  }
  SearchResult result = rescorer.FinishQueryWithRows(rows);
  result.scanned_row_count = row_count;
  return result;
}

}  // namespace lockstep::index
