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
// The same, but an attribute's value is a bare string or number.
std::string FormatSearchJson(const v1::GetItemsResponse& response);

// Reads protobuf's JSON mapping into an empty request of SearchService. An id or a
// bound that its field cannot hold goes to the field that can.
absl::Status ParseSearchJson(std::string_view text, google::protobuf::Message& request);

// Sets `min` or `max`, or the int64 field beside it if a double could round `bound`.
void SetRangeBound(long double bound, bool is_min, v1::AttributeRange& range);

}  // namespace lockstep
