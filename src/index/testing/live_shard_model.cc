#include "index/testing/live_shard_model.h"

#include <algorithm>
#include <utility>

#include "index/columns/string_ids.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

using Operation = ItemChange::Operation;
using VectorAction = ItemChange::VectorAction;

bool IsDerived(std::string_view tag) { return tag.starts_with("topic="); }

void ApplyTags(const ItemChange& change, std::set<std::string>& tags) {
  const auto erase_field = [&](std::string_view field) {
    std::erase_if(tags, [&](const std::string& tag) {
      return field == "*" ? tag.find('=') == std::string::npos
                          : tag.starts_with(std::string(field) + "=");
    });
  };
  const bool sets_vector = change.vector_action == VectorAction::kSet;
  if (change.clear_tags) std::erase_if(tags, std::not_fn(IsDerived));
  if (change.vector_action != VectorAction::kKeep) std::erase_if(tags, IsDerived);
  for (const std::string_view field : change.clear_tag_fields) erase_field(field);
  for (const std::string_view tag : change.vector_tags) {
    if (sets_vector) erase_field(GetTagField(tag));
  }
  for (const std::string_view tag : change.remove_tags) tags.erase(std::string(tag));
  tags.insert(change.add_tags.begin(), change.add_tags.end());
  if (sets_vector) tags.insert(change.vector_tags.begin(), change.vector_tags.end());
}

}  // namespace

LiveShardOptions MakeModelOptions(bool has_string_ids) {
  return {.has_string_ids = has_string_ids,
          .attributes = {{"brand", ValueType::kString}, {"price", ValueType::kInt64}},
          .derived_tag_fields = {"topic"}};
}

void ApplyToModel(const ItemChange& change, ModelState& state) {
  if (change.operation != Operation::kUpdate) state.erase(change.id);
  if (change.operation == Operation::kDelete) return;
  if (change.operation == Operation::kPut || change.create_if_absent) {
    state.try_emplace(change.id, ModelItem{.missing_time_ms = change.time_ms});
  }
  if (!state.contains(change.id)) return;
  ModelItem& item = state[change.id];
  if (change.vector_action == VectorAction::kSet) {
    item.vector.assign(change.vector.begin(), change.vector.end());
  } else if (change.vector_action == VectorAction::kRemove) {
    item.vector.clear();
    item.missing_time_ms = change.time_ms;
  }
  for (const auto& [name, value] : change.attributes) item.attributes[std::string(name)] = value;
  ApplyTags(change, item.tags);
}

bool PassesFilter(const ModelItem& item, const TagFilter& filter) {
  const auto has_tag = [&](const std::string& tag) { return item.tags.contains(tag); };
  const auto has_any_tag = [&](const std::vector<std::string>& tags) {
    return tags.empty() || std::ranges::any_of(tags, has_tag);
  };
  const auto get_value = [&](const std::string& name) {
    return item.attributes.contains(name) ? item.attributes.at(name) : "";
  };
  const auto is_in_range = [&](const ValueRange& range) {
    return get_value(range.attribute) >= range.min && get_value(range.attribute) <= range.max;
  };
  const auto passes_set = [&](const ValueSet& set) {
    return std::ranges::binary_search(set.values, get_value(set.attribute)) != set.is_negated;
  };
  return std::ranges::all_of(filter.all_of, has_tag) && has_any_tag(filter.any_of) &&
         std::ranges::all_of(filter.any_of_groups, has_any_tag) &&
         std::ranges::none_of(filter.none_of, has_tag) &&
         std::ranges::all_of(filter.ranges, is_in_range) &&
         std::ranges::all_of(filter.value_sets, passes_set);
}

SearchResult SearchModel(Metric metric, const ModelState& state, SearchQuery query) {
  const TagFilter* const filter = std::exchange(query.filter, nullptr);
  std::vector<TestItem> items;
  for (const auto& [id, item] : state) {
    if (!item.vector.empty() && (filter == nullptr || PassesFilter(item, *filter))) {
      items.push_back({id, item.vector});
    }
  }
  return SearchByBruteForce(metric, items, query);
}

RandomItems::RandomItems(uint64_t seed, uint32_t dimension, size_t item_count, bool has_string_ids)
    : generator_(seed),
      has_string_ids_(has_string_ids),
      vector_pool_(MakeClusteredItems(4 * item_count, dimension, seed)),
      tags_{"new", "sale", "color=red", "color=blue", "size=1", "topic=a", "topic=b"},
      prices_{""},
      brands_{"", "a", "eight ch", "a brand with a long name"} {
  for (uint64_t number = 0; number < item_count; ++number) {
    const std::string string_id = has_string_ids ? fmt::format("item-{}", number) : "";
    ids_.push_back(has_string_ids ? HashStringId(string_id) : number);
    string_ids_[ids_.back()] = string_id;
  }
  for (int64_t price = -20; price < 80; ++price) prices_.push_back(EncodeInteger(price));
  for (int index = 0; index < 200; ++index) tags_.push_back(fmt::format("seller={}", index));
}

