// A plain reference for LiveShard, and random changes and filters to compare the two with.

#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "index/live/live_shard.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {

struct ModelItem {
  // Empty if it is missing.
  std::vector<float> vector;
  std::set<std::string> tags;
  std::map<std::string, std::string> attributes;
  int64_t missing_time_ms = 0;
};

// By 64-bit id.
using ModelState = std::map<uint64_t, ModelItem>;

// The attributes are the string "brand" and the integer "price", and the derived field is "topic".
LiveShardOptions MakeModelOptions(bool has_string_ids);

void ApplyToModel(const ItemChange& change, ModelState& state);
bool PassesFilter(const ModelItem& item, const TagFilter& filter);
// Ignores the query's segments and string ids.
SearchResult SearchModel(Metric metric, const ModelState& state, SearchQuery query);

// Draws the items with the numbers below `item_count`, and changes of them. Not thread-safe.
class RandomItems {
 public:
  RandomItems(uint64_t seed, uint32_t dimension, size_t item_count, bool has_string_ids);

  // Builds a segment of the first `row_count` items, and adds them to `state`.
  std::shared_ptr<const Segment> BuildBase(const Schema& schema, size_t row_count,
                                           const Quantizer* quantizer, ModelState& state);
  // What the result refers to is valid until the next call.
  ItemChange DrawChange();
  TagFilter DrawFilter();
  std::vector<float> DrawVector();
  size_t DrawIndex(size_t count) { return generator_() % count; }

  // Empty for integer ids.
  const std::string& GetStringId(uint64_t id) const { return string_ids_.at(id); }
  const std::vector<uint64_t>& GetIds() const { return ids_; }

 private:
  std::vector<std::string_view> DrawTags(size_t max_count);
  std::string_view DrawPrice() { return prices_[DrawIndex(prices_.size())]; }
  std::string_view DrawBrand() { return brands_[DrawIndex(brands_.size())]; }

  std::mt19937_64 generator_;
  bool has_string_ids_;
  std::vector<TestItem> vector_pool_;
  std::vector<uint64_t> ids_;
  std::map<uint64_t, std::string> string_ids_;
  std::vector<std::string> tags_;
  // The first of each is the missing value.
  std::vector<std::string> prices_;
  std::vector<std::string> brands_;
  std::vector<float> vector_;
};

}  // namespace lockstep::index
