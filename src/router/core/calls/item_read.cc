#include "router/core/calls/item_read.h"

#include <algorithm>

#include "common/text.h"
#include "index/columns/string_ids.h"
#include "query/item_limits.h"
#include "router/core/calls/request_checks.h"
#include "version/column_schema.h"
#include "version/names.h"

namespace lockstep::router {
namespace {

// A typical item has the size of this many hits. It makes a call with 125 ids or more bulk work.
constexpr int kHitsPerItem = 64;

absl::Status CheckSize(std::string_view field, const std::string& text, size_t max_bytes) {
  if (text.size() <= max_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} has a string of {} bytes; the limit is {}", field, text.size(), max_bytes));
}

}  // namespace

absl::StatusOr<v1::SearchRequest> ItemRead::MakeSearchRequest() const {
  if (request_.ids_size() > query::kMaxItemCount) {
    return absl::InvalidArgumentError(fmt::format("ids has {} entries; the limit is {}",
                                                  request_.ids_size(), query::kMaxItemCount));
  }
  for (const std::string& id : request_.ids()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckSize("ids", id, kMaxRequestStringBytes));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckSize("space", request_.space(), kMaxSpaceNameBytes));
  LOCKSTEP_RETURN_IF_ERROR(CheckSize("version", request_.version(), version::kMaxNameBytes));
  LOCKSTEP_RETURN_IF_ERROR(CheckSize("alias", request_.alias(), version::kMaxNameBytes));
  v1::SearchRequest search;
  search.set_k(kHitsPerItem * std::max(1, request_.ids_size()));
  if (!request_.space().empty()) search.add_vectors()->set_space(request_.space());
  search.set_version(request_.version());
  search.set_alias(request_.alias());
  search.set_min_epoch(request_.min_epoch());
  search.set_min_log_position(request_.min_log_position());
  search.set_max_staleness_ms(request_.max_staleness_ms());
  search.set_timeout_ms(request_.timeout_ms());
  return search;
}

absl::Status ItemRead::StartLookup(v1::IdType id_type) {
  item_query_.Clear();
  item_query_.set_omit_vectors(request_.omit_vectors());
  entries_.assign(request_.ids_size(), {});
  size_bytes_ = 0;
  has_truncated_reply_ = false;
  for (int i = 0; i < request_.ids_size(); ++i) {
    const std::string_view text = TrimText(request_.ids(i));
    absl::StatusOr<uint64_t> id;
    if (id_type != v1::ID_TYPE_STRING) {
      id = version::ParseIntegerId(text, id_type);
    } else if (absl::Status status = version::ValidateStringId(text); !status.ok()) {
      id = std::move(status);
    } else {
      id = index::HashStringId(text);
      item_query_.add_string_ids(text.data(), text.size());
    }
    if (!id.ok()) return AddContext(id.status(), fmt::format("ids[{}]", i));
    item_query_.add_ids(entries_[i].id = *id);
  }
  return absl::OkStatus();
}

bool ItemRead::IsValidReply(const internal::SubReply& reply) const {
  return reply.ids_size() == reply.items_size() &&
         reply.item_indexes_size() == reply.items_size() &&
         std::ranges::all_of(reply.item_indexes(),
                             [&](uint32_t index) { return index < entries_.size(); });
}

void ItemRead::StoreReply(const internal::SubReply& reply) {
  has_truncated_reply_ |= reply.truncated();
  for (int i = 0; i < reply.items_size() && size_bytes_ <= query::kMaxItemBytes; ++i) {
    Entry& entry = entries_[reply.item_indexes(i)];
    if (!entry.encoded_item.empty()) continue;
    entry = {.id = reply.ids(i), .encoded_item = reply.items(i), .is_hash = reply.items(i).empty()};
    size_bytes_ += entry.encoded_item.size();
  }
}

bool ItemRead::HasAllItems() const {
  return std::ranges::none_of(entries_, &std::string::empty, &Entry::encoded_item);
}

absl::Status ItemRead::FinishLookup(const cluster::Blocklist* blocklist, uint64_t log_position) {
  if (has_truncated_reply_ || size_bytes_ > query::kMaxItemBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the items exceed {} bytes; send fewer ids per call", query::kMaxItemBytes));
  }
  if (const auto hash = std::ranges::find_if(entries_, &Entry::is_hash);
      hash != entries_.end() && !allows_hashes_) {
    return absl::InvalidArgumentError(
        fmt::format("ids[{}]: the ids are strings, and {} is the hash of one; pass the item's "
                    "string id, from `string_ids` of the answer",
                    hash - entries_.begin(), hash->id));
  }
  for (int i = 0; blocklist != nullptr && i < request_.ids_size(); ++i) {
    Entry& entry = entries_[i];
    // A node that answers at a position has applied the takedowns up to it.
    if (!entry.encoded_item.empty() && blocklist->GetPosition() <= log_position) continue;
    entry.is_blocked =
        blocklist->BlocksId(entry.id) ||
        (!item_query_.string_ids().empty() && blocklist->BlocksStringId(item_query_.string_ids(i)));
  }
  return absl::OkStatus();
}

v1::GetItemsResponse ItemRead::MakeResponse(const v1::SearchResponse& labels) const {
  v1::GetItemsResponse response;
  for (int i = 0; i < request_.ids_size(); ++i) {
    v1::Item& item = *response.add_items();
    if (entries_[i].is_blocked) {
      item.set_state(v1::ITEM_STATE_BLOCKED);
    } else if (entries_[i].encoded_item.empty()) {
      item.set_state(v1::ITEM_STATE_ABSENT);
    } else if (!item.ParseFromString(entries_[i].encoded_item)) {
      item.Clear();
    }
    item.set_id(request_.ids(i));
  }
  response.set_epoch(labels.epoch());
  response.set_version(labels.version());
  response.set_version_epoch(labels.version_epoch());
  response.set_space(labels.space());
  response.set_log_position(labels.log_position());
  response.set_staleness_ms(labels.staleness_ms());
  return response;
}

}  // namespace lockstep::router
