#include <fmt/ranges.h>

#include <deque>
#include <future>

#include "builder/input/text_lines.h"
#include "builder/input/vector_file.h"
#include "cli/command.h"
#include "cli/flags/filter_flags.h"
#include "cli/flags/read_flags.h"
#include "index/columns/string_ids.h"
#include "index/types.h"
#include "net/json/search_json.h"
#include "version/column_schema.h"

namespace lockstep::cli {
namespace {

// A batch is bounded by its queries and by its hits, so that it ends well within the timeout.
constexpr uint64_t kMaxBatchQueryCount = 32;
constexpr uint64_t kMaxBatchHitCount = 32'000;
constexpr size_t kMaxPendingBatchCount = 4;

struct SearchFlags : ReadFlags {
  std::string space;
  std::string query_file;
  std::optional<std::string> item_id;
  uint32_t k = 300;
  uint64_t vectors_per_query = 1;
  uint64_t query_limit = std::numeric_limits<uint64_t>::max();
  std::vector<std::string> exclude_ids;
  // Has the fields of AddFilterFlags, and after CompleteRequest all but the vectors.
  v1::SearchRequest request;
  bool allow_partial = false;
  bool json = false;
};

// Returns the version that would answer, or null if `epoch` does not list it.
const v1::VersionInfo* FindAnsweringVersion(const SearchFlags& flags, const v1::EpochInfo& epoch) {
  const std::string& named_alias = flags.request.alias();
  for (const v1::AliasInfo& alias : epoch.aliases()) {
    const bool is_chosen = alias.alias() == (named_alias.empty() ? "default" : named_alias);
    for (const v1::VersionInfo* version : {&alias.active(), &alias.previous(), &alias.next()}) {
      if (flags.version.empty() ? (flags.item_id ? is_chosen : version->space() == flags.space)
                                : version->version() == flags.version) {
        return version;
      }
    }
  }
  return nullptr;
}

// The router reads the ids in the type of the version that answers. Unsigned ids are also checked
// here, so that a malformed one is a usage error.
absl::Status SetIds(SearchFlags& flags, client::SearchClient& client) {
  if (!flags.item_id && flags.exclude_ids.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::EpochInfo epoch, client.GetEpoch());
  const v1::VersionInfo* const version = FindAnsweringVersion(flags, epoch);
  // A plain number is the same id in every type.
  const auto parse_plain_id = [version](const std::string& flag_name, const std::string& text) {
    if (version != nullptr && version->id_type() == v1::ID_TYPE_UNSIGNED) {
      const absl::Status status = version::ParseIntegerId(text, v1::ID_TYPE_UNSIGNED).status();
      if (!status.ok()) throw CLI::ValidationError(flag_name, std::string(status.message()));
    }
    return index::ParsePlainId(text);
  };
  v1::SearchRequest& request = flags.request;
  if (flags.item_id) {
    const std::optional<uint64_t> id = parse_plain_id("--item-id", *flags.item_id);
    id ? request.set_item_id(*id) : request.set_string_item_id(*flags.item_id);
  }
  for (const std::string& text : flags.exclude_ids) {
    const std::optional<uint64_t> id = parse_plain_id("--exclude-ids", text);
    id ? request.add_exclude_ids(*id) : request.add_exclude_string_ids(text);
    // A larger number is either a string id, or the integer id that an answer has for one.
    const auto number = version::ParseIntegerId(text, v1::ID_TYPE_UNSIGNED);
    if (!id && number.ok() && version != nullptr && version->id_type() == v1::ID_TYPE_STRING)
      request.add_exclude_ids(*number);
  }
  return absl::OkStatus();
}

absl::Status CompleteRequest(SearchFlags& flags, client::SearchClient& client) {
  v1::SearchRequest& request = flags.request;
  request.set_k(flags.k);
  flags.SetRequestFields(request);
  request.set_allow_partial(flags.allow_partial);
  return SetIds(flags, client);
}

std::string FormatValue(const v1::AttributeValues& values, int rank) {
  if (std::ranges::binary_search(values.missing_indexes(), static_cast<uint32_t>(rank))) return "";
  if (rank < values.integers_size()) return fmt::to_string(values.integers(rank));
  if (rank < values.floats_size()) return fmt::to_string(values.floats(rank));
  if (rank < values.doubles_size()) return fmt::to_string(values.doubles(rank));
  return values.strings(rank);
}

std::string FormatResponse(const v1::SearchResponse& response, uint64_t row, bool json) {
  if (json) return FormatSearchJson(response) + "\n";
  std::string text =
      fmt::format("query {}: version {}, space {}, epoch {}, log position {}\n", row,
                  response.version(), response.space(), response.epoch(), response.log_position());
  auto output = std::back_inserter(text);
  if (!response.missing_shards().empty()) {
    fmt::format_to(output, "missing shards: {}\n", fmt::join(response.missing_shards(), ", "));
  }
  for (int rank = 0; rank < response.ids_size(); ++rank) {
    const std::string id = rank < response.string_ids_size()
                               ? response.string_ids(rank)
                               : version::FormatIntegerId(response.ids(rank), response.id_type());
    fmt::format_to(output, "{:6} {:>20} {}", rank + 1, id, response.scores(rank));
    for (const v1::AttributeValues& values : response.attributes()) {
      fmt::format_to(output, " {}={}", values.attribute(), FormatValue(values, rank));
    }
    text += '\n';
  }
  return text;
}

// Returns the output for `query_count` queries from `first_query` on. Thread-safe.
absl::StatusOr<std::string> SearchRows(const SearchFlags& flags, const builder::RowSource& queries,
                                       uint64_t first_query, uint64_t query_count,
                                       client::SearchClient& client) {
  const uint32_t dimension = queries.GetDimension();
  std::vector<float> values(query_count * flags.vectors_per_query * dimension);
  LOCKSTEP_RETURN_IF_ERROR(queries.ReadRows(first_query * flags.vectors_per_query, values));
  v1::BatchSearchRequest batch;
  for (auto row = values.begin(); row != values.end();) {
    v1::SearchRequest& request = *batch.add_requests() = flags.request;
    for (uint64_t count = 0; count < flags.vectors_per_query; ++count, row += dimension) {
      v1::QueryVector& vector = *request.add_vectors();
      vector.set_space(flags.space);
      vector.mutable_values()->Add(row, row + dimension);
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto responses, client.BatchSearch(std::move(batch)));
  std::string text;
  for (const v1::SearchResponse& response : responses.responses()) {
    text += FormatResponse(response, first_query++, flags.json);
  }
  return text;
}

absl::Status SearchFile(const SearchFlags& flags, client::SearchClient& client) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto queries, builder::OpenVectorFile(flags.query_file));
  if (queries->GetRowCount() % flags.vectors_per_query != 0) {
    return absl::InvalidArgumentError(
        fmt::format("--queries has {} rows, which is not a multiple of --vectors-per-query {}",
                    queries->GetRowCount(), flags.vectors_per_query));
  }
  const uint64_t query_count =
      std::min(flags.query_limit, queries->GetRowCount() / flags.vectors_per_query);
  const uint64_t batch_size = std::min(kMaxBatchQueryCount, kMaxBatchHitCount / flags.k);
  std::deque<std::future<absl::StatusOr<std::string>>> pending_batches;
  for (uint64_t first = 0; first < query_count || !pending_batches.empty();) {
    if (first < query_count && pending_batches.size() < kMaxPendingBatchCount) {
      pending_batches.push_back(std::async(std::launch::async, [&, first] {
        return SearchRows(flags, *queries, first, std::min(batch_size, query_count - first),
                          client);
      }));
      first += batch_size;
      continue;
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, pending_batches.front().get());
    pending_batches.pop_front();
    fmt::print("{}", text);
  }
  return absl::OkStatus();
}

absl::Status RunSearch(SearchFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto options, MakeSearchClientOptions(flags));
  client::SearchClient client(options);
  LOCKSTEP_RETURN_IF_ERROR(CompleteRequest(flags, client));
  if (!flags.item_id) return SearchFile(flags, client);
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::SearchResponse response, client.Search(flags.request));
  if (!flags.space.empty() && response.space() != flags.space) {
    return absl::FailedPreconditionError(
        fmt::format(R"(--space is "{}", but the active version "{}" is in space "{}")", flags.space,
                    response.version(), response.space()));
  }
  fmt::print("{}", FormatResponse(response, 0, flags.json));
  return absl::OkStatus();
}

