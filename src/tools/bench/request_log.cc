#include "tools/bench/request_log.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/strings/escaping.h"

namespace lockstep::bench {
namespace {

template <typename Array>
std::string EncodeArray(const Array& array) {
  return absl::Base64Escape(
      {reinterpret_cast<const char*>(array.data()), array.size() * sizeof(*array.data())});
}

// Returns the wall time minus the monotonic time. A preemption between the two readings lowers a
// sample, and would shift every logged time.
Duration MeasureClockOffset() {
  constexpr int kSampleCount = 16;
  Duration offset = Duration::min();
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
    offset = std::max<Duration>(offset, wall_time - Clock::now().time_since_epoch());
  }
  return offset;
}

}  // namespace

absl::StatusOr<std::unique_ptr<RequestLog>> RequestLog::Create(
    const std::string& path, const QuerySet& queries, std::vector<std::string> router_addresses,
    uint32_t k) {
  std::unique_ptr<RequestLog> log(new RequestLog());
  log->path_ = path;
  log->queries_ = &queries;
  log->router_addresses_ = std::move(router_addresses);
  log->k_ = k;
  log->clock_offset_ = MeasureClockOffset();
  const absl::MutexLock lock(&log->mutex_);
  log->stream_.open(path);
  if (!log->stream_) return MakeErrnoStatus(path);
  return log;
}

void RequestLog::WriteOutcome(const QueryOutcome& outcome) {
  const auto get_unix_time = [this](TimePoint time) {
    return ToSeconds(time.time_since_epoch() + clock_offset_);
  };
  nlohmann::json record = {
      {"scheduled_time", get_unix_time(outcome.scheduled_time)},
      {"send_time", get_unix_time(outcome.call.send_time)},
      {"end_time", get_unix_time(outcome.end_time)},
      {"router", router_addresses_[outcome.call.router]},
      {"hedge_count", outcome.call.hedge_count},
      {"retry_count", outcome.call.retry_count},
      {"round_count", outcome.call.round_count},
      {"k", k_},
      {"filtered", outcome.query.is_filtered},
      {"min_epoch", outcome.min_epoch},
      {"code", absl::StatusCodeToString(outcome.status.code())},
      {"message", std::string(outcome.status.message())},
  };
  for (const SpaceQueries& queries : queries_->ListSpaces()) {
    record["vectors"][queries.space] = EncodeArray(queries.GetVector(outcome.query));
  }
  if (const v1::SearchResponse* response = outcome.response) {
    record["epoch"] = response->epoch();
    record["version"] = response->version();
    record["version_epoch"] = response->version_epoch();
    record["space"] = response->space();
    record["log_position"] = response->log_position();
    record["staleness_ms"] = response->staleness_ms();
    record["missing_shards"] = response->missing_shards();
    record["ids"] = EncodeArray(response->ids());
    if (!response->string_ids().empty()) record["string_ids"] = response->string_ids();
    record["scores"] = EncodeArray(response->scores());
  }
  const std::string line = record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  const absl::MutexLock lock(&mutex_);
  stream_ << line << '\n';
}

absl::Status RequestLog::FlushFile() {
  const absl::MutexLock lock(&mutex_);
  if (stream_.flush()) return absl::OkStatus();
  return absl::DataLossError(fmt::format("writing {} failed", path_));
}

}  // namespace lockstep::bench
