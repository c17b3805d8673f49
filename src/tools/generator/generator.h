// Seeded synthetic catalogs. Every row is a pure function of the options and its row number, and
// the id of an item is its row number.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "builder/input/row_source.h"
#include "common/status.h"

namespace lockstep::generator {

enum class Distribution : uint8_t { kEasy, kGaussian, kTrained };

absl::StatusOr<Distribution> ParseDistribution(std::string_view name);

struct GeneratorOptions {
  Distribution distribution = Distribution::kEasy;
  uint32_t dimension = 128;
  uint64_t seed = 1;
  // Another value gives the same items and queries in another space.
  uint64_t space_seed = 0;
  // Each nonzero `change_seed` replaces another `change_fraction` of the items with new vectors.
  uint64_t change_seed = 0;
  double change_fraction = 0.03;
  // The changes of this many consecutive seeds, from `change_seed` on, are applied in order.
  uint64_t change_count = 1;
};

// Returns the seed of the item's latest change, or nothing if it has its original vector.
std::optional<uint64_t> FindChangedRowSeed(const GeneratorOptions& options, uint64_t row);

// The two kinds of queries are independent draws from one distribution.
enum class RowKind : uint8_t { kItem, kQuery, kCalibrationQuery };

// Returns the tags of an item, which depend on `options.seed` only. The tags random-50, random-10,
// random-1 and random-0.1 select that percentage of the items, each a subset of the one before.
std::span<const std::string_view> ListRowTags(const GeneratorOptions& options, uint64_t row);

// Takes about 30 ms; a row then takes a few microseconds.
absl::StatusOr<std::unique_ptr<builder::RowSource>> CreateGenerator(const GeneratorOptions& options,
                                                                    RowKind kind,
                                                                    uint64_t row_count);

}  // namespace lockstep::generator
