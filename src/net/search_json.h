// The JSON mapping of json.h for the messages on the query path, whose long numeric arrays
// protobuf converts slowly (journal/interface-costs.md). Thread-safe.

#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep {

// Returns the same JSON value as FormatJson.
std::string FormatSearchJson(const v1::SearchResponse& response);
std::string FormatSearchJson(const v1::BatchSearchResponse& batch);

// Like ParseJson, for an empty SearchRequest or BatchSearchRequest.
absl::Status ParseSearchJson(std::string_view text, google::protobuf::Message& request);

}  // namespace lockstep
