#include "cli/flags/id_arguments.h"

#include "builder/input/text_lines.h"
#include "common/text.h"
#include "index/columns/string_ids.h"
#include "version/column_schema.h"

namespace lockstep::cli {

void AddIdArguments(CLI::App& command, std::vector<std::string>& ids) {
  // With extra arguments allowed, CLI11 parses the id "[a,b]" as a list. Without, it takes
  // arguments only up to the expected count, which TakeAll does not enforce.
  command.add_option("ID", ids, "Item ids")
      ->expected(cluster::kMaxBlockedIdCount)
      ->allow_extra_args(false)
      ->take_all()
      ->option_text("TEXT ...");
}

IdTypes GetIdTypes(const v1::ClusterStatus& status) {
  IdTypes types;
  for (const v1::AliasStatus& alias : status.aliases()) {
    for (const v1::VersionStatus* version : {&alias.active(), &alias.previous(), &alias.next()}) {
      if (version->version().empty()) continue;
      if (version->id_type() == version::GetIdTypeName(v1::ID_TYPE_STRING)) {
        types.has_strings = true;
      } else if (version->id_type() == version::GetIdTypeName(v1::ID_TYPE_SIGNED)) {
        types.has_signed = true;
      } else {
        types.has_unsigned = true;
      }
    }
  }
  return types.has_unsigned || types.has_signed || types.has_strings ? types : kAllIdTypes;
}

absl::Status AppendId(std::string_view text, IdTypes types, cluster::BlockedItems& items) {
  text = TrimText(text);
  if (const std::optional<uint64_t> number = index::ParsePlainId(text)) {
    items.ids.push_back(*number);
    return absl::OkStatus();
  }
  const bool is_signed = types.has_signed && (text.starts_with('-') || !types.has_unsigned);
  const v1::IdType id_type = is_signed ? v1::ID_TYPE_SIGNED : v1::ID_TYPE_UNSIGNED;
  const absl::StatusOr<uint64_t> id = version::ParseIntegerId(text, id_type);
  if (id.ok() && (types.has_unsigned || types.has_signed) &&
      (!types.requires_canonical_integers || version::FormatIntegerId(*id, id_type) == text)) {
    items.ids.push_back(*id);
  }
  if (!types.has_strings) return id.status();
  items.string_ids.emplace_back(text);
  return version::ValidateStringId(text);
}

absl::Status ReadIdFile(const std::string& path, IdTypes types, cluster::BlockedItems& items) {
  size_t id_count = 0;
  return builder::ReadTextIds(path == "-" ? "/dev/stdin" : path, [&](std::string_view line) {
    if (line.empty()) return absl::OkStatus();
    if (++id_count <= cluster::kMaxBlockedIdCount) return AppendId(line, types, items);
    return absl::InvalidArgumentError(
        fmt::format("the blocklist holds at most {} ids", cluster::kMaxBlockedIdCount));
  });
}

}  // namespace lockstep::cli
