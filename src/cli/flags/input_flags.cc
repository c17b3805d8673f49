#include "cli/flags/input_flags.h"

#include "absl/strings/ascii.h"

namespace lockstep::cli {

void AddInputFlags(CLI::App& command, builder::InputFiles& files) {
  // An unset shell variable must not select the default, such as row numbers for ids.
  const CLI::Validator not_empty(
      [](const std::string& path) { return path.empty() ? "the path is empty" : ""; }, "");
  command.add_option("--vectors", files.vectors, "Item vectors: a .npy, .fvecs or big-ann file")
      ->check(not_empty);
  command
      .add_option("--ids", files.ids,
                  "Unique integer ids: a .npy file, or a .txt file with one per line (default: row "
                  "numbers)")
      ->check(not_empty);
  const auto set_string_ids = [&files](const std::string& path) {
    files.ids = path;
    files.has_string_ids = true;
  };
  command
      .add_option_function<std::string>("--string-ids", set_string_ids,
                                        "Text file with one unique id per line")
      ->check(not_empty)
      ->excludes("--ids");
  command
      .add_option("--shard-assignment", files.shard_assignment,
                  "Integer .npy file with each row's shard (default: a hash of the id)")
      ->check(not_empty);
  command
      .add_option("--tags", files.tags, "Text file with one line of comma-separated tags per row")
      ->check(not_empty);
  const auto set_tag_separator = [&files](const std::string& text) {
    const bool is_tab = text == "tab" || text == "\t" || text == "\\t";
    if (!is_tab && (text.size() != 1 || text == "\"" || text == "=" ||
                    !(absl::ascii_ispunct(text[0]) || text == " "))) {
      throw CLI::ValidationError(
          "--tag-separator", "expected tab, a space, or one punctuation character but \" and =");
    }
    files.tag_separator = is_tab ? '\t' : text[0];
  };
  command
      .add_option_function<std::string>(
          "--tag-separator", set_tag_separator,
          "The character between the tags of a line of --tags, or tab (default: a comma)")
      ->type_name("CHAR");
  const auto set_attributes = [&files](const std::vector<std::string>& arguments) {
    files.attributes.clear();
    for (const std::string& argument : arguments) {
      const absl::StatusOr<builder::AttributeFile> file = builder::ParseAttributeArgument(argument);
      if (!file.ok())
        throw CLI::ValidationError("--attribute", std::string(file.status().message()));
      files.attributes.push_back(*file);
    }
  };
  command.add_option_function<std::vector<std::string>>(
      "--attribute", set_attributes,
      "NAME=FILE or NAME:TYPE=FILE: a numeric .npy file, or text with one value per line");
}

}  // namespace lockstep::cli
