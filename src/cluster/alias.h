// An alias is a line of versions in a routing table. No I/O.

#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

inline constexpr std::string_view kDefaultAlias = "default";

// For any message with the field `alias`.
std::string_view GetAliasName(const auto& message) {
  return message.alias().empty() ? kDefaultAlias : std::string_view(message.alias());
}
inline std::string_view GetAliasName(const internal::CachedVersion& cached) {
  return GetAliasName(cached.version());
}

// Returns null if none of `messages` belongs to `alias`.
auto* FindByAlias(auto& messages, std::string_view alias) {
  const auto found = std::ranges::find_if(
      messages, [&](const auto& message) { return GetAliasName(message) == alias; });
  return found == messages.end() ? nullptr : &*found;
}

template <typename Message>
void EraseByAlias(google::protobuf::RepeatedPtrField<Message>& messages, std::string_view alias) {
  const auto has_alias = [&](const Message& message) { return GetAliasName(message) == alias; };
  messages.erase(std::remove_if(messages.begin(), messages.end(), has_alias), messages.end());
}

// Makes `message` the only one of its alias. That of `default` comes first.
template <typename Message>
void SetByAlias(google::protobuf::RepeatedPtrField<Message>& messages, Message message) {
  EraseByAlias(messages, GetAliasName(message));
  *messages.Add() = std::move(message);
  std::stable_partition(messages.pointer_begin(), messages.pointer_end(),
                        [](const Message* entry) { return GetAliasName(*entry) == kDefaultAlias; });
}

// A view that follows the changes of its table. The getters return an empty message for a version
// that the alias lacks.
class Alias {
 public:
  // `table` must outlive the view, and need not have the alias.
  Alias(const internal::RoutingTable& table, std::string_view name) : table_(&table), name_(name) {}

  const internal::RoutingTable& GetTable() const { return *table_; }
  const std::string& GetName() const { return name_; }

  bool HasActive() const { return FindByAlias(table_->active_versions(), name_) != nullptr; }
  bool HasPrevious() const { return FindByAlias(table_->previous_versions(), name_) != nullptr; }
  bool HasStaged() const { return FindByAlias(table_->staged_versions(), name_) != nullptr; }
  bool HasVersions() const { return HasActive() || HasStaged(); }

  const internal::VersionEntry& GetActive() const { return GetEntry(table_->active_versions()); }
  const internal::VersionEntry& GetPrevious() const {
    return GetEntry(table_->previous_versions());
  }
  const internal::VersionEntry& GetStaged() const { return GetEntry(table_->staged_versions()); }
  const internal::CachedVersion& GetRollbackTarget() const {
    return GetEntry(table_->controller().rollback_targets());
  }
  const internal::Retention& GetRetention() const {
    return GetEntry(table_->controller().retentions());
  }

 private:
  template <typename Message>
  const Message& GetEntry(const google::protobuf::RepeatedPtrField<Message>& messages) const {
    const Message* message = FindByAlias(messages, name_);
    return message != nullptr ? *message : Message::default_instance();
  }

  const internal::RoutingTable* table_;
  std::string name_;
};

inline Alias GetDefaultAlias(const internal::RoutingTable& table) { return {table, kDefaultAlias}; }

// Returns the version whose query cost a staged one is compared with: the active version of its
// alias or, for the first version of an alias, the first active one. Empty if none is active.
const internal::VersionEntry& GetCostBaseline(const internal::RoutingTable& table,
                                              const internal::VersionEntry& staged);

// Returns `default`, which always exists, and then the aliases that have a version, by name.
std::vector<Alias> ListAliases(const internal::RoutingTable& table);

}  // namespace lockstep::cluster
