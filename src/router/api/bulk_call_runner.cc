#include "router/api/bulk_call_runner.h"

#include <algorithm>

#include "common/text.h"
#include "router/core/calls/request_checks.h"

namespace lockstep::router {
namespace {

constexpr size_t kMaxSmallJobBytes = 2 << 20;
// Of a SearchResponse in memory.
constexpr size_t kResponseBytes = 512;
constexpr size_t kHitBytes = sizeof(uint64_t) + sizeof(float);
// The memory of responses with strings, and of their encoding, relative to their encoded size.
constexpr size_t kStringExpansionFactor = 4;

class RunningJob : public std::enable_shared_from_this<RunningJob> {
 public:
  RunningJob(BulkJob job, TaskPoster post_small_task, TaskPoster post_large_task)
      : job_(std::move(job)),
        post_small_task_(std::move(post_small_task)),
        post_large_task_(std::move(post_large_task)) {}

  void StartJob() { PostStep(job_.input_bytes, &RunningJob::SubmitCall); }

 private:
  void PostStep(size_t size_bytes, void (RunningJob::*step)()) {
    (size_bytes <= kMaxSmallJobBytes ? post_small_task_
                                     : post_large_task_)(std::bind_front(step, shared_from_this()));
  }

  absl::Status ReserveMemory() {
    return CountRefusal(job_.protocol, RefusalReason::kMemoryLimit, memory_.Resize(size_bytes_));
  }

  absl::Status PrepareCall() {
    SearchCall& call = job_.call;
    if (*call.is_cancelled) return absl::CancelledError("the client cancelled the call");
    size_t request_bytes = 0;
    if (job_.parse_request) {
      LOCKSTEP_ASSIGN_OR_RETURN(request_bytes, std::exchange(job_.parse_request, nullptr)(
                                                   AddRequestMessage(call), memory_));
    }
    LOCKSTEP_RETURN_IF_ERROR(CountBadRequest(job_.protocol, ValidateCall(call)));
    CountBadRequest(job_.protocol, call.validation_error).IgnoreError();
    call.is_validated = true;
    size_bytes_ = request_bytes;
    for (v1::SearchRequest& request : *call.batch.mutable_requests()) {
      // The engine would otherwise sort and trim the ids on its event loop, and copy the unknown
      // fields of a filter to the nodes.
      std::ranges::sort(*request.mutable_exclude_ids());
      for (std::string& text : *request.mutable_exclude_string_ids()) {
        if (const std::string_view id = TrimText(text); id.size() < text.size())
          text = std::string(id);
      }
      if (request.has_filter()) request.mutable_filter()->DiscardUnknownFields();
      size_bytes_ += kResponseBytes + request.k() * (kHitBytes + job_.encoded_hit_bytes);
    }
    return ReserveMemory();
  }

  void SubmitCall() {
    if (status_ = PrepareCall(); !status_.ok()) return FinishJob();
    SearchCall call = std::move(job_.call);
    call.finished_batch = &job_.call.batch;
    // `on_finish` keeps this object alive, and no other thread uses it until then.
    call.reserve_response_bytes = [this](size_t encoded_bytes) {
      size_bytes_ = std::max(size_bytes_, kStringExpansionFactor * encoded_bytes);
      return ReserveMemory();
    };
    call.on_finish = [this, self = shared_from_this()](const absl::Status& status,
                                                       v1::BatchSearchResponse& responses) {
      status_ = status;
      responses_.Swap(&responses);
      PostStep(size_bytes_, &RunningJob::FinishJob);
    };
    job_.submit_call(std::move(call));
  }

  void FinishJob() {
    absl::StatusOr<std::string> response = std::string();
    if (status_.ok()) {
      response = job_.encode_response(responses_);
    } else {
      response = status_;
    }
    job_.call.batch = {};
    responses_ = {};
    // The connection takes over the reservation of the encoded response.
    memory_.Shrink(0);
    job_.send_response(std::move(response));
  }

  BulkJob job_;
  const TaskPoster post_small_task_;
  const TaskPoster post_large_task_;
  MemoryReservation memory_;
  size_t size_bytes_ = 0;
  absl::Status status_;
  v1::BatchSearchResponse responses_;
};

}  // namespace

void BulkCallRunner::StartJob(BulkJob job) const {
  std::make_shared<RunningJob>(std::move(job), small_threads_.MakePoster(),
                               large_threads_.MakePoster())
      ->StartJob();
}

}  // namespace lockstep::router
