#include "query/attribute_query.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "absl/strings/numbers.h"
#include "change_log/change_values.h"
#include "common/text.h"
#include "index/columns/value.h"
#include "version/column_schema.h"

namespace lockstep::query {
namespace {

using index::ValueType;

// Holds every double and every int64 exactly.
using Bound = long double;

void EncodeBounds(Bound min, Bound max, ValueType type, internal::AttributeQuery::Range& range) {
  if (type != ValueType::kInt64) {
    range.set_min(index::EncodeFloat(static_cast<double>(min), type));
    range.set_max(index::EncodeFloat(static_cast<double>(max), type));
    return;
  }
  min = std::max<Bound>(std::ceil(min), std::numeric_limits<int64_t>::min());
  max = std::min<Bound>(std::floor(max), std::numeric_limits<int64_t>::max());
  // The bounds of an empty range may be outside int64.
  range.set_min(index::EncodeInteger(min <= max ? static_cast<int64_t>(min) : 1));
  range.set_max(index::EncodeInteger(min <= max ? static_cast<int64_t>(max) : 0));
}

absl::Status AddRange(const v1::AttributeRange& range, const internal::ColumnSchema& schema,
                      internal::AttributeQuery& query) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ValueType type,
                            version::GetAttributeType(schema, range.attribute()));
  if (type == ValueType::kString) {
    return absl::InvalidArgumentError(
        fmt::format("attribute {} holds strings, not numbers", QuoteText(range.attribute())));
  }
  Bound min = -std::numeric_limits<Bound>::infinity();
  Bound max = std::numeric_limits<Bound>::infinity();
  if (range.has_min()) min = range.min();
  if (range.has_max()) max = range.max();
  if (range.has_integer_min()) min = range.integer_min();
  if (range.has_integer_max()) max = range.integer_max();
  if (std::isnan(min) || std::isnan(max)) return absl::InvalidArgumentError("a bound is NaN");
  internal::AttributeQuery::Range& encoded = *query.add_ranges();
  encoded.set_attribute(range.attribute());
  EncodeBounds(min, max, type, encoded);
  return absl::OkStatus();
}

absl::Status AddValueSets(const v1::ValueCondition& condition, const internal::ColumnSchema& schema,
                          internal::AttributeQuery& query) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ValueType type,
                            version::GetAttributeType(schema, condition.attribute()));
  for (const bool is_negated : {false, true}) {
    const auto& values = is_negated ? condition.none_of() : condition.any_of();
    if (values.empty()) continue;
    internal::AttributeQuery::ValueSet& value_set = *query.add_value_sets();
    value_set.set_attribute(condition.attribute());
    value_set.set_is_negated(is_negated);
    for (const v1::AttributeValue& value : values) {
      std::optional<std::string> bytes = EncodeFilterValue(value, type);
      if (!bytes) {
        return absl::InvalidArgumentError(change_log::DescribeUnfitValue(
            condition.attribute(), index::GetValueTypeName(type), value));
      }
      value_set.add_values(*std::move(bytes));
    }
    // That spares each node the sort.
    std::sort(value_set.mutable_values()->pointer_begin(),
              value_set.mutable_values()->pointer_end(),
              [](const std::string* left, const std::string* right) { return *left < *right; });
  }
  return absl::OkStatus();
}

}  // namespace

std::optional<std::string> EncodeFilterValue(v1::AttributeValue value, ValueType type) {
  if (type != ValueType::kString && value.has_string_value()) {
    const std::string text = value.string_value();
    if (int64_t integer = 0; absl::SimpleAtoi(text, &integer)) {
      value.set_integer_value(integer);
    } else if (const std::optional<long double> number = ParseNumber(text)) {
      value.set_float_value(static_cast<double>(*number));
    }
  }
  std::optional<std::string> bytes = change_log::ConvertValue(value, type);
  if (bytes && bytes->empty()) bytes.reset();
  return bytes;
}

absl::StatusOr<internal::AttributeQuery> MakeAttributeQuery(const v1::SearchRequest& request,
                                                            const internal::ColumnSchema& schema) {
  internal::AttributeQuery query;
  for (const v1::AttributeRange& range : request.filter().ranges()) {
    LOCKSTEP_RETURN_IF_ERROR(AddContext(AddRange(range, schema, query), "filter.ranges"));
  }
  for (const v1::ValueCondition& condition : request.filter().values()) {
    LOCKSTEP_RETURN_IF_ERROR(AddContext(AddValueSets(condition, schema, query), "filter.values"));
  }
  const auto add_attribute = [&](const std::string& name, std::string_view field) {
    query.add_returned_attributes(name);
    return AddContext(version::GetAttributeType(schema, name).status(), field);
  };
  if (request.has_group_limit()) {
    LOCKSTEP_RETURN_IF_ERROR(add_attribute(request.group_limit().attribute(), "group_limit"));
  }
  for (const std::string& name : request.return_attributes()) {
    LOCKSTEP_RETURN_IF_ERROR(add_attribute(name, "return_attributes"));
  }
  return query;
}

}  // namespace lockstep::query
