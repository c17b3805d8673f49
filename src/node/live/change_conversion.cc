#include "node/live/change_conversion.h"

#include <algorithm>

#include "change_log/change_values.h"
#include "change_log/ordinary_tag_fields.h"

namespace lockstep::node {
namespace {

using index::ItemChange;

std::vector<std::string_view> ListViews(
    const google::protobuf::RepeatedPtrField<std::string>& strings) {
  return {strings.begin(), strings.end()};
}

void SetVector(const v1::ItemVector& vector, ItemChange& result) {
  result.vector_action = ItemChange::VectorAction::kSet;
  result.vector = {vector.values().data(), static_cast<size_t>(vector.values_size())};
  result.vector_tags = ListViews(vector.tags());
}

// Returns null if the version lacks it.
const index::LiveShardOptions::Attribute* FindAttribute(
    std::span<const index::LiveShardOptions::Attribute> attributes, const std::string& name) {
  const auto attribute =
      std::ranges::lower_bound(attributes, name, {}, &index::LiveShardOptions::Attribute::name);
  return attribute == attributes.end() || attribute->name != name ? nullptr : &*attribute;
}

// `operation` is a PutItem or an UpdateItem.
void ConvertContent(const auto& operation, const std::string& space,
                    std::span<const index::LiveShardOptions::Attribute> attributes,
                    std::forward_list<std::string>& values, ItemChange& result) {
  const auto& vectors = operation.vectors();
  if (const auto vector = std::ranges::find(vectors, space, &v1::ItemVector::space);
      vector != vectors.end()) {
    SetVector(*vector, result);
  } else if (!vectors.empty()) {
    result.vector_action = ItemChange::VectorAction::kRemove;
  }
  for (const auto& [name, value] : operation.attributes()) {
    const auto* attribute = FindAttribute(attributes, name);
    if (attribute == nullptr) continue;
    values.push_front(change_log::EncodeWrittenValue(value, attribute->type));
    result.attributes.push_back({name, values.front()});
  }
}

}  // namespace

bool HasUnfitValue(const v1::Change& change,
                   std::span<const index::LiveShardOptions::Attribute> attributes) {
  for (const auto& [name, value] :
       change.has_put() ? change.put().attributes() : change.update().attributes()) {
    const auto* attribute = FindAttribute(attributes, name);
    if (attribute != nullptr && !change_log::CanHoldValue(value, attribute->type)) return true;
  }
  return false;
}

std::optional<ItemChange> ConvertChange(
    const v1::Change& change, const std::string& space,
    std::span<const index::LiveShardOptions::Attribute> attributes,
    std::forward_list<std::string>& values) {
  ItemChange result;
  for (const v1::DerivedTagFields& derived : change.derived_tag_fields()) {
    if (derived.space() == space) result.derived_tag_fields = ListViews(derived.fields());
  }
  if (change.has_put()) {
    result.operation = ItemChange::Operation::kPut;
    result.add_tags = ListViews(change.put().tags());
    ConvertContent(change.put(), space, attributes, values, result);
  } else if (change.has_update()) {
    const v1::UpdateItem& update = change.update();
    result.create_if_absent = update.create_if_absent();
    for (const std::string& name : update.clear_attributes()) result.attributes.push_back({name});
    result.clear_tags = update.clear_tags();
    result.ordinary_tag_fields = ListViews(change_log::GetOrdinaryTagFields(change));
    result.clear_tag_fields = ListViews(update.clear_tag_fields());
    result.keep_tag_fields = ListViews(update.keep_tag_fields());
    result.keep_declared_tag_fields = update.keep_declared_tag_fields();
    result.remove_tags = ListViews(update.remove_tags());
    result.add_tags = ListViews(update.add_tags());
    ConvertContent(update, space, attributes, values, result);
  } else if (change.has_delete_()) {
    result.operation = ItemChange::Operation::kDelete;
  } else if (change.add_vector().vector().space() == space) {
    SetVector(change.add_vector().vector(), result);
  } else {
    return std::nullopt;
  }
  return result;
}

}  // namespace lockstep::node
