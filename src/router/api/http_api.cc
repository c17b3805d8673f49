#include "router/api/http_api.h"

#include <nlohmann/json.hpp>

#include "net/json/json.h"
#include "net/json/search_json.h"
#include "net/json/write_json.h"
#include "net/parsed_size.h"
#include "router/core/calls/call_cost.h"
#include "router/core/calls/item_read.h"

namespace lockstep::router {
namespace {

constexpr size_t kMaxBodyBytes = 32 << 20;
// A larger body is parsed on another thread than the event loop.
constexpr size_t kMaxInlineBodyBytes = 64 << 10;
// A quoted 64-bit id, a score and their commas.
constexpr size_t kJsonHitBytes = 38;

std::string FormatResponse(bool is_batch, const v1::BatchSearchResponse& batch) {
  return is_batch ? FormatSearchJson(batch) : FormatSearchJson(batch.responses(0));
}

// Resizes `memory` to the estimated size of the parsed `body`, and returns that.
absl::StatusOr<size_t> ReserveParsedBytes(const std::string& body, MemoryReservation& memory) {
  absl::StatusOr<size_t> size_bytes = EstimateParsedJsonBytes(body, kMaxParsedRequestBytes);
  LOCKSTEP_RETURN_IF_ERROR(CountBadRequest(Protocol::kHttp, size_bytes.status()));
  LOCKSTEP_RETURN_IF_ERROR(
      CountRefusal(Protocol::kHttp, RefusalReason::kMemoryLimit, memory.Resize(*size_bytes)));
  return size_bytes;
}

absl::StatusOr<size_t> ParseLargeBody(const std::string& body, google::protobuf::Message& request,
                                      MemoryReservation& memory) {
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t size_bytes, ReserveParsedBytes(body, memory));
  LOCKSTEP_RETURN_IF_ERROR(CountBadRequest(Protocol::kHttp, ParseSearchJson(body, request)));
  return size_bytes;
}

BulkJob MakeBulkJob(const HttpApiBackend& backend, SearchCall call, std::string body,
                    HttpResponder respond) {
  const bool is_batch = call.is_batch;
  call.is_cancelled = respond.is_cancelled;
  BulkJob job = {.protocol = Protocol::kHttp,
                 .call = std::move(call),
                 .input_bytes = body.size(),
                 .submit_call = backend.submit_call,
                 .encoded_hit_bytes = kJsonHitBytes,
                 .encode_response = std::bind_front(FormatResponse, is_batch)};
  if (job.call.batch.requests().empty()) {
    job.parse_request = std::bind_front(ParseLargeBody, std::move(body));
  }
  job.send_response = [respond = std::move(respond)](absl::StatusOr<std::string> response) {
    respond(response.ok() ? HttpResponse{.body = *std::move(response)}
                          : MakeErrorResponse(response.status()));
  };
  return job;
}

void HandleSearch(const HttpApiBackend& backend, bool is_batch, std::string body,
                  HttpResponder respond) {
  SearchCall call{.is_batch = is_batch,
                  .arrival_time = Clock::now(),
                  .traceparent = std::move(respond.traceparent)};
  const bool is_large = body.size() > kMaxInlineBodyBytes;
  if (!is_large) {
    const absl::Status status = ParseSearchJson(body, AddRequestMessage(call));
    if (!status.ok()) return respond(MakeErrorResponse(CountBadRequest(Protocol::kHttp, status)));
  }
  if (is_large || IsBulkCall(call.batch)) {
    return backend.bulk_runner.StartJob(
        MakeBulkJob(backend, std::move(call), std::move(body), std::move(respond)));
  }
  call.on_finish = [is_batch, respond = std::move(respond)](const absl::Status& status,
                                                            v1::BatchSearchResponse& batch) {
    if (!status.ok()) return respond(MakeErrorResponse(status));
    respond({.body = FormatResponse(is_batch, batch)});
  };
  backend.submit_call(std::move(call));
}

void HandleGetItems(const HttpApiBackend& backend, std::string body, HttpResponder respond) {
  const auto item_read = std::make_shared<ItemRead>();
  SearchCall call{.item_read = item_read,
                  .arrival_time = Clock::now(),
                  .traceparent = std::move(respond.traceparent)};
  BulkJob job = MakeBulkJob(backend, std::move(call), std::move(body), std::move(respond));
  job.encode_response = [item_read](const v1::BatchSearchResponse& batch) {
    return FormatSearchJson(item_read->MakeResponse(batch.responses(0)));
  };
  backend.bulk_runner.StartJob(std::move(job));
}

void HandleWrite(const HttpApiBackend& backend, std::string body, HttpResponder respond) {
  const auto unreadable_changes = std::make_shared<UnreadableChanges>();
  WriteJob job = {.protocol = Protocol::kHttp,
                  .input_bytes = body.size(),
                  .is_cancelled = respond.is_cancelled};
  job.parse_request = [unreadable_changes, body = std::move(body)](
                          v1::WriteRequest& request,
                          MemoryReservation& memory) -> absl::StatusOr<size_t> {
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t size_bytes, ReserveParsedBytes(body, memory));
    absl::StatusOr<UnreadableChanges> changes = ParseWriteJson(body, request);
    LOCKSTEP_RETURN_IF_ERROR(CountBadRequest(Protocol::kHttp, changes.status()));
    *unreadable_changes = *std::move(changes);
    return size_bytes;
  };
  job.send_response = [unreadable_changes,
                       respond = std::move(respond)](absl::StatusOr<v1::WriteResponse> response) {
    if (!response.ok()) return respond(MakeErrorResponse(response.status()));
    respond({.body = FormatWriteJson(*std::move(response), *unreadable_changes)});
  };
  backend.write_forwarder.StartJob(std::move(job));
}

// Protobuf would omit an absent version; null keeps the set of keys constant.
std::string FormatEpoch(const v1::EpochInfo& info) {
  auto object = nlohmann::ordered_json::parse(FormatJson(info));
  for (const char* name : {"active", "next", "previous"}) object.emplace(name, nullptr);
  const auto is_default = [](const v1::AliasInfo& alias) { return alias.alias() == "default"; };
  if (std::ranges::all_of(info.aliases(), is_default)) object.erase("aliases");
  return object.dump();
}

}  // namespace

std::vector<HttpRoute> MakeApiRoutes(const HttpApiBackend& backend, const std::string& token) {
  const auto get_epoch = [backend](const std::string&, const HttpResponder& respond) {
    const absl::StatusOr<v1::EpochInfo> info = backend.get_epoch();
    respond(info.ok() ? HttpResponse{.body = FormatEpoch(*info)}
                      : MakeErrorResponse(info.status()));
  };
  const auto search = std::bind_front(HandleSearch, backend);
  return {{"POST", "/v1/search", token, std::bind_front(search, false), kMaxBodyBytes},
          {"POST", "/v1/batch_search", token, std::bind_front(search, true), kMaxBodyBytes},
          {"POST", "/v1/get_items", token, std::bind_front(HandleGetItems, backend), kMaxBodyBytes},
          {"GET", "/v1/epoch", token, get_epoch},
          {"POST", "/v1/write", backend.write_forwarder.GetToken(),
           std::bind_front(HandleWrite, backend), kMaxBodyBytes, /*is_write=*/true}};
}

}  // namespace lockstep::router
