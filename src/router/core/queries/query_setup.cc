#include "router/core/queries/query_setup.h"

#include "common/text.h"
#include "index/columns/string_ids.h"
#include "net/json/catalog_fields.h"
#include "query/attribute_query.h"
#include "router/core/calls/request_checks.h"
#include "version/column_schema.h"

namespace lockstep::router {
namespace {

// With leading zeros and invisible characters. It bounds the time to parse 100,000 ids.
constexpr size_t kMaxIntegerIdBytes = 48;

absl::Status ResolveItem(Query& query, v1::IdType id_type) {
  const std::string_view text = TrimText(query.task.request->string_item_id());
  if (id_type != v1::ID_TYPE_STRING) {
    LOCKSTEP_ASSIGN_OR_RETURN(query.item_id, version::ParseIntegerId(text, id_type));
    return absl::OkStatus();
  }
  query.item_id = index::HashStringId(text);
  query.item_string_id = text;
  return version::ValidateStringId(text);
}

// A hash could be that of another item, so the selector compares strings with those of the hits.
absl::Status ResolveExclusions(Query& query, v1::IdType id_type) {
  if (id_type == v1::ID_TYPE_STRING) return absl::OkStatus();
  for (const std::string& text : query.task.request->exclude_string_ids()) {
    const std::string_view digits = TrimText(text);
    if (digits.size() > kMaxIntegerIdBytes) {
      return absl::InvalidArgumentError(
          fmt::format("{} is not an id: expected an integer of at most {} bytes", QuoteText(digits),
                      kMaxIntegerIdBytes));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(query.exclude_ids.emplace_back(),
                              version::ParseIntegerId(digits, id_type));
  }
  return absl::OkStatus();
}

absl::Status CreateSelector(Query& query, const internal::ColumnSchema& schema) {
  const QueryTask& task = query.task;
  HitSelector::Options options = {*task.request, schema};
  LOCKSTEP_ASSIGN_OR_RETURN(options.attribute_query,
                            query::MakeAttributeQuery(*task.request, schema));
  if (task.request->has_string_item_id()) {
    LOCKSTEP_RETURN_IF_ERROR(AddContext(ResolveItem(query, schema.id_type()), "item id"));
  }
  LOCKSTEP_RETURN_IF_ERROR(AddContext(ResolveExclusions(query, schema.id_type()), "excluded ids"));
  if (schema.id_type() == v1::ID_TYPE_STRING) {
    options.blocklist = query.blocklist.get();
  }
  options.row_count = task.version->row_count;
  query.selector = std::make_unique<HitSelector>(std::move(options));
  return absl::OkStatus();
}

void UpdateFilter(Query& query) {
  const v1::SearchRequest& request = *query.task.request;
  const internal::AttributeQuery& attributes = query.selector != nullptr
                                                   ? query.selector->GetAttributeQuery()
                                                   : internal::AttributeQuery::default_instance();
  query.has_filter = request.has_filter() || !attributes.full_groups().empty();
}

}  // namespace

absl::Status ApplyRequest(Query& query) {
  const v1::SearchRequest& request = *query.task.request;
  const internal::VersionEntry& version = *query.task.version->entry;
  query.is_lookup = IsItemSearch(request);
  query.item_id = request.item_id();
  query.item_vector.clear();
  query.lookup_error = absl::OkStatus();
  query.item_string_id = {};
  query.exclude_ids.assign(request.exclude_ids().begin(), request.exclude_ids().end());
  if (version.columns().id_type() == v1::ID_TYPE_STRING || HasCatalogFields(request)) {
    if (const absl::Status status = CreateSelector(query, version.columns()); !status.ok()) {
      return AddContext(status, fmt::format("version \"{}\"", version.name()));
    }
  }
  query.SortExcludedIds();
  UpdateFilter(query);
  return absl::OkStatus();
}

bool PrepareStringLookup(Query& query) {
  if (query.task.version->entry->columns().id_type() != v1::ID_TYPE_STRING ||
      !query.item_string_id.empty() || !index::IsHashedId(query.item_id)) {
    return false;
  }
  query.item_string_id = std::to_string(query.item_id);
  query.item_id = index::HashStringId(query.item_string_id);
  return true;
}

bool PrepareNextPass(Query& query, std::span<const index::Hit> hits,
                     std::span<const uint32_t> missing_shards) {
  if (query.selector->SelectHits(hits, missing_shards, query.exclude_ids)) return false;
  query.SortExcludedIds();
  UpdateFilter(query);
  return true;
}

}  // namespace lockstep::router
