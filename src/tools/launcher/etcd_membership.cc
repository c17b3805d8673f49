#include "tools/launcher/etcd_membership.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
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
  fs::path log_directory;
  Address listen_address;
  std::string peer_url;
  std::vector<std::string> other_peer_urls;
  // Of all members of --initial-cluster.
  std::map<std::string, std::string> peer_urls_by_name;
  SecretPaths secrets;
};

struct ListedMember {
  std::string id;
  // False between its addition and its first start.
  bool has_started = false;

  bool operator==(const ListedMember&) const = default;
};
using MembersByUrl = std::map<std::string, ListedMember>;

bool ContainsLog(const fs::path& directory) {
  std::error_code error;
  return std::ranges::any_of(
      fs::directory_iterator(directory, error),
      [](const fs::directory_entry& entry) { return entry.path().extension() == ".wal"; });
}

std::string GetVariableName(const std::string& flag_name) {
  return "ETCD_" + absl::AsciiStrToUpper(absl::StrReplaceAll(flag_name, {{"-", "_"}}));
}

// Returns the value of etcd's flag `name`, or an empty string.
std::string FindSetting(const std::vector<std::string>& arguments, const std::string& name) {
  for (size_t index = arguments.size(); index-- > 0;) {
    const auto [flag, value] = std::pair<std::string, std::string>(
        absl::StrSplit(arguments[index], absl::MaxSplits('=', 1)));
    if (flag != "--" + name && flag != "-" + name) continue;
    const bool is_value_next = flag == arguments[index] && index + 1 < arguments.size();
    return is_value_next ? arguments[index + 1] : value;
  }
  const char* value = std::getenv(GetVariableName(name).c_str());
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
      .log_directory = FindSetting(arguments, "wal-dir"),
      .secrets = {.certificate = FindSetting(arguments, "peer-cert-file"),
                  .private_key = FindSetting(arguments, "peer-key-file"),
                  .certificate_authority = FindSetting(arguments, "peer-trusted-ca-file")}};
  if (settings.log_directory.empty())
    settings.log_directory = settings.data_directory / "member/wal";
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
  settings.peer_urls_by_name = peer_urls;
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