std::vector<float> RandomItems::DrawVector() {
  return vector_pool_[DrawIndex(vector_pool_.size())].vector;
}

std::vector<std::string_view> RandomItems::DrawTags(size_t max_count) {
  constexpr size_t kFrequentTagCount = 7;
  std::vector<std::string_view> tags(DrawIndex(max_count + 1));
  for (std::string_view& tag : tags) {
    tag = tags_[DrawIndex(DrawIndex(4) == 0 ? tags_.size() : kFrequentTagCount)];
  }
  return tags;
}

std::shared_ptr<const Segment> RandomItems::BuildBase(const Schema& schema, size_t row_count,
                                                      const Quantizer* quantizer,
                                                      ModelState& state) {
  Columns columns = {.attributes = {{"brand", ValueType::kString}, {"price", ValueType::kInt64}}};
  if (has_string_ids_) columns.string_ids.emplace();
  std::vector<TestItem> items;
  for (const uint64_t id : std::span(ids_).first(row_count)) {
    ModelItem& item = state[id] = {.vector = DrawVector()};
    for (const std::string_view tag : DrawTags(5)) item.tags.emplace(tag);
    columns.attributes[0].values.AppendValue(item.attributes["brand"] = DrawBrand());
    columns.attributes[1].values.AppendValue(item.attributes["price"] = DrawPrice());
    if (has_string_ids_) columns.string_ids->AppendValue(GetStringId(id));
    items.push_back({id, item.vector, {item.tags.begin(), item.tags.end()}});
  }
  const auto base =
      std::make_shared<TestSegment>(BuildTestSegment(schema, items, 0, quantizer, &columns));
  return {base, base->segment.get()};
}

ItemChange RandomItems::DrawChange() {
  const size_t kind = DrawIndex(20);
  ItemChange change = {.operation = kind < 1   ? Operation::kDelete
                                    : kind < 4 ? Operation::kPut
                                               : Operation::kUpdate,
                       .id = ids_[DrawIndex(ids_.size())],
                       .time_ms = static_cast<int64_t>(DrawIndex(100)),
                       .create_if_absent = DrawIndex(4) == 0};
  change.string_id = GetStringId(change.id);
  if (kind < 7) {
    change.vector_action = DrawIndex(5) == 0 ? VectorAction::kRemove : VectorAction::kSet;
    change.vector = vector_ = DrawVector();
    change.vector_tags = DrawTags(3);
  }
  if (DrawIndex(4) != 0) change.attributes.push_back({"price", DrawPrice()});
  if (DrawIndex(4) == 0) change.attributes.push_back({"brand", DrawBrand()});
  if (DrawIndex(20) == 0) change.attributes.push_back({"price", ""});
  if (DrawIndex(20) == 0) change.attributes.push_back({"unknown", "value"});
  if (kind >= 4 && DrawIndex(3) != 0) return change;
  change.clear_tags = DrawIndex(8) == 0;
  for (const std::string_view field : {"*", "color", "topic"}) {
    if (DrawIndex(8) == 0) change.clear_tag_fields.push_back(field);
  }
  change.remove_tags = DrawTags(2);
  change.add_tags = DrawTags(4);
  return change;
}

TagFilter RandomItems::DrawFilter() {
  const auto draw_names = [&](size_t max_count) {
    const auto tags = DrawTags(DrawIndex(3) == 0 ? max_count : 0);
    return std::vector<std::string>(tags.begin(), tags.end());
  };
  TagFilter filter = {draw_names(2), draw_names(12), draw_names(2), {draw_names(3)}};
  if (DrawIndex(2) == 0) {
    const int64_t min = static_cast<int64_t>(DrawIndex(110)) - 25;
    const int64_t max = min + static_cast<int64_t>(DrawIndex(DrawIndex(2) == 0 ? 4 : 100));
    filter.ranges.push_back({"price", EncodeInteger(min), EncodeInteger(max)});
  }
  if (DrawIndex(8) == 0) filter.ranges.push_back({"brand", "a", "b"});
  if (DrawIndex(4) == 0) {
    filter.value_sets.push_back(
        {"brand", {brands_[1 + DrawIndex(brands_.size() - 1)]}, /*is_negated=*/true});
  }
  if (DrawIndex(6) == 0) {
    ValueSet prices = {"price", std::vector<std::string>(1 + DrawIndex(40)), DrawIndex(3) == 0};
    for (std::string& value : prices.values) value = prices_[1 + DrawIndex(prices_.size() - 1)];
    std::ranges::sort(prices.values);
    filter.value_sets.push_back(std::move(prices));
  }
  return filter;
}

}  // namespace lockstep::index
