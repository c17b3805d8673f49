// The commands that pipelines use beside `write`: log-position, space, attribute, missing-vectors.

#include "cli/admin_runner.h"
#include "cli/write_input.h"

namespace lockstep::cli {
namespace {

using client::AdminClient;

CommandRunner ConfigureLogPosition(CLI::App& command) {
  return MakeAdminRunner(command, [](AdminClient& admin) {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t position, admin.GetLogPosition());
    fmt::print("{}\n", position);
    return absl::OkStatus();
  });
}

void AddCreateAction(CLI::App& command) {
  command.add_option("ACTION", "create")->required()->check(CLI::IsMember({"create"}));
}

struct SpaceFlags {
  std::string name;
  uint32_t dimension = 0;
  std::string probe_file;
  bool is_unverified = false;
};

absl::Status CreateSpace(const SpaceFlags& flags, AdminClient& admin) {
  v1::CreateSpaceRequest request;
  request.set_name(flags.name);
  request.set_dimension(flags.dimension);
  request.set_unverified(flags.is_unverified);
  if (!flags.is_unverified) {
    LOCKSTEP_RETURN_IF_ERROR(
        ReadProbeFiles({flags.probe_file}, flags.dimension, *request.mutable_probe_values()));
  }
  return admin.CreateSpace(std::move(request)).status();
}

CommandRunner ConfigureSpace(CLI::App& command) {
  const auto flags = std::make_shared<SpaceFlags>();
  AddCreateAction(command);
  command.add_option("NAME", flags->name, "The space's name")->required();
  command.add_option("--dimension", flags->dimension, "Values per vector")
      ->required()
      ->default_str("")
      ->check(CLI::Range(1U, index::kMaxDimension));
  CLI::Option* probes = command.add_option("--probes", flags->probe_file,
                                           "The encoder's output for at least 8 fixed inputs");
  command.add_flag("--unverified", flags->is_unverified, "Accept written vectors without probes")
      ->excludes(probes);
  command.parse_complete_callback([flags] {
    if (flags->probe_file.empty() && !flags->is_unverified) {
      throw CLI::RequiredError("--probes or --unverified");
    }
  });
  return MakeAdminRunner(command,
                         [flags](AdminClient& admin) { return CreateSpace(*flags, admin); });
}

CommandRunner ConfigureAttribute(CLI::App& command) {
  const auto request = std::make_shared<v1::CreateAttributeRequest>();
  AddCreateAction(command);
  const auto set_attribute = [request](const std::string& text) {
    const size_t separator = text.rfind(':');
    if (separator == std::string::npos || !index::ParseValueType(text.substr(separator + 1))) {
      throw CLI::ValidationError(
          "ATTRIBUTE", "expected NAME:TYPE, with string, int64, float16, float32 or float64");
    }
    request->set_name(text.substr(0, separator));
    request->set_type(text.substr(separator + 1));
  };
  command.add_option_function<std::string>("ATTRIBUTE", set_attribute, "NAME:TYPE")->required();
  return MakeAdminRunner(
      command, [request](AdminClient& admin) { return admin.CreateAttribute(*request).status(); });
}

CommandRunner ConfigureMissingVectors(CLI::App& command) {
  const auto space = std::make_shared<std::string>();
  command.add_option("--space", *space, "The space of a staged, active or previous version")
      ->required();
  return MakeAdminRunner(command, [space](AdminClient& admin) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto response, admin.ListMissingVectors(*space));
    for (const std::string& id : response.ids()) fmt::print("{}\n", id);
    return absl::OkStatus();
  });
}

const Command kLogPositionCommand(
    "log-position", "Print the position of the last log entry, for `build --log-position`",
    ConfigureLogPosition);
const Command kSpaceCommand("space", "Record a vector space and its probes", ConfigureSpace);
const Command kAttributeCommand("attribute", "Let writes set an attribute that no version has yet",
                                ConfigureAttribute);
const Command kMissingVectorsCommand("missing-vectors",
                                     "Print the ids of the items without a vector in a space",
                                     ConfigureMissingVectors);

}  // namespace
}  // namespace lockstep::cli
