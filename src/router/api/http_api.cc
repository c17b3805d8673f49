#include "router/api/http_api.h"

#include <nlohmann/json.hpp>

#include "net/json.h"
#include "net/search_json.h"

namespace lockstep::router {
namespace {

void HandleSearch(const HttpApiBackend& backend, bool is_batch, const std::string& body,
                  HttpResponder respond) {
  SearchCall call{.is_batch = is_batch, .arrival_time = Clock::now()};
  if (const absl::Status status = is_batch ? ParseSearchJson(body, call.batch)
                                           : ParseSearchJson(body, *call.batch.add_requests());
      !status.ok()) {
    return respond(MakeErrorResponse(status));
  }
  call.on_finish = [is_batch, respond = std::move(respond)](const absl::Status& status,
                                                            v1::BatchSearchResponse& batch) {
    if (!status.ok()) return respond(MakeErrorResponse(status));
    respond({.body = is_batch ? FormatSearchJson(batch) : FormatSearchJson(batch.responses(0))});
  };
  backend.submit_call(std::move(call));
}

// Protobuf would omit an absent version; null keeps the set of keys constant.
std::string FormatEpoch(const v1::EpochInfo& info) {
  auto object = nlohmann::ordered_json::parse(FormatJson(info));
  for (const char* name : {"active", "next", "previous"}) object.emplace(name, nullptr);
  return object.dump();
}

}  // namespace

std::vector<HttpRoute> MakeApiRoutes(const HttpApiBackend& backend, const std::string& token) {
  const auto get_epoch = [backend](const std::string&, const HttpResponder& respond) {
    const absl::StatusOr<v1::EpochInfo> info = backend.get_epoch();
    respond(info.ok() ? HttpResponse{.body = FormatEpoch(*info)}
                      : MakeErrorResponse(info.status()));
  };
  return {{"POST", "/v1/search", token, std::bind_front(HandleSearch, backend, false)},
          {"POST", "/v1/batch_search", token, std::bind_front(HandleSearch, backend, true)},
          {"GET", "/v1/epoch", token, get_epoch}};
}

}  // namespace lockstep::router