// Returns the state of each other member, by peer URL. Unreachable and running members have none.
absl::StatusOr<std::map<std::string, std::string>> FetchStates(const MemberSettings& settings) {
  std::map<std::string, std::string> states;
  for (const std::string& url : settings.other_peer_urls) {
    const absl::StatusOr<std::string> state = SendHttpRequest(url + kStatePath, settings.secrets);
    if (absl::IsUnavailable(state.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(state.status());
    if (*state == kWaitingState || *state == kReadyState) states[url] = *state;
  }
  return states;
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

// Fails unless all members with `running_urls` are in contact with a quorum and list the same ones.
absl::StatusOr<MembersByUrl> ListMembers(const MemberSettings& settings,
                                         const std::vector<std::string>& running_urls) {
  MembersByUrl members;
  for (const std::string& url : running_urls) {
    LOCKSTEP_ASSIGN_OR_RETURN(const json listing,
                              CallMember(settings, url, "list", {{"linearizable", true}}));
    const MembersByUrl earlier_members = std::exchange(members, {});
    for (const json& member : listing.at("members")) {
      members[member.at("peerURLs").at(0)] = {member.at("ID"), member.contains("name")};
    }
    if (!earlier_members.empty() && earlier_members != members) {
      return absl::UnavailableError(fmt::format("{} lists other members than its peers", url));
    }
  }
  return members;
}

// Removes the old ids of the members without a log, and the stopped members that --initial-cluster
// omits. etcd adds no member while one is missing. Safe to repeat.
absl::Status RemoveLostMembers(const MemberSettings& settings,
                               const std::vector<std::string>& running_urls) {
  LOCKSTEP_ASSIGN_OR_RETURN(MembersByUrl members, ListMembers(settings, running_urls));
  // An id that had started before its host reported no log cannot be that host's new id.
  LOCKSTEP_ASSIGN_OR_RETURN(const auto states, FetchStates(settings));
  for (const std::string& url : settings.other_peer_urls) {
    if (!states.contains(url) || !members[url].has_started) members.erase(url);
  }
  for (const auto& [url, member] : members) {
    if (url != settings.peer_url && !states.contains(url) &&
        SendHttpRequest(url + "/members", settings.secrets).ok()) {
      return absl::FailedPreconditionError(fmt::format(
          "--initial-cluster omits the running member {}; list it there, or stop it", url));
    }
  }
  for (const auto& [url, member] : members) {
    LOCKSTEP_RETURN_IF_ERROR(
        CallMember(settings, running_urls.front(), "remove", {{"ID", member.id}}).status());
    spdlog::info("removed etcd member {} at {}", member.id, url);
  }
  return absl::OkStatus();
}

// Removes the lost members and then adds this one, unless `is_added`. In that order, the running
// members remain a quorum even if this one never starts. Returns the value of --initial-cluster
// with which it joins. Fails until the running members have been connected for 5 s.
absl::StatusOr<std::string> JoinMembers(const MemberSettings& settings,
                                        const std::map<std::string, std::string>& states,
                                        bool& is_added) {
  std::vector<std::string> running_urls = settings.other_peer_urls;
  std::erase_if(running_urls, [&](const std::string& url) { return states.contains(url); });
  if (!is_added) {
    LOCKSTEP_RETURN_IF_ERROR(RemoveLostMembers(settings, running_urls));
    // etcd does not start if the members change after its addition.
    if (!states.empty() && states.begin()->first < settings.peer_url) {
      return absl::UnavailableError(fmt::format("{} joins first", states.begin()->first));
    }
    LOCKSTEP_RETURN_IF_ERROR(CallMember(settings, running_urls.front(), "add",
                                        {{"peerURLs", json::array({settings.peer_url})}})
                                 .status());
    is_added = true;
  }
  // etcd takes its id from whichever member answers first, so all must have applied the change.
  LOCKSTEP_ASSIGN_OR_RETURN(const MembersByUrl members, ListMembers(settings, running_urls));
  std::vector<std::string> entries;
  for (const auto& [name, url] : settings.peer_urls_by_name) {
    if (members.contains(url)) entries.push_back(fmt::format("{}={}", name, url));
  }
  return absl::StrJoin(entries, ",");
}

// For a ready member, which has never voted. Once one member runs, a waiting one can only be added
// by a quorum. So none starts first while another waits or a quorum is not ready, and every ready
// one follows the first.
bool MayStartNewCluster(const MemberSettings& settings,
                        const std::map<std::string, std::string>& states) {
  const size_t ready_count = std::ranges::count(states | std::views::values, kReadyState);
  if (ready_count == states.size() && 2 * (ready_count + 1) > settings.peer_urls_by_name.size()) {
    return true;
  }
  return std::ranges::any_of(settings.other_peer_urls, [&](const std::string& url) {
    return !states.contains(url) && SendHttpRequest(url + "/members", settings.secrets).ok();
  });
}

// Returns the values of etcd's flags, by name, with which a member without a log may start.
absl::StatusOr<std::map<std::string, std::string>> WaitForAdmission(
    const MemberSettings& settings) {
  using Flags = std::map<std::string, std::string>;
  std::atomic<bool> is_ready = false;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto server, ServeState(settings, is_ready));
  bool is_added = false;
  TimePoint log_time = Clock::now() + kLogInterval;
  for (Duration interval = kMinPollInterval;;
       interval = std::min(interval * 5 / 4, kMaxPollInterval)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto states, FetchStates(settings));
    if (states.size() == settings.other_peer_urls.size()) is_ready = true;
    if (is_ready && MayStartNewCluster(settings, states)) {
      return Flags{{"initial-cluster-state", "new"}};
    }
    if (!is_ready) {
      const absl::StatusOr<std::string> members = JoinMembers(settings, states, is_added);
      if (members.ok()) {
        return Flags{{"initial-cluster-state", "existing"}, {"initial-cluster", *members}};
      }
      if (Clock::now() >= log_time) {
        log_time = Clock::now() + kLogInterval;
        spdlog::warn(
            "{} has no etcd log; waiting for a quorum to add this member, or for every "
            "member to start without a log: {}",
            settings.data_directory.string(), members.status());
      }
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace

bool HasEtcdLog(const fs::path& data_directory) {
  return ContainsLog(data_directory / "member/wal");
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
  const fs::path default_log_directory = settings.data_directory / "member/wal";
  // A directory that cannot be read may still hold a log.
  if (access(settings.log_directory.c_str(), R_OK) != 0 && errno != ENOENT) {
    return MakeErrnoStatus(fmt::format("cannot read {}", settings.log_directory.string()));
  }
  if (ContainsLog(settings.log_directory)) {
    if (std::error_code error; !fs::exists(settings.data_directory / "member", error) && !error) {
      return absl::FailedPreconditionError(fmt::format(
          "--wal-dir {0} has a log, but --data-dir {1} is empty; mount it, or delete {0} to "
          "replace this member",
          settings.log_directory.string(), settings.data_directory.string()));
    }
  } else if (ContainsLog(default_log_directory)) {
    return absl::FailedPreconditionError(fmt::format("the log is in {}; move it to --wal-dir {}",
                                                     default_log_directory.string(),
                                                     settings.log_directory.string()));
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto flags, WaitForAdmission(settings));
    spdlog::info("starting etcd without a log, with --initial-cluster-state={}",
                 flags.at("initial-cluster-state"));
    // A database without its log belongs to the old id.
    fs::remove_all(settings.data_directory / "member");
    for (const auto& [name, value] : flags) {
      // etcd refuses a setting that is both a variable and a flag.
      unsetenv(GetVariableName(name).c_str());
      arguments.push_back(fmt::format("--{}={}", name, value));
    }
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
