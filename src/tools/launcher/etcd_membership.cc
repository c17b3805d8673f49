#include "tools/launcher/etcd_membership.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "common/file.h"
#include "common/time.h"
#include "net/http/http_server.h"
#include "tools/launcher/http_client.h"

namespace lockstep::launcher {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;

// The interval grows, so that a first start is quick and a long wait is cheap.
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kLogInterval = 5s;

// A member without a log answers this path on its peer port with one of the two states.
constexpr const char* kStatePath = "/lockstep/bootstrap-state";
constexpr const char* kWaitingState = "waiting";
// The member has found every other one without a log.
constexpr const char* kReadyState = "ready";

struct MemberSettings {
  fs::path data_directory;
  Address listen_address;
  std::string peer_url;
  std::vector<std::string> other_peer_urls;
  SecretPaths secrets;
};

// Returns the value of etcd's flag `name`, or an empty string.
std::string FindSetting(const std::vector<std::string>& arguments, const std::string& name) {
  const std::string prefix = fmt::format("--{}=", name);
  const auto last =
      std::find_if(arguments.rbegin(), arguments.rend(),
                   [&](const std::string& argument) { return argument.starts_with(prefix); });
  if (last != arguments.rend()) return last->substr(prefix.size());
  const std::string variable = absl::AsciiStrToUpper(absl::StrReplaceAll(name, {{"-", "_"}}));
  const char* value = std::getenv(("ETCD_" + variable).c_str());
  return value != nullptr ? value : "";
}

absl::StatusOr<MemberSettings> ReadSettings(const std::vector<std::string>& arguments) {
  for (const char* name : {"name", "data-dir", "initial-cluster", "listen-peer-urls"}) {
    if (!FindSetting(arguments, name).empty()) continue;
    return absl::InvalidArgumentError(
        fmt::format("etcd's --{}=VALUE, or its ETCD_* variable, is required", name));
  }
  MemberSettings settings{
      .data_directory = FindSetting(arguments, "data-dir"),
      .secrets = {.certificate = FindSetting(arguments, "peer-cert-file"),
                  .private_key = FindSetting(arguments, "peer-key-file"),
                  .certificate_authority = FindSetting(arguments, "peer-trusted-ca-file")}};
  const std::pair<std::string, std::string> scheme_and_address =
      absl::StrSplit(FindSetting(arguments, "listen-peer-urls"), absl::MaxSplits("://", 1));
  const absl::StatusOr<Address> address = ParseAddress(scheme_and_address.second);
  LOCKSTEP_RETURN_IF_ERROR(AddContext(address.status(), "--listen-peer-urls must be one URL"));
  settings.listen_address = *address;

  const std::string own_name = FindSetting(arguments, "name");
  const std::string members = FindSetting(arguments, "initial-cluster");
  std::map<std::string, std::string> peer_urls;
  for (const absl::string_view member : absl::StrSplit(members, ',')) {
    peer_urls.insert(std::pair<std::string, std::string>(absl::StrSplit(member, '=')));
  }
  if (!peer_urls.contains(own_name) || std::ssize(peer_urls) != std::ranges::count(members, '=')) {
    return absl::InvalidArgumentError(
        fmt::format("--initial-cluster={} must have one NAME=URL for each member, including {}",
                    members, own_name));
  }
  settings.peer_url = peer_urls.extract(own_name).mapped();
  for (const auto& [name, url] : peer_urls) settings.other_peer_urls.push_back(url);
  return settings;
}

absl::StatusOr<std::unique_ptr<HttpServer>> ServeState(const MemberSettings& settings,
                                                       const std::atomic<bool>& is_ready) {
  Security security;
  if (!settings.secrets.certificate.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(security.certificate, ReadFile(settings.secrets.certificate));
    LOCKSTEP_ASSIGN_OR_RETURN(security.private_key, ReadFile(settings.secrets.private_key));
  }
  const auto send_state = [&is_ready](const std::string&, const HttpResponder& respond) {
    respond({.content_type = "text/plain", .body = is_ready ? kReadyState : kWaitingState});
  };
  return HttpServer::Start(
      {.address = settings.listen_address,
       .security = security,
       .routes = {{.method = "GET", .path = kStatePath, .handler = send_state}},
       .check_readiness = [] { return absl::UnavailableError("no etcd log"); }});
}

// Returns how many other members are in each state. Unreachable and running members have none.
absl::StatusOr<std::map<std::string, size_t>> CountStates(const MemberSettings& settings) {
  std::map<std::string, size_t> counts;
  for (const std::string& url : settings.other_peer_urls) {
    const absl::StatusOr<std::string> state = SendHttpRequest(url + kStatePath, settings.secrets);
    if (absl::IsUnavailable(state.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(state.status());
    ++counts[*state];
  }
  return counts;
}

// Calls a method of etcd's Cluster service on the member with `peer_url`.
absl::StatusOr<json> CallMember(const MemberSettings& settings, const std::string& peer_url,
                                const char* method, const json& request) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string members,
                            SendHttpRequest(peer_url + "/members", settings.secrets));
  for (const json& member : json::parse(members)) {
    if (member.at("peerURLs").at(0) != peer_url || !member.contains("clientURLs")) continue;
    const std::string client_url = member.at("clientURLs").at(0);
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::string response,
        SendHttpRequest(fmt::format("{}/v3/cluster/member/{}", client_url, method),
                        settings.secrets, request.dump()));
    return json::parse(response);
  }
  return absl::UnavailableError(fmt::format("{} has not joined a quorum", peer_url));
}

