#include "cluster/alias.h"

#include <set>

#include "cluster/table.h"

namespace lockstep::cluster {

const internal::VersionEntry& GetCostBaseline(const internal::RoutingTable& table,
                                              const internal::VersionEntry& staged) {
  const Alias alias(table, GetAliasName(staged));
  return alias.HasActive() || table.active_versions().empty() ? alias.GetActive()
                                                              : table.active_versions(0);
}

std::vector<Alias> ListAliases(const internal::RoutingTable& table) {
  std::set<std::string_view> names;
  for (const internal::VersionEntry* version : ListVersions(table))
    names.insert(GetAliasName(*version));
  names.erase(kDefaultAlias);
  std::vector<Alias> aliases = {GetDefaultAlias(table)};
  for (const std::string_view name : names) aliases.emplace_back(table, name);
  return aliases;
}

}  // namespace lockstep::cluster
