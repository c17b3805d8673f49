#include <fmt/ranges.h>

#include <map>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "builder/input/text_lines.h"
#include "change_log/change_values.h"
#include "cli/command.h"
#include "cli/flags/id_arguments.h"
#include "cli/flags/read_flags.h"
#include "net/json/search_json.h"
#include "query/item_limits.h"

namespace lockstep::cli {
namespace {

struct GetFlags : ReadFlags {
  std::vector<std::string> ids;
  std::string id_file;
  std::string space;
  bool omit_vectors = false;
  bool json = false;
};

std::string FormatItem(const v1::Item& item) {
  const std::string state = v1::ItemState_Name(item.state());
  std::string text = fmt::format("{}: {}\n", item.id(),
                                 absl::AsciiStrToLower(absl::StripPrefix(state, "ITEM_STATE_")));
  const auto output = std::back_inserter(text);
  if (!item.tags().empty()) fmt::format_to(output, "  tags: {}\n", fmt::join(item.tags(), ", "));
  for (const auto& [name, value] : std::map<std::string, v1::AttributeValue>(
           item.attributes().begin(), item.attributes().end())) {
    fmt::format_to(output, "  {}={}\n", name, change_log::FormatValue(value));
  }
  if (!item.vector().empty())
    fmt::format_to(output, "  vector: {}\n", fmt::join(item.vector(), " "));
  return text;
}

// Prints the items of `request`, and makes it the request for further ids.
absl::Status PrintItems(bool json, client::SearchClient& client, v1::GetItemsRequest& request) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::GetItemsResponse response, client.GetItems(request));
  request.clear_ids();
  request.set_min_log_position(response.log_position());
  if (json) {
    fmt::print("{}\n", FormatSearchJson(response));
    return absl::OkStatus();
  }
  fmt::print("version {}, space {}, epoch {}, log position {}\n", response.version(),
             response.space(), response.epoch(), response.log_position());
  for (const v1::Item& item : response.items()) fmt::print("{}", FormatItem(item));
  return absl::OkStatus();
}

absl::Status RunGet(const GetFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto options, MakeSearchClientOptions(flags));
  client::SearchClient client(options);
  v1::GetItemsRequest request;
  flags.SetRequestFields(request);
  request.set_space(flags.space);
  request.set_omit_vectors(flags.omit_vectors);
  std::vector<std::string> ids = flags.ids;
  if (!flags.id_file.empty()) {
    const auto add_id = [&](std::string_view line) {
      if (!line.empty()) ids.emplace_back(line);
      return absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(
        builder::ReadTextIds(flags.id_file == "-" ? "/dev/stdin" : flags.id_file, add_id));
  }
  for (std::string& id : ids) {
    if (request.ids_size() == query::kMaxItemCount) {
      LOCKSTEP_RETURN_IF_ERROR(PrintItems(flags.json, client, request));
    }
    request.add_ids(std::move(id));
  }
  return PrintItems(flags.json, client, request);
}

CommandRunner ConfigureGet(CLI::App& command) {
  const auto flags = std::make_shared<GetFlags>();
  AddReadFlags(command, *flags);
  AddIdArguments(command, flags->ids);
  command.add_option("--file", flags->id_file,
                     "A text file with one id a line; - is standard input");
  command.add_option("--space", flags->space, "The space that must answer");
  command.add_flag("--omit-vectors", flags->omit_vectors, "Print no vectors");
  command.add_flag("--json", flags->json, "Print one GetItemsResponse per 1,000 ids and line");
  command.parse_complete_callback([flags] {
    if (flags->ids.empty() && flags->id_file.empty()) throw CLI::RequiredError("ID or --file");
  });
  return [flags] { return RunGet(*flags); };
}

const Command kGetCommand("get", "Print the state, tags, attributes and vector of items",
                          ConfigureGet);

}  // namespace
}  // namespace lockstep::cli
