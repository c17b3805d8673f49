#include "index/ivf/format/long_rows.h"

#include <algorithm>
#include <utility>

namespace lockstep::index {
namespace {

// Relative to the upper quartile of the band's norms.
constexpr float kMinNormRatio = 1.1F;
// Limits the memory to half a byte per merged row, or to that of `kMinRowLimit` rows.
constexpr size_t kMergedRowsPerLongRow = 32;
constexpr size_t kMinRowLimit = 4096;

float GetNormRatio(const IvfModel& model, const LongRow& row) {
  return row.terms.norm / model.prior.high_norms[row.list_key % kBandCount];
}

}  // namespace

bool IsLongRow(const IvfModel& model, const LongRow& row) {
  return !model.prior.mean_query.empty() && row.list_key / kBandCount != model.GetOutlierCell() &&
         GetNormRatio(model, row) > kMinNormRatio;
}

std::vector<LongRow> SelectLongestRows(const IvfModel& model,
                                       std::span<const std::vector<LongRow>> batches,
                                       size_t total_row_count) {
  std::vector<LongRow> rows;
  for (const std::vector<LongRow>& batch : batches)
    rows.insert(rows.end(), batch.begin(), batch.end());
  const size_t max_count = std::max(total_row_count / kMergedRowsPerLongRow, kMinRowLimit);
  const auto end = rows.begin() + static_cast<ptrdiff_t>(std::min(rows.size(), max_count));
  const auto get_key = [&](const LongRow& row) {
    return std::pair(-GetNormRatio(model, row), row.row);
  };
  std::ranges::nth_element(rows, end, {}, get_key);
  std::ranges::sort(rows.begin(), end, {}, get_key);
  return {rows.begin(), end};
}

}  // namespace lockstep::index
