#include <memory>

#include "absl/strings/str_replace.h"
#include "builder/input/vector_file.h"
#include "cli/admin_runner.h"
#include "cli/flags/cluster_flags.h"
#include "cli/status_format.h"
#include "cli/version_comparison.h"
#include "index/types.h"

namespace lockstep::cli {
namespace {

using nlohmann::ordered_json;
using Requests = std::vector<std::optional<v1::SearchRequest>>;

struct CompareFlags {
  ClusterFlags cluster;
  std::string version;
  bool uses_live_queries = false;
  std::string query_file;
  std::string active_query_file;
  uint32_t k = 300;
  uint32_t query_limit = 200;
  uint32_t recall_query_limit = 32;
  std::optional<double> min_overlap;
  std::optional<double> min_recall;
  bool json = false;
};

// The candidate is compared with the active version of its alias. If it is that version, or if
// there is none, it is compared with that of `default`.
absl::Status FindVersions(const v1::ClusterStatus& status, std::string name,
                          ComparedVersion& active, ComparedVersion& candidate) {
  const auto& aliases = status.aliases();
  if (std::ranges::none_of(aliases, &v1::AliasStatus::has_active))
    return absl::FailedPreconditionError("no version is active");
  if (name.empty()) {
    const auto staging = std::ranges::find_if(aliases, &v1::AliasStatus::has_next);
    if (staging == aliases.end()) {
      return absl::FailedPreconditionError(
          "no version is staged; run `rollout VERSION --hold` first");
    }
    if (std::ranges::count_if(aliases, &v1::AliasStatus::has_next) > 1)
      return absl::FailedPreconditionError("several aliases have a staged version; name one");
    name = staging->next().version();
  }
  for (const v1::AliasStatus& alias : aliases) {
    for (const auto* version : {&alias.next(), &alias.previous(), &alias.active()}) {
      if (version->version() != name) continue;
      candidate.status = *version;
      active.status = alias.has_active() && version != &alias.active()
                          ? alias.active()
                          : std::ranges::find_if(aliases, &v1::AliasStatus::has_active)->active();
      return absl::OkStatus();
    }
  }
  return absl::FailedPreconditionError(fmt::format("version {:?} is not resident", name));
}

absl::StatusOr<Requests> ReadRequests(const std::string& path, const std::string& space,
                                      const CompareFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, builder::OpenVectorFile(path));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values,
                            file->ReadFirstRows(flags.query_limit));
  Requests requests;
  for (auto row = values.begin(); row != values.end(); row += file->GetDimension()) {
    v1::SearchRequest& request = requests.emplace_back().emplace();
    request.set_k(static_cast<int32_t>(flags.k));
    v1::QueryVector& vector = *request.add_vectors();
    vector.set_space(space);
    vector.mutable_values()->Add(row, row + file->GetDimension());
  }
  return requests;
}

// Live queries if `version` is empty, and otherwise the sample queries of its build.
absl::StatusOr<Requests> FetchRequests(client::AdminClient& admin, const std::string& version,
                                       const CompareFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(v1::BatchSearchRequest batch,
                            admin.ListQueries(version, flags.query_limit));
  if (batch.requests().empty()) {
    return absl::FailedPreconditionError("the routers have answered no query yet; omit --live");
  }
  for (v1::SearchRequest& request : *batch.mutable_requests()) {
    if (!version.empty()) request.set_k(static_cast<int32_t>(flags.k));
  }
  return Requests(batch.requests().begin(), batch.requests().end());
}

void DropOtherSpaces(ComparedVersion& version) {
  for (std::optional<v1::SearchRequest>& request : version.requests) {
    if (request && !request->vectors().empty() &&
        std::ranges::count(request->vectors(), version.status.space(), &v1::QueryVector::space) ==
            0) {
      request.reset();
    }
  }
}

absl::Status LoadRequests(client::AdminClient& admin, const CompareFlags& flags,
                          ComparedVersion& active, ComparedVersion& candidate) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      candidate.requests,
      flags.query_file.empty()
          ? FetchRequests(admin, flags.uses_live_queries ? "" : candidate.status.version(), flags)
          : ReadRequests(flags.query_file, candidate.status.space(), flags));
  active.requests = candidate.requests;
  if (!flags.active_query_file.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(active.requests,
                              ReadRequests(flags.active_query_file, active.status.space(), flags));
    if (active.requests.size() != candidate.requests.size()) {
      return absl::InvalidArgumentError(fmt::format(
          "--queries gives {} rows and --active-queries {}; both must encode the same queries",
          candidate.requests.size(), active.requests.size()));
    }
  } else if (!flags.uses_live_queries && active.status.space() != candidate.status.space()) {
    // The active version answers its own samples, which pair with none of the other queries.
    LOCKSTEP_ASSIGN_OR_RETURN(const Requests samples,
                              FetchRequests(admin, active.status.version(), flags));
    active.requests.insert(active.requests.end(), samples.begin(), samples.end());
    candidate.requests.resize(active.requests.size());
  }
  DropOtherSpaces(active);
  DropOtherSpaces(candidate);
  return absl::OkStatus();
}

