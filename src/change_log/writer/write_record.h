// Records a producer's write, and answers a request from such records. No I/O.

#pragma once

#include <optional>
#include <span>

#include "change_log/producer_table.h"
#include "change_log/writer/change_list.h"
#include "common/status.h"

namespace lockstep::change_log {

// Checks the `messages` of a whole request.
absl::Status ValidateMessages(const v1::WriteRequest& request, const ChangeList& changes);

// Returns the record of a whole request with a producer, without its outcome. The digest does not
// depend on the order of a change's lists where that has no meaning.
internal::ProducerSequence StartWriteRecord(const v1::WriteRequest& request,
                                            const ChangeList& changes);
// `errors` are ascending by index.
void RecordErrors(std::span<const v1::ChangeError> errors, internal::ProducerSequence& record);

// Sets the position and the errors of the first response to the write of `record`.
void RepeatResponse(const internal::ProducerSequence& record, v1::WriteResponse& response);

enum class WriteDecision : uint8_t { kApply, kRepeatResponse, kSkip };

// Decides about a whole `request` with `digest`, while its producer has no pending write. Fails
// with FAILED_PRECONDITION if other changes were written under its sequence.
absl::StatusOr<WriteDecision> DecideWrite(const v1::WriteRequest& request, uint64_t digest,
                                          const ProducerTable& producers);

}  // namespace lockstep::change_log
