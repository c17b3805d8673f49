#include "builder/source_versions.h"

#include <algorithm>
#include <tuple>

#include "change_log/schema/cluster_schema.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

// Returns whether a rollback has replaced `version`, whose content may then be wrong.
bool IsWithdrawn(const internal::RoutingTable& table, const internal::VersionEntry& version) {
  const auto get_alias = [](const auto& entry) -> std::string_view {
    return entry.alias().empty() ? "default" : std::string_view(entry.alias());
  };
  const auto& history = table.controller().history();
  const auto successor = std::ranges::find_if(history, [&](const v1::Activation& activation) {
    return activation.epoch() > version.activation_epoch() &&
           get_alias(activation) == get_alias(version);
  });
  return successor != history.end() && successor->rollback();
}

// Returns the number of the attributes and tag fields of `manifest` that `version` has too.
int CountCommonColumns(const internal::Manifest& manifest, const internal::VersionEntry& version) {
  int count = 0;
  for (const internal::AttributeSchema& attribute : manifest.columns().attributes())
    count += change_log::FindAttribute(version, attribute.name()) != nullptr ? 1 : 0;
  for (const std::string& field : manifest.tag_fields())
    count += std::ranges::binary_search(version.tag_fields(), field) ? 1 : 0;
  return count;
}

}  // namespace

std::vector<const internal::VersionEntry*> RankSourceVersions(const internal::LogState& log,
                                                              const internal::RoutingTable& table,
                                                              const internal::Manifest& manifest) {
  const uint64_t position = version::GetExportPosition(manifest);
  uint64_t item_count = 0;
  for (const auto& segment : manifest.segments()) item_count += segment.row_count();
  const auto get_rank = [&](const internal::VersionEntry& version, bool is_resident) {
    // Another alias may serve a part of the catalog.
    const bool has_most_items = 4 * version.item_count() >= 3 * item_count;
    return std::tuple(!IsWithdrawn(table, version), is_resident,
                      version.space() == manifest.space(), has_most_items,
                      CountCommonColumns(manifest, version),
                      version.export_log_position() <= position,
                      version.alias().empty() || version.alias() == "default",
                      version.export_log_position(), version.activation_epoch());
  };
  using Rank = decltype(get_rank({}, true));
  std::vector<std::pair<Rank, const internal::VersionEntry*>> ranks;
  const auto add_version = [&](const internal::VersionEntry& version, bool is_resident) {
    if (version.has_manifest() &&
        version.export_log_position() >= log.history().truncated_position()) {
      ranks.emplace_back(get_rank(version, is_resident), &version);
    }
  };
  for (const auto& version : table.active_versions()) add_version(version, true);
  for (const auto& version : table.previous_versions()) add_version(version, true);
  for (const auto& target : table.controller().rollback_targets())
    add_version(target.version(), false);
  std::ranges::stable_sort(ranks, std::greater(), [](const auto& rank) { return rank.first; });
  std::vector<const internal::VersionEntry*> versions;
  versions.reserve(ranks.size());
  for (const auto& [rank, version] : ranks) versions.push_back(version);
  return versions;
}

}  // namespace lockstep::builder