// Returns the ids of the members, by peer URL, that --initial-cluster does not list as other
// members. Fails unless all that it lists are in contact with a quorum and agree on the members.
absl::StatusOr<std::map<std::string, std::string>> ListRemainingMembers(
    const MemberSettings& settings) {
  std::map<std::string, std::string> member_ids;
  for (const std::string& url : settings.other_peer_urls) {
    LOCKSTEP_ASSIGN_OR_RETURN(const json listing,
                              CallMember(settings, url, "list", {{"linearizable", true}}));
    const auto earlier_ids = std::exchange(member_ids, {});
    for (const json& member : listing.at("members")) {
      member_ids[member.at("peerURLs").at(0)] = member.at("ID");
    }
    if (!earlier_ids.empty() && earlier_ids != member_ids) {
      return absl::UnavailableError(fmt::format("{} lists other members than its peers", url));
    }
  }
  for (const std::string& url : settings.other_peer_urls) member_ids.erase(url);
  return member_ids;
}

// Removes this member's old id and the stopped members that --initial-cluster omits, and then adds
// this member. In that order, the running members remain a quorum even if this one never starts.
// Safe to repeat. Fails until the other members have been connected for 5 s.
absl::Status ReplaceMember(const MemberSettings& settings) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto replaced_ids, ListRemainingMembers(settings));
  for (const auto& [url, id] : replaced_ids) {
    if (url != settings.peer_url && SendHttpRequest(url + "/members", settings.secrets).ok()) {
      return absl::FailedPreconditionError(fmt::format(
          "--initial-cluster omits the running member {}; list it there, or stop it", url));
    }
  }
  const std::string& other_url = settings.other_peer_urls.front();
  for (const auto& [url, id] : replaced_ids) {
    LOCKSTEP_RETURN_IF_ERROR(CallMember(settings, other_url, "remove", {{"ID", id}}).status());
    spdlog::info("removed etcd member {} at {}", id, url);
  }
  return CallMember(settings, other_url, "add", {{"peerURLs", json::array({settings.peer_url})}})
      .status();
}

// Returns the value of --initial-cluster-state with which a member without a log may start.
absl::StatusOr<std::string> WaitForAdmission(const MemberSettings& settings) {
  std::atomic<bool> is_ready = false;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto server, ServeState(settings, is_ready));
  bool is_added = false;
  TimePoint log_time = Clock::now() + kLogInterval;
  for (Duration interval = kMinPollInterval;;
       interval = std::min(interval * 5 / 4, kMaxPollInterval)) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto counts, CountStates(settings));
    if (counts[kWaitingState] + counts[kReadyState] == settings.other_peer_urls.size()) {
      is_ready = true;
    }
    // A member that is still waiting would take this one, once it runs, for an older cluster.
    if (is_ready && counts[kWaitingState] == 0) return "new";
    if (!is_ready) {
      absl::Status status = is_added ? absl::OkStatus() : ReplaceMember(settings);
      is_added = status.ok();
      // etcd takes its id from whichever member answers first, so all must have applied the change.
      if (is_added) status = ListRemainingMembers(settings).status();
      if (status.ok()) return "existing";
      if (Clock::now() >= log_time) {
        log_time = Clock::now() + kLogInterval;
        spdlog::warn(
            "{} has no etcd log; waiting for a quorum to add this member, or for every "
            "member to start without a log: {}",
            settings.data_directory.string(), status);
      }
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace

bool HasEtcdLog(const fs::path& data_directory) {
  std::error_code error;
  return std::ranges::any_of(
      fs::directory_iterator(data_directory / "member" / "wal", error),
      [](const fs::directory_entry& entry) { return entry.path().extension() == ".wal"; });
}

absl::StatusOr<fs::path> FindEtcdBinary(const fs::path& etcd_binary,
                                        const fs::path& lockstep_binary) {
  fs::path path = etcd_binary.empty()
                      ? fs::weakly_canonical(lockstep_binary).parent_path() / "libexec/etcd"
                      : fs::absolute(etcd_binary);
  if (access(path.c_str(), X_OK) == 0) return path;
  return MakeErrnoStatus(fmt::format("cannot execute --etcd-binary {}", path.string()));
}

absl::Status ExecuteEtcdMember(const fs::path& etcd_binary, std::vector<std::string> arguments) {
  LOCKSTEP_ASSIGN_OR_RETURN(const MemberSettings settings, ReadSettings(arguments));
  if (!HasEtcdLog(settings.data_directory)) {
    // A directory that cannot be read may still hold a log.
    if (const fs::path path = settings.data_directory / "member/wal";
        access(path.c_str(), R_OK) != 0 && errno != ENOENT) {
      return MakeErrnoStatus(fmt::format("cannot read {}", path.string()));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string state, WaitForAdmission(settings));
    spdlog::info("starting etcd without a log, with --initial-cluster-state={}", state);
    // A database without its log belongs to the old id.
    fs::remove_all(settings.data_directory / "member");
    // etcd refuses a setting that is both a variable and a flag.
    unsetenv("ETCD_INITIAL_CLUSTER_STATE");
    arguments.push_back("--initial-cluster-state=" + state);
  }
  // Lockstep reads only the newest value of a key, and every revision holds a whole table or
  // report. A later flag overrides these.
  if (FindSetting(arguments, "auto-compaction-mode").empty() &&
      FindSetting(arguments, "auto-compaction-retention").empty()) {
    arguments.insert(arguments.begin(),
                     {"--auto-compaction-mode=periodic", "--auto-compaction-retention=5s"});
  }
  arguments.insert(arguments.begin(), etcd_binary.string());
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& text) { return text.data(); });
  execv(argv.front(), argv.data());
  return MakeErrnoStatus(fmt::format("cannot execute {}", etcd_binary.string()));
}

}  // namespace lockstep::launcher
