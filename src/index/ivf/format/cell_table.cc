#include "index/ivf/format/cell_table.h"

#include <algorithm>
#include <functional>

namespace lockstep::index {

CellTable::CellTable(const IvfModel& model)
    : vector_line_count_((model.centroids.dimension + sizeof(Cell) - 1) / sizeof(Cell)),
      cell_line_count_(1 + 2 * vector_line_count_),
      lines_((model.GetCellCount() + size_t{1}) * cell_line_count_),
      codes_(model) {
  for (uint32_t index = 0; index <= model.GetOutlierCell(); ++index) {
    Cell* const cell = lines_.GetData() + index * cell_line_count_;
    cell->centroid_scale = model.centroids.scales[index];
    std::ranges::copy(model.centroids.GetCodes(index), reinterpret_cast<int8_t*>(cell + 1));
    if (index == model.GetOutlierCell()) break;
    cell->statistics = model.cells[index];
    cell->row_fraction = SumLanes(LoadFloats(model.list_fractions[index].data()));
    cell->sample_residual_scale = model.sample_residuals.scales[index];
    std::ranges::copy(model.sample_residuals.GetCodes(index),
                      reinterpret_cast<int8_t*>(cell + 1 + vector_line_count_));
    std::ranges::transform(band_fractions_, model.list_fractions[index], band_fractions_.begin(),
                           std::plus());
  }
}

}  // namespace lockstep::index