CommandRunner ConfigureSearch(CLI::App& command) {
  const auto flags = std::make_shared<SearchFlags>();
  AddReadFlags(command, *flags);
  CLI::Option* space = command.add_option("--space", flags->space, "The space that must answer");
  CLI::Option* queries =
      command.add_option("--queries", flags->query_file, "A file of query vectors")->needs(space);
  command.add_option("--item-id", flags->item_id, "Search with this item's vector")
      ->excludes(queries);
  command.add_option("--k", flags->k, "Items per answer")->check(CLI::Range(1U, index::kMaxK));
  command
      .add_option("--vectors-per-query", flags->vectors_per_query,
                  "This many consecutive rows are one query, which scores an item by their maximum")
      ->check(CLI::Range(size_t{1}, index::kMaxQueryVectorCount))
      ->needs(queries);
  command.add_option("--limit", flags->query_limit, "Search only the first queries of --queries")
      ->default_str("");
  AddFilterFlags(command, flags->request);
  const auto add_excluded_ids = [flags](const std::string& text) {
    std::vector<std::string> ids;
    if (const absl::Status status = builder::SplitFields(text, ids); !status.ok()) {
      throw CLI::ValidationError("--exclude-ids", std::string(status.message()));
    }
    std::erase(ids, "");
    std::ranges::move(ids, std::back_inserter(flags->exclude_ids));
  };
  AddRepeatableFlag(command, "--exclude-ids", add_excluded_ids, "Omit these items");
  command.add_flag("--allow-partial", flags->allow_partial, "Accept answers that lack shards");
  command.add_flag("--json", flags->json, "Print one SearchResponse per line");
  command.parse_complete_callback([flags] {
    if (flags->query_file.empty() && !flags->item_id) {
      throw CLI::RequiredError("--queries or --item-id");
    }
  });
  return [flags] { return RunSearch(*flags); };
}

const Command kSearchCommand("search", "Print the top k items for each query", ConfigureSearch);

}  // namespace
}  // namespace lockstep::cli
