#include "status_page/status_page.h"

#include <nlohmann/json.hpp>

#include "net/json/json.h"

namespace lockstep::status_page {
namespace {

constexpr const char* kPage =
#include "index.html.inc"
    ;
constexpr const char* kStyleSheet =
#include "status.css.inc"
    ;
constexpr const char* kScript =
#include "status.js.inc"
    ;
constexpr const char* kElementsScript =
#include "elements.js.inc"
    ;

HttpRoute MakeAssetRoute(const char* path, const std::string& media_type, const char* content) {
  const HttpResponse response = {.content_type = media_type + "; charset=utf-8", .body = content};
  return {.method = "GET",
          .path = path,
          .handler = [response](const std::string&, const HttpResponder& respond) {
            respond(response);
          }};
}

}  // namespace

std::vector<HttpRoute> MakeRoutes(const std::string& admin_token,
                                  std::function<absl::StatusOr<v1::ClusterStatus>()> get_status,
                                  std::function<absl::StatusOr<LeaderPage>()> get_leader) {
  auto handle_status = [get_status = std::move(get_status)](const std::string&,
                                                            const HttpResponder& respond) {
    const absl::StatusOr<v1::ClusterStatus> status = get_status();
    respond(status.ok() ? HttpResponse{.body = FormatJson(*status)}
                        : MakeErrorResponse(status.status()));
  };
  auto handle_leader = [get_leader = std::move(get_leader)](const std::string&,
                                                            const HttpResponder& respond) {
    const absl::StatusOr<LeaderPage> leader = get_leader();
    if (!leader.ok()) return respond(MakeErrorResponse(leader.status()));
    const nlohmann::json body = {{"name", leader->name}, {"url", leader->url}};
    respond({.body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)});
  };
  return {
      {.method = "GET",
       .path = "/v1/leader",
       .token = admin_token,
       .handler = std::move(handle_leader)},
      MakeAssetRoute("/elements.js", "text/javascript", kElementsScript),
      MakeAssetRoute("/", "text/html", kPage),
      MakeAssetRoute("/status.css", "text/css", kStyleSheet),
      MakeAssetRoute("/status.js", "text/javascript", kScript),
      {.method = "GET",
       .path = "/v1/status",
       .token = admin_token,
       .handler = std::move(handle_status)},
  };
}

}  // namespace lockstep::status_page
