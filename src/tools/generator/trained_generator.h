#pragma once

#include <memory>

#include "tools/generator/generator.h"

namespace lockstep::generator {

// Rows like those of a two-tower model trained on shop traffic: full rank, and without separate
// clusters. `options.dimension` must be valid.
std::unique_ptr<builder::RowSource> CreateTrainedGenerator(const GeneratorOptions& options,
                                                           RowKind kind, uint64_t row_count);

}  // namespace lockstep::generator
