#include "launcher/etcd_membership.h"

#include <nlohmann/json.hpp>

#include "launcher/cluster_layout.h"
#include "launcher/http_client.h"

namespace lockstep::launcher {

bool HasEtcdData(const ProcessSpec& spec) {
  std::error_code error;
  return spec.role == Role::kEtcd &&
         std::filesystem::exists(spec.data_directory / "member" / "wal", error);
}

absl::Status ReplaceEtcdMember(const ProcessSpec& lost_member, const ProcessSpec& running_member,
                               const SecretPaths& secrets) {
  const std::string url_prefix = FormatUrl(running_member.grpc_address, secrets) + "/v3/cluster/";
  const auto call_etcd = [&](const std::string& method, const nlohmann::json& request) {
    return SendHttpRequest(url_prefix + method, secrets, request.dump());
  };
  const auto peer_urls = nlohmann::json::array({GetEtcdPeerUrl(lost_member, secrets)});
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text,
                            call_etcd("member/list", nlohmann::json::object()));
  const nlohmann::json listing = nlohmann::json::parse(text);
  for (const nlohmann::json& member : listing.at("members")) {
    if (member.at("peerURLs") != peer_urls) continue;
    // A member has no name between its addition and its first start.
    if (!member.contains("name")) return absl::OkStatus();
    LOCKSTEP_RETURN_IF_ERROR(call_etcd("member/remove", {{"ID", member.at("ID")}}).status());
  }
  return call_etcd("member/add", {{"peerURLs", peer_urls}}).status();
}

}  // namespace lockstep::launcher
