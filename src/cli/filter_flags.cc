#include "cli/filter_flags.h"

#include "builder/input/tag_file.h"

namespace lockstep::cli {
namespace {

constexpr int kMaxValueCount = 100'000;

std::vector<std::string> ParseTagList(const std::string& flag_name, const std::string& text) {
  std::vector<std::string> tags;
  if (const absl::Status status = builder::SplitTags(text, tags); !status.ok()) {
    throw CLI::ValidationError(flag_name, std::string(status.message()));
  }
  std::erase(tags, "");
  // An unset shell variable must not remove a condition.
  if (tags.empty()) throw CLI::ValidationError(flag_name, "expected at least one tag");
  return tags;
}

}  // namespace

void AddTagFlag(CLI::App& command, const std::string& name, std::vector<std::string>& tags,
                const std::string& description) {
  const auto append_tags = [name, &tags](const std::vector<std::string>& values) {
    for (const std::string& value : values) {
      std::ranges::move(ParseTagList(name, value), std::back_inserter(tags));
    }
  };
  // With extra arguments allowed, CLI11 would remove the brackets of a tag such as [sale].
  command.add_option_function<std::vector<std::string>>(name, append_tags, description)
      ->expected(1, kMaxValueCount)
      ->allow_extra_args(false);
}

}  // namespace lockstep::cli
