#include "controller/monitoring/exact_query.h"

#include <algorithm>

#include "common/text.h"
#include "index/columns/string_ids.h"
#include "query/attribute_query.h"
#include "query/query_vectors.h"
#include "version/column_schema.h"

namespace lockstep::controller {
namespace {

absl::StatusOr<uint64_t> ConvertId(std::string_view text, v1::IdType id_type) {
  if (id_type == v1::ID_TYPE_STRING) return index::HashStringId(TrimText(text));
  return version::ParseIntegerId(TrimText(text), id_type);
}

absl::Status SetSource(const internal::VersionEntry& version, const v1::SearchRequest& request,
                       internal::SubQuery& query) {
  const v1::IdType id_type = version.columns().id_type();
  if (request.has_string_item_id()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t id, ConvertId(request.string_item_id(), id_type));
    query.set_lookup_id(id);
    if (id_type == v1::ID_TYPE_STRING) {
      query.set_lookup_string_id(std::string(TrimText(request.string_item_id())));
    }
  } else if (request.has_item_id()) {
    query.set_lookup_id(request.item_id());
  } else {
    const auto vector =
        std::ranges::find(request.vectors(), version.space(), &v1::QueryVector::space);
    if (vector == request.vectors().end()) {
      return absl::InvalidArgumentError(
          fmt::format("a request has no vector in space {:?}", version.space()));
    }
    *query.mutable_vector() = vector->values();
    query::AddFurtherVectors(request, version.space(), query);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<internal::SubQuery> MakeExactQuery(const internal::VersionEntry& version,
                                                  const v1::SearchRequest& request) {
  if (request.has_group_limit()) {
    return absl::InvalidArgumentError("an exact search does not support group_limit");
  }
  internal::SubQuery query;
  query.set_manifest_digest(version.manifest().digest());
  query.set_limit(request.k());
  LOCKSTEP_RETURN_IF_ERROR(SetSource(version, request, query));
  if (request.has_filter()) {
    *query.mutable_filter() = request.filter();
    LOCKSTEP_ASSIGN_OR_RETURN(*query.mutable_attribute_query(),
                              query::MakeAttributeQuery(request, version.columns()));
  }
  auto& ids = *query.mutable_exclude_ids() = request.exclude_ids();
  for (const uint64_t id : request.exclude_ids()) {
    // The number also names the item whose string id spells it.
    if (version.columns().id_type() == v1::ID_TYPE_STRING && index::IsHashedId(id)) {
      ids.Add(index::HashStringId(std::to_string(id)));
    }
  }
  if (query.has_lookup_id()) ids.Add(query.lookup_id());
  for (const std::string& text : request.exclude_string_ids()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*ids.Add(), ConvertId(text, version.columns().id_type()));
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return query;
}

}  // namespace lockstep::controller
