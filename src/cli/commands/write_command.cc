#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/flags/cluster_flags.h"
#include "cli/flags/input_flags.h"
#include "cli/flags/removed_flags.h"
#include "cli/write_input.h"
#include "client/write_client.h"

namespace lockstep::cli {
namespace {

struct WriteFlags {
  ClusterFlags cluster;
  WriteInput input;
  Duration timeout = std::chrono::minutes(2);
};

absl::Status RunWrite(const WriteFlags& flags) {
  const builder::InputFiles& files = flags.input.files;
  if (files.ids.empty() && (flags.input.deleted_id_file.empty() || !files.vectors.empty() ||
                            !files.tags.empty() || !files.attributes.empty())) {
    throw CLI::RequiredError("--ids or --string-ids, or --delete-ids alone,");
  }
  if (!files.ids.empty() && files.vectors.empty() && files.tags.empty() &&
      files.attributes.empty()) {
    throw CLI::RequiresError("--ids or --string-ids", "--vectors, --tags or --attribute");
  }
  client::WriteClientOptions options{.security = flags.cluster.security, .timeout = flags.timeout};
  LOCKSTEP_ASSIGN_OR_RETURN(options.router_addresses, GetRouterAddresses(flags.cluster));
  client::WriteClient client(std::move(options));
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::CatalogSchema schema, client.GetSchema());
  LOCKSTEP_ASSIGN_OR_RETURN(v1::WriteRequest request, ReadWriteInput(flags.input, schema));
  const int change_count = request.changes_size();
  request.set_all_or_nothing(true);
  request.set_wait_until_visible(true);
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::WriteResponse response, client.Write(std::move(request)));
  if (!response.errors().empty()) {
    spdlog::warn("{} rows were skipped, and `missing-vectors` lists them again; row {}: {}",
                 response.errors_size(), response.errors(0).index(), response.errors(0).message());
  }
  fmt::print("wrote {} changes at log position {}\n", change_count - response.errors_size(),
             response.log_position());
  return absl::OkStatus();
}

CommandRunner ConfigureWrite(CLI::App& command) {
  const auto flags = std::make_shared<WriteFlags>();
  WriteInput& input = flags->input;
  AddClusterFlags(command, flags->cluster);
  AddInputFlags(command, input.files);
  command.remove_option(command.get_option("--shard-assignment"));
  command.get_option("--ids")->description(
      "Unique integer ids: a .npy file, or a .txt file with one per line");
  CLI::Option* space = command.add_option("--space", input.space, "The space of --vectors");
  command.get_option("--vectors")->needs(space);
  command
      .add_option("--probes", input.probe_files,
                  "The output of the encoder of --vectors for the space's probe inputs")
      ->allow_extra_args(false)
      ->needs("--vectors");
  command
      .add_option("--tag-field", input.tag_fields,
                  "Replace only the tags NAME=VALUE of this name, or with * those without a name")
      ->allow_extra_args(false)
      ->needs("--tags");
  command
      .add_option("--row-tag-fields", input.row_tag_field_file,
                  "A text file whose lines list the values of --tag-field that each row replaces "
                  "(default: the fields of the row's tags)")
      ->needs("--tag-field");
  command.add_option("--delete-ids", input.deleted_id_file,
                     "The ids to delete: a .txt file with one per line, or an integer .npy file");
  command.add_flag("--clear-missing", input.clears_missing,
                   "A missing attribute value or tag removes the stored one");
  CLI::Option* add_vectors =
      command
          .add_flag("--add-vectors", input.adds_vectors,
                    "Give existing items vectors in one more space, and keep their others")
          ->needs("--vectors")
          ->excludes("--attribute", "--delete-ids", "--clear-missing");
  command
      .add_option("--if-unchanged-since", input.if_unchanged_since,
                  "Skip the items that got new vectors after this log position")
      ->needs(add_vectors);
  AddRemovedFlag(command, "--trust-space",
                 "pass --probes, or run `lockstep space create --unverified`");
  AddDurationFlag(command, "--timeout", flags->timeout, "How long to wait for an acknowledgement");
  return [flags] { return RunWrite(*flags); };
}

const Command kWriteCommand("write", "Add, change and delete items, as one atomic entry",
                            ConfigureWrite);

}  // namespace
}  // namespace lockstep::cli
