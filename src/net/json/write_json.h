#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/status.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep {

// Why changes could not be read, by their index in the request.
using UnreadableChanges = std::map<uint32_t, std::string>;

// Reads protobuf's JSON mapping into an empty request, but with bare attribute values and with ids
// as strings or integers. A change that does not fit the schema is left empty, so that it fails
// alone, and the result has the cause for the first thousand. With `all_or_nothing` or `part`,
// such a change fails the request with INVALID_ARGUMENT, as other errors do.
absl::StatusOr<UnreadableChanges> ParseWriteJson(std::string_view text, v1::WriteRequest& request);

// Returns the JSON of `response`, in which the errors of `changes` have their causes.
std::string FormatWriteJson(v1::WriteResponse response, const UnreadableChanges& changes);

}  // namespace lockstep
