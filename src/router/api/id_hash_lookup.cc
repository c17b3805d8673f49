#include "router/api/id_hash_lookup.h"

#include <algorithm>
#include <future>
#include <set>
#include <span>

#include "change_log/change_values.h"
#include "index/columns/string_ids.h"
#include "query/item_limits.h"
#include "router/core/calls/item_read.h"

namespace lockstep::router {
namespace {

constexpr uint32_t kLookupTimeoutMs = 10'000;
constexpr Duration kCancellationPollInterval = std::chrono::milliseconds(50);

bool MayHaveIdHash(const v1::Change& change) {
  if (change.has_put() || change.has_integer_id()) return false;
  return index::IsHashedId(
      change_log::ConvertId(change_log::GetChangeId(change), v1::ID_TYPE_UNSIGNED).value_or(0));
}

struct HashFinder {
  // Adds to `hashes` those of `ids` that are the hash of an item of `version`.
  absl::Status FindHashes(const std::string& version, std::span<const std::string_view> ids) {
    if (std::ssize(ids) <= query::kMaxItemCount) {
      absl::Status status = ReadItems(version, ids);
      // INVALID_ARGUMENT means that the items exceed the size of one response.
      if (!absl::IsInvalidArgument(status) || ids.size() == 1) return status;
    }
    LOCKSTEP_RETURN_IF_ERROR(FindHashes(version, ids.first(ids.size() / 2)));
    return FindHashes(version, ids.subspan(ids.size() / 2));
  }

  absl::Status ReadItems(const std::string& version, std::span<const std::string_view> ids) {
    const auto item_read = std::make_shared<ItemRead>();
    item_read->AllowHashes();
    v1::GetItemsRequest& request = item_read->GetRequest();
    for (const std::string_view id : ids) request.add_ids(std::string(id));
    request.set_version(version);
    request.set_omit_vectors(true);
    request.set_timeout_ms(kLookupTimeoutMs);
    const auto promise = std::make_shared<std::promise<absl::Status>>();
    std::future<absl::Status> outcome = promise->get_future();
    SearchCall call = {
        .item_read = item_read,
        .arrival_time = Clock::now(),
        .deadline = deadline,
        .is_validated = true,
        .on_finish = [promise](const absl::Status& status, v1::BatchSearchResponse&) {
          promise->set_value(status);
        }};
    LOCKSTEP_RETURN_IF_ERROR(ValidateCall(call));
    submit_call(std::move(call));
    // A stopped worker does not finish its calls.
    while (outcome.wait_for(kCancellationPollInterval) != std::future_status::ready) {
      if (is_cancelled()) return absl::CancelledError("the call was cancelled");
    }
    LOCKSTEP_RETURN_IF_ERROR(outcome.get());
    for (size_t index = 0; index < ids.size(); ++index) {
      if (item_read->IsHash(index)) hashes.insert(ids[index]);
    }
    return absl::OkStatus();
  }

  const std::function<void(SearchCall)>& submit_call;
  const TimePoint deadline;
  const std::function<bool()>& is_cancelled;
  std::set<std::string_view> hashes;
};

}  // namespace

void MarkIdHashes(const internal::RoutingTable& table,
                  const std::function<void(SearchCall)>& submit_call, TimePoint deadline,
                  const std::function<bool()>& is_cancelled, v1::WriteRequest& request) {
  const auto has_string_ids = [](const internal::VersionEntry& version) {
    return version.columns().id_type() == v1::ID_TYPE_STRING;
  };
  if (!std::ranges::all_of(table.active_versions(), has_string_ids)) return;
  std::vector<std::string_view> ids;
  for (const v1::Change& change : request.changes()) {
    if (MayHaveIdHash(change)) ids.push_back(change_log::GetChangeId(change));
  }
  if (ids.empty()) return;
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  HashFinder finder = {submit_call, deadline, is_cancelled};
  for (const internal::VersionEntry& version : table.active_versions()) {
    // Writes must not depend on the capacity for queries, nor on every shard.
    finder.FindHashes(version.name(), ids).IgnoreError();
  }
  for (v1::Change& change : *request.mutable_changes()) {
    if (!change.has_put() && finder.hashes.contains(change_log::GetChangeId(change))) {
      change.set_has_integer_id(true);
    }
  }
}

}  // namespace lockstep::router
