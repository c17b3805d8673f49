#include "router/core/calls/request_checks.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "index/columns/value.h"
#include "index/kernels/score.h"
#include "router/core/calls/call_cost.h"
#include "version/names.h"

namespace lockstep::router {
namespace {

template <typename... Arguments>
absl::Status MakeInvalid(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::span<const float> GetValues(const v1::QueryVector& vector) {
  return {vector.values().data(), static_cast<size_t>(vector.values_size())};
}

absl::Status ValidateQueryVector(const v1::SearchRequest& request, int position) {
  const v1::QueryVector& vector = request.vectors(position);
  if (vector.space().empty()) return MakeInvalid("vectors[{}].space is missing", position);
  if (vector.space().size() > kMaxSpaceNameBytes) {
    return MakeInvalid("vectors[{}].space has {} bytes; the limit is {}", position,
                       vector.space().size(), kMaxSpaceNameBytes);
  }
  if (vector.values().empty() || GetValues(vector).size() > index::kMaxDimension) {
    return MakeInvalid("vectors[{}] has dimension {}; it must be from 1 to {}", position,
                       vector.values_size(), index::kMaxDimension);
  }
  // These conditions are the same for every metric.
  if (const absl::Status status = index::ValidateVector(index::Metric::kDot, GetValues(vector));
      !status.ok()) {
    return MakeInvalid("vectors[{}]: {}", position, status);
  }
  return absl::OkStatus();
}

absl::Status ValidateVectors(const v1::SearchRequest& request) {
  const auto& vectors = request.vectors();
  int space_count = 0;
  for (int position = 0; position < vectors.size(); ++position) {
    LOCKSTEP_RETURN_IF_ERROR(ValidateQueryVector(request, position));
    const v1::QueryVector& vector = vectors[position];
    size_t earlier_count = 0;
    for (int earlier = 0; earlier < position; ++earlier) {
      if (vectors[earlier].space() != vector.space()) continue;
      ++earlier_count;
      if (vectors[earlier].values_size() == vector.values_size()) continue;
      return MakeInvalid("vectors[{}] has dimension {}, and vectors[{}] of the same space has {}",
                         position, vector.values_size(), earlier, vectors[earlier].values_size());
    }
    if (earlier_count == index::kMaxQueryVectorCount) {
      return MakeInvalid(R"(vectors has {} entries in space "{}"; the limit is {})",
                         std::ranges::count(vectors, vector.space(), &v1::QueryVector::space),
                         vector.space(), index::kMaxQueryVectorCount);
    }
    if (earlier_count == 0 && ++space_count > kMaxSpaceCount) {
      return MakeInvalid("vectors has too many spaces; the limit is {}", kMaxSpaceCount);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateTags(const google::protobuf::RepeatedPtrField<std::string>& tags) {
  for (const std::string& tag : tags) {
    if (tag.size() > kMaxTagBytes) {
      return MakeInvalid("filter has a tag of {} bytes; the limit is {}", tag.size(), kMaxTagBytes);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateValueConditions(const v1::TagFilter& filter) {
  if (filter.values_size() > kMaxValueConditionCount) {
    return MakeInvalid("filter.values has {} conditions; the limit is {}", filter.values_size(),
                       kMaxValueConditionCount);
  }
  if (const int value_count = CountValues(filter); value_count > kMaxFilterValueCount) {
    return MakeInvalid("filter.values has {} values; the limit is {}", value_count,
                       kMaxFilterValueCount);
  }
  for (int index = 0; index < filter.values_size(); ++index) {
    const v1::ValueCondition& condition = filter.values(index);
    if (condition.any_of().empty() && condition.none_of().empty()) {
      return MakeInvalid("filter.values[{}] has no value in any_of or none_of", index);
    }
    for (const auto* values : {&condition.any_of(), &condition.none_of()}) {
      for (const v1::AttributeValue& value : *values) {
        if (value.value_case() == v1::AttributeValue::VALUE_NOT_SET) {
          return MakeInvalid("filter.values[{}] has an AttributeValue without a value", index);
        }
        if (value.string_value().size() > index::kMaxValueBytes) {
          return MakeInvalid("filter.values[{}] has a string of {} bytes; the limit is {}", index,
                             value.string_value().size(), index::kMaxValueBytes);
        }
      }
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateFilter(const v1::TagFilter& filter) {
  if (const int tag_count = CountTags(filter); tag_count > kMaxFilterTagCount) {
    return MakeInvalid("filter has {} tags; the limit is {}", tag_count, kMaxFilterTagCount);
  }
  if (filter.ranges_size() > kMaxRangeCount) {
    return MakeInvalid("filter has {} ranges; the limit is {}", filter.ranges_size(),
                       kMaxRangeCount);
  }
  for (const auto* tags : {&filter.all_of(), &filter.any_of(), &filter.none_of()}) {
    LOCKSTEP_RETURN_IF_ERROR(ValidateTags(*tags));
  }
  for (const v1::TagGroup& group : filter.any_of_groups()) {
    if (group.tags().empty()) {
      return absl::InvalidArgumentError(
          "filter.any_of_groups has a group without tags; omit it, or give it a tag");
    }
    LOCKSTEP_RETURN_IF_ERROR(ValidateTags(group.tags()));
  }
  return ValidateValueConditions(filter);
}

absl::Status ValidateAttributeFields(const v1::SearchRequest& request) {
  if (request.has_group_limit() && request.group_limit().max_count() < 1) {
    return MakeInvalid("group_limit.max_count is {}; it must be at least 1",
                       request.group_limit().max_count());
  }
  if (request.return_attributes_size() > kMaxReturnedAttributeCount) {
    return MakeInvalid("return_attributes has {} entries; the limit is {}",
                       request.return_attributes_size(), kMaxReturnedAttributeCount);
  }
  return absl::OkStatus();
}

absl::Status ValidateStringSizes(const v1::SearchRequest& request) {
  absl::Status status;
  const auto check_size = [&](std::string_view field, const std::string& text) {
    if (text.size() <= kMaxRequestStringBytes || !status.ok()) return;
    status = MakeInvalid("{} has a string of {} bytes; the limit is {}", field, text.size(),
                         kMaxRequestStringBytes);
  };
  check_size("alias", request.alias());
  check_size("string_item_id", request.string_item_id());
  for (const std::string& text : request.exclude_string_ids())
    check_size("exclude_string_ids", text);
  check_size("group_limit", request.group_limit().attribute());
  for (const std::string& name : request.return_attributes()) check_size("return_attributes", name);
  for (const v1::AttributeRange& range : request.filter().ranges())
    check_size("filter.ranges", range.attribute());
  for (const v1::ValueCondition& condition : request.filter().values())
    check_size("filter.values", condition.attribute());
  return status;
}

const v1::QueryVector* FindVector(const v1::SearchRequest& request, const VersionRoutes& version) {
  for (const v1::QueryVector& vector : request.vectors()) {
    if (vector.space() == version.entry->space()) return &vector;
  }
  return nullptr;
}

bool IsAllowedByAlias(const v1::SearchRequest& request, const VersionRoutes& version) {
  return request.alias().empty() || request.alias() == cluster::GetAliasName(*version.entry);
}

absl::Status MakeNoActiveVersionError(const Routes& routes, std::string_view alias) {
  std::vector<std::string_view> aliases;
  for (const internal::VersionEntry& active : routes.table->active_versions())
    aliases.push_back(cluster::GetAliasName(active));
  if (aliases.empty()) return absl::FailedPreconditionError("no version is active");
  return absl::FailedPreconditionError(
      fmt::format(R"(alias {:?} has no active version; epoch {} serves alias "{}")", alias,
                  routes.table->epoch(), fmt::join(aliases, R"(" and ")")));
}

absl::Status MakeUnservedSpaceError(const Routes& routes, const v1::SearchRequest& request) {
  std::vector<std::string_view> served;
  for (const VersionRoutes& version : routes.versions) {
    if (!IsAllowedByAlias(request, version)) continue;
    const std::string_view space = version.entry->space();
    if (version.role != VersionRole::kStaged) {
      if (std::ranges::count(served, space) == 0) served.push_back(space);
    } else if (FindVector(request, version) != nullptr) {
      return absl::UnavailableError(
          fmt::format(R"(space "{}" belongs to version "{}", which is not active yet)", space,
                      version.entry->name()));
    }
  }
  if (served.empty() || request.vectors().empty())
    return MakeNoActiveVersionError(routes, cluster::GetAliasName(request));
  std::vector<std::string_view> requested;
  for (const v1::QueryVector& vector : request.vectors()) requested.emplace_back(vector.space());
  return absl::FailedPreconditionError(fmt::format(
      R"(no resident version{} is in space "{}"; epoch {} serves space "{}")",
      request.alias().empty() ? "" : fmt::format(" of alias {:?}", request.alias()),
      fmt::join(requested, R"(" or ")"), routes.table->epoch(), fmt::join(served, R"(" and ")")));
}

absl::StatusOr<VersionChoice> MakeChoice(const VersionRoutes& version,
                                         const v1::QueryVector& vector) {
  const internal::VersionEntry& entry = *version.entry;
  // See ItemRead::MakeSearchRequest.
  if (vector.values().empty()) return VersionChoice{&version};
  if (GetValues(vector).size() != entry.dimension()) {
    return MakeInvalid(R"(the vector in space "{}" has dimension {}; version "{}" has {})",
                       entry.space(), vector.values_size(), entry.name(), entry.dimension());
  }
  // The l2 scores of a tiny vector do not underflow.
  if (entry.metric() != index::GetMetricName(index::Metric::kL2)) {
    if (const absl::Status status =
            index::ValidateQueryVector(index::Metric::kDot, GetValues(vector));
        !status.ok()) {
      return MakeInvalid(R"(the vector in space "{}": {})", entry.space(), status);
    }
  }
  return VersionChoice{&version, GetValues(vector)};
}

absl::StatusOr<VersionChoice> ChooseNamedVersion(const Routes& routes,
                                                 const v1::SearchRequest& request) {
  std::vector<std::string_view> names;
  for (const VersionRoutes& version : routes.versions) {
    const internal::VersionEntry& entry = *version.entry;
    names.emplace_back(entry.name());
    if (entry.name() != request.version()) continue;
    if (!IsAllowedByAlias(request, version)) {
      return absl::FailedPreconditionError(
          fmt::format(R"(version "{}" belongs to alias "{}", not {:?})", entry.name(),
                      cluster::GetAliasName(entry), request.alias()));
    }
    if (request.vectors().empty()) return VersionChoice{&version};
    if (const v1::QueryVector* vector = FindVector(request, version)) {
      return MakeChoice(version, *vector);
    }
    return absl::FailedPreconditionError(
        fmt::format(R"(version "{}" is in space "{}", in which the request has no vector)",
                    entry.name(), entry.space()));
  }
  return absl::FailedPreconditionError(
      fmt::format(R"(version "{}" is not resident; epoch {} has "{}")", request.version(),
                  routes.table->epoch(), fmt::join(names, R"(", ")")));
}

// For a request that names no alias, and that `default` cannot answer.
absl::StatusOr<VersionChoice> ChooseAliasBySpace(const Routes& routes,
                                                 const v1::SearchRequest& request) {
  const VersionRoutes* chosen = nullptr;
  for (const VersionRoutes& version : routes.versions) {
    if (version.role == VersionRole::kStaged || FindVector(request, version) == nullptr) continue;
    if (chosen == nullptr) chosen = &version;
    const std::string_view alias = cluster::GetAliasName(*version.entry);
    if (alias == cluster::GetAliasName(*chosen->entry)) continue;
    return MakeInvalid(R"(the request has vectors of the aliases "{}" and "{}"; set alias)",
                       cluster::GetAliasName(*chosen->entry), alias);
  }
  if (chosen == nullptr) return MakeUnservedSpaceError(routes, request);
  return MakeChoice(*chosen, *FindVector(request, *chosen));
}

}  // namespace

absl::Status ValidateRequest(const v1::SearchRequest& request) {
  if (request.k() < 1 || static_cast<uint32_t>(request.k()) > index::kMaxK) {
    return MakeInvalid("k is {}; it must be from 1 to {}", request.k(), index::kMaxK);
  }
  if (int{request.has_item_id()} + int{request.has_string_item_id()} +
          int{!request.vectors().empty()} !=
      1) {
    return MakeInvalid(
        "the request must have exactly one of vectors and item_id (or string_item_id)");
  }
  if (request.version().size() > version::kMaxNameBytes) {
    return MakeInvalid("version has {} bytes; the limit is {}", request.version().size(),
                       version::kMaxNameBytes);
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateVectors(request));
  if (const int count = request.exclude_ids_size() + request.exclude_string_ids_size();
      count > kMaxExcludedIdCount) {
    return MakeInvalid("exclude_ids has {} entries; the limit is {}", count, kMaxExcludedIdCount);
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateAttributeFields(request));
  LOCKSTEP_RETURN_IF_ERROR(ValidateFilter(request.filter()));
  return ValidateStringSizes(request);
}

absl::Status ValidateBatchSize(const v1::BatchSearchRequest& batch) {
  if (batch.requests_size() > kMaxBatchRequestCount) {
    return MakeInvalid("requests has {} entries; the limit is {}", batch.requests_size(),
                       kMaxBatchRequestCount);
  }
  int64_t hit_count = 0;
  for (const v1::SearchRequest& request : batch.requests()) hit_count += request.k();
  if (hit_count > kMaxBatchHitCount) {
    return MakeInvalid("the sum of k over requests is {}; the limit is {}", hit_count,
                       kMaxBatchHitCount);
  }
  return absl::OkStatus();
}

absl::StatusOr<VersionChoice> ChooseVersion(const Routes& routes,
                                            const v1::SearchRequest& request) {
  if (request.min_epoch() > routes.table->epoch()) {
    return absl::UnavailableError(fmt::format("the router is at epoch {}, behind min_epoch {}",
                                              routes.table->epoch(), request.min_epoch()));
  }
  if (!request.version().empty()) return ChooseNamedVersion(routes, request);
  for (const VersionRoutes& version : routes.versions) {
    if (version.role == VersionRole::kStaged ||
        cluster::GetAliasName(*version.entry) != cluster::GetAliasName(request)) {
      continue;
    }
    if (request.vectors().empty()) return VersionChoice{&version};
    if (const v1::QueryVector* vector = FindVector(request, version))
      return MakeChoice(version, *vector);
  }
  return request.alias().empty() ? ChooseAliasBySpace(routes, request)
                                 : MakeUnservedSpaceError(routes, request);
}

}  // namespace lockstep::router
