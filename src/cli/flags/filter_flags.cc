#include "cli/flags/filter_flags.h"

#include "absl/strings/numbers.h"
#include "builder/input/text_lines.h"
#include "common/text.h"
#include "net/json/search_json.h"

namespace lockstep::cli {
namespace {

constexpr int kMaxValueCount = 100'000;

std::vector<std::string> ParseList(const std::string& flag_name, const std::string& text,
                                   const std::string& element_name) {
  std::vector<std::string> elements;
  if (const absl::Status status = builder::SplitFields(text, elements); !status.ok()) {
    throw CLI::ValidationError(flag_name, std::string(status.message()));
  }
  std::erase(elements, "");
  // An unset shell variable must not remove a condition.
  if (elements.empty()) {
    throw CLI::ValidationError(flag_name, "expected at least one " + element_name);
  }
  return elements;
}

// The router reads the strings in the attribute's type.
v1::ValueCondition ParseValueCondition(const std::string& flag_name, const std::string& text,
                                       bool is_negated) {
  const size_t equals = text.find('=');
  if (equals == std::string::npos) {
    throw CLI::ValidationError(flag_name, "expected ATTRIBUTE=VALUE,..., got " + QuoteText(text));
  }
  v1::ValueCondition condition;
  condition.set_attribute(text.substr(0, equals));
  for (const std::string& value : ParseList(flag_name, text.substr(equals + 1), "value")) {
    (is_negated ? condition.add_none_of() : condition.add_any_of())->set_string_value(value);
  }
  return condition;
}

// Returns false unless `text` is empty or a number.
bool SetBound(const std::string& text, bool is_min, v1::AttributeRange& range) {
  const std::optional<long double> bound = ParseNumber(text);
  if (bound) SetRangeBound(*bound, is_min, range);
  return bound || text.empty();
}

v1::AttributeRange ParseRange(const std::string& text) {
  const size_t equals = text.find('=');
  const size_t colon = text.find(':', equals);
  v1::AttributeRange range;
  range.set_attribute(text.substr(0, equals));
  if (colon == std::string::npos ||
      !SetBound(text.substr(equals + 1, colon - equals - 1), true, range) ||
      !SetBound(text.substr(colon + 1), false, range)) {
    throw CLI::ValidationError("--range", "expected ATTRIBUTE=MIN:MAX, got " + QuoteText(text));
  }
  return range;
}

v1::GroupLimit ParseGroupLimit(const std::string& text) {
  const size_t equals = text.find('=');
  int32_t max_count = 0;
  if (equals == std::string::npos || !absl::SimpleAtoi(text.substr(equals + 1), &max_count)) {
    throw CLI::ValidationError("--group-limit", "expected ATTRIBUTE=COUNT, got " + QuoteText(text));
  }
  v1::GroupLimit limit;
  limit.set_attribute(text.substr(0, equals));
  limit.set_max_count(max_count);
  return limit;
}

}  // namespace

void AddRepeatableFlag(CLI::App& command, const std::string& name,
                       std::function<void(const std::string&)> add_value,
                       const std::string& description) {
  const auto add_values = [add_value =
                               std::move(add_value)](const std::vector<std::string>& values) {
    std::ranges::for_each(values, add_value);
  };
  // With extra arguments allowed, CLI11 would remove the brackets of a tag such as [sale].
  command.add_option_function<std::vector<std::string>>(name, add_values, description)
      ->expected(1, kMaxValueCount)
      ->allow_extra_args(false);
}

void AddFilterFlags(CLI::App& command, v1::SearchRequest& request) {
  const auto add_tag_flag = [&](const std::string& name, auto get_tags, const char* description) {
    const auto add_tags = [name, get_tags, &request](const std::string& text) {
      const std::vector<std::string> tags = ParseList(name, text, "tag");
      get_tags(request.mutable_filter())->Add(tags.begin(), tags.end());
    };
    AddRepeatableFlag(command, name, add_tags, description);
  };
  add_tag_flag(
      "--all-of", [](auto* filter) { return filter->mutable_all_of(); },
      "Require each of these tags");
  add_tag_flag(
      "--any-of", [](auto* filter) { return filter->mutable_any_of(); },
      "Require one of these tags");
  add_tag_flag(
      "--none-of", [](auto* filter) { return filter->mutable_none_of(); },
      "Omit items with one of these tags");
  add_tag_flag(
      "--any-of-group", [](auto* filter) { return filter->add_any_of_groups()->mutable_tags(); },
      "Require one of these tags; each use is a separate condition");
  const auto add_range = [&request](const std::string& text) {
    *request.mutable_filter()->add_ranges() = ParseRange(text);
  };
  AddRepeatableFlag(command, "--range", add_range,
                    "ATTRIBUTE=MIN:MAX; both are included, and either may be empty");
  const auto add_value_flag = [&](const std::string& name, bool is_negated,
                                  const char* description) {
    const auto add_condition = [name, is_negated, &request](const std::string& text) {
      *request.mutable_filter()->add_values() = ParseValueCondition(name, text, is_negated);
    };
    AddRepeatableFlag(command, name, add_condition, description);
  };
  add_value_flag("--any-value", false, "ATTRIBUTE=VALUE,...: require one of these values");
  add_value_flag("--no-value", true, "ATTRIBUTE=VALUE,...: omit items with one of these values");
  command.add_option_function<std::string>(
      "--group-limit",
      [&request](const std::string& text) {
        *request.mutable_group_limit() = ParseGroupLimit(text);
      },
      "ATTRIBUTE=COUNT: the most hits with the same value");
  command
      .add_option_function<std::vector<std::string>>(
          "--return-attributes",
          [&request](const std::vector<std::string>& names) {
            request.mutable_return_attributes()->Assign(names.begin(), names.end());
          },
          "Return these attributes of each hit")
      ->delimiter(',');
}

}  // namespace lockstep::cli
