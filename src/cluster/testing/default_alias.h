// Shorthands for the versions of the alias `default`.

#pragma once

#include "cluster/alias.h"

namespace lockstep {

inline bool HasActive(const internal::RoutingTable& table) {
  return cluster::GetDefaultAlias(table).HasActive();
}
inline bool HasPrevious(const internal::RoutingTable& table) {
  return cluster::GetDefaultAlias(table).HasPrevious();
}
inline bool HasStaged(const internal::RoutingTable& table) {
  return cluster::GetDefaultAlias(table).HasStaged();
}

inline const internal::VersionEntry& GetActive(const internal::RoutingTable& table) {
  return cluster::GetDefaultAlias(table).GetActive();
}
inline const internal::VersionEntry& GetPrevious(const internal::RoutingTable& table) {
  return cluster::GetDefaultAlias(table).GetPrevious();
}
inline const internal::VersionEntry& GetStaged(const internal::RoutingTable& table) {
  return cluster::GetDefaultAlias(table).GetStaged();
}

// These add the entry if it is missing.
template <typename Message>
Message& EditDefaultEntry(google::protobuf::RepeatedPtrField<Message>& messages) {
  Message* message = cluster::FindByAlias(messages, cluster::kDefaultAlias);
  return message != nullptr ? *message : *messages.Add();
}
inline internal::VersionEntry& EditActive(internal::RoutingTable& table) {
  return EditDefaultEntry(*table.mutable_active_versions());
}
inline internal::VersionEntry& EditPrevious(internal::RoutingTable& table) {
  return EditDefaultEntry(*table.mutable_previous_versions());
}
inline internal::VersionEntry& EditStaged(internal::RoutingTable& table) {
  return EditDefaultEntry(*table.mutable_staged_versions());
}

}  // namespace lockstep
