// Which changes the load generator writes, and the catalogs that result.

#pragma once

#include <array>
#include <map>
#include <memory>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "lockstep/v1/write.pb.h"
#include "tools/bench/catalog.h"

namespace lockstep::bench {

// A weighted sum of source rows, and so the same content in every space.
struct VectorRecipe {
  std::array<uint64_t, 3> rows{};
  std::array<float, 3> weights{};
};

// A change that gives an item a vector or deletes it.
struct VectorEvent {
  uint64_t id = 0;
  // Unset for a deletion.
  std::optional<VectorRecipe> recipe;
  uint64_t log_position = 0;
};

// By space: the first catalog part in it.
using SpaceSources = std::map<std::string, CatalogPart>;
SpaceSources ListSpaceSources(const CatalogsByVersion& catalogs);

// One producer's changes: 85% prices of mostly hot items, and 5% each of new items, new vectors and
// deletions. New items come in bursts, each in a new topic. Producers change disjoint items, so the
// order of one item's changes is known. Not thread-safe.
class ChangeGenerator {
 public:
  // `sources` must outlive the generator, and have at least `producer_count` rows.
  ChangeGenerator(const SpaceSources& sources, std::string price_attribute, uint64_t seed,
                  uint32_t producer_index, uint32_t producer_count);

  // Appends one change to `request`, and to `events` unless it changes a price.
  absl::Status AddChange(v1::WriteRequest& request, std::vector<VectorEvent>& events);

 private:
  // Returns one of the producer's rows; low ones are likelier for an `exponent` above 1.
  uint64_t DrawOwnRow(double exponent);
  uint64_t DrawAnyRow() { return random_() % row_count_; }
  absl::Status AddVectors(const VectorRecipe& recipe,
                          google::protobuf::RepeatedPtrField<v1::ItemVector>& vectors) const;

  const SpaceSources& sources_;
  const std::string price_attribute_;
  const uint32_t producer_index_;
  const uint32_t producer_count_;
  uint64_t row_count_ = 0;
  uint64_t next_new_id_;
  std::mt19937_64 random_;
  absl::flat_hash_set<uint64_t> deleted_rows_;
  uint32_t remaining_burst_count_ = 0;
  std::array<uint64_t, 2> topic_rows_{};
};

// Makes each catalog describe every log position. The events of one item are in order.
void ApplyEvents(std::span<const VectorEvent> events, const SpaceSources& sources,
                 CatalogsByVersion& catalogs);

}  // namespace lockstep::bench