std::string FormatCell(const ordered_json& value) {
  if (value.is_number_float()) return fmt::format("{:.4g}", value.get<double>());
  if (value.is_string()) return value.get<std::string>();
  return value.is_null() ? "-" : value.dump();
}

std::string FormatComparison(const ordered_json& result) {
  Table rows = {{"", "ACTIVE", "CANDIDATE"}};
  for (const auto& [name, value] : result["active"].items()) {
    rows.push_back({absl::StrReplaceAll(name, {{"_", " "}}), FormatCell(value),
                    FormatCell(result["candidate"][name])});
  }
  const ordered_json& overlap = result["overlap"];
  return FormatTable(rows) +
         (overlap["mean"].is_null()
              ? "\noverlap: unknown, because no query is in both spaces; pass --queries and "
                "--active-queries, or --live\n"
              : fmt::format(
                    "\noverlap of the answers to {} queries: mean {}, fifth percentile {}\n",
                    FormatCell(overlap["query_count"]), FormatCell(overlap["mean"]),
                    FormatCell(overlap["fifth_percentile"])));
}

absl::Status CheckMinimum(const char* name, const ordered_json& value,
                          std::optional<double> minimum) {
  if (!minimum || (value.is_number() && value.get<double>() >= *minimum)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("the {0} is {1}, but --min-{0} is {2}", name,
                                                   value.is_null() ? "unknown" : FormatCell(value),
                                                   *minimum));
}

absl::Status RunCompare(client::AdminClient& admin, const CompareFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::ClusterStatus status,
                            admin.GetStatus(/*omit_replicas=*/true));
  ComparedVersion active;
  ComparedVersion candidate;
  LOCKSTEP_RETURN_IF_ERROR(FindVersions(status, flags.version, active, candidate));
  LOCKSTEP_RETURN_IF_ERROR(LoadRequests(admin, flags, active, candidate));
  client::SearchClientOptions options{.security = flags.cluster.security};
  LOCKSTEP_ASSIGN_OR_RETURN(options.router_addresses, GetRouterAddresses(flags.cluster));
  client::SearchClient search(options);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const ordered_json result,
      CompareVersions(active, candidate, flags.recall_query_limit, search, admin));
  fmt::print("{}", flags.json ? result.dump() + "\n" : FormatComparison(result));
  LOCKSTEP_RETURN_IF_ERROR(CheckMinimum("overlap", result["overlap"]["mean"], flags.min_overlap));
  return CheckMinimum("recall", result["candidate"]["recall"], flags.min_recall);
}

CommandRunner ConfigureCompare(CLI::App& command) {
  const auto flags = std::make_shared<CompareFlags>();
  command.add_option("version", flags->version, "A resident version (default: the staged one)");
  CLI::Option* const queries = command.add_option(
      "--queries", flags->query_file,
      "Query vectors in that version's space (default: the sample queries of its build)");
  command
      .add_option("--active-queries", flags->active_query_file,
                  "The same queries in the active version's space, if that differs")
      ->needs(queries);
  command
      .add_flag("--live", flags->uses_live_queries,
                "Use requests that routers have recently answered")
      ->excludes(queries);
  command.add_option("--k", flags->k, "Items per answer; live requests keep their own")
      ->check(CLI::Range(1U, index::kMaxK))
      ->capture_default_str();
  command.add_option("--limit", flags->query_limit, "The most queries to send")
      ->check(CLI::Range(1U, 100'000U))
      ->capture_default_str();
  command
      .add_option("--recall-limit", flags->recall_query_limit,
                  "The most queries that nodes recompute exactly for each ivf version")
      ->capture_default_str();
  command.add_option("--min-overlap", flags->min_overlap, "Fail if the mean overlap is lower")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--min-recall", flags->min_recall, "Fail if that version's mean recall is lower")
      ->check(CLI::Range(0.0, 1.0));
  command.add_flag("--json", flags->json, "Print one line of JSON");
  return MakeAdminRunner(command,
                         [flags](client::AdminClient& admin) { return RunCompare(admin, *flags); },
                         {flags, &flags->cluster});
}

const Command kCompareCommand("compare", "Compare the answers of a held version and the active one",
                              ConfigureCompare);

}  // namespace
}  // namespace lockstep::cli
