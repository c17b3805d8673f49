#include "router/core/queries/query_errors.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/text.h"
#include "common/units.h"

namespace lockstep::router {
namespace {

std::string DescribeShards(const Query& query, std::vector<uint32_t> shards) {
  constexpr size_t kMaxListedCount = 8;
  std::ranges::sort(shards);
  const size_t listed_count = std::min(shards.size(), kMaxListedCount);
  return fmt::format(
      R"(shard {}{} of version "{}")", fmt::join(std::span(shards).first(listed_count), ", "),
      listed_count < shards.size() ? fmt::format(" and {} more", shards.size() - listed_count) : "",
      query.task.version->entry->name());
}

}  // namespace

absl::Status MakeUnreachableError(const Query& query, std::span<const uint32_t> shards) {
  const std::string description = DescribeShards(query, {shards.begin(), shards.end()});
  if (query.was_position_refused) {
    return absl::UnavailableError(fmt::format("no reachable replica of {} has log position {}",
                                              description, query.log_position));
  }
  return query.was_shed_by_node
             ? absl::ResourceExhaustedError(
                   fmt::format("the reachable replicas of {} are overloaded", description))
             : absl::UnavailableError(fmt::format("no reachable replica of {}", description));
}

absl::Status MakeUnfitWriteError(const Query& query, uint64_t log_position) {
  return absl::FailedPreconditionError(
      fmt::format(R"(version "{}" lacks an id or a value of the write at log position {}, which )"
                  "its types cannot hold; use the active version",
                  query.task.version->entry->name(), log_position));
}

absl::Status MakeNotFoundError(const Query& query) {
  const v1::SearchRequest& request = *query.task.request;
  return absl::NotFoundError(fmt::format(R"(item_id {} is not in version "{}")",
                                         request.has_string_item_id()
                                             ? QuoteText(request.string_item_id())
                                             : fmt::to_string(request.item_id()),
                                         query.task.version->entry->name()));
}

absl::Status MakeDeadlineError(const Query& query) {
  std::vector<uint32_t> shards;
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    if (query.attempts[index].IsOpenLeaf()) {
      std::ranges::copy(query.attempts.GetShards(index), std::back_inserter(shards));
    }
  }
  return absl::DeadlineExceededError(
      fmt::format("the deadline passed after {} without an answer from {}",
                  FormatDuration(std::max(Duration(), query.task.deadline - query.task.start_time)),
                  DescribeShards(query, std::move(shards))));
}

}  // namespace lockstep::router
