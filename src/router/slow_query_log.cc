#include "router/slow_query_log.h"

#include <spdlog/spdlog.h>

namespace lockstep::router {
namespace {

std::string FormatTrace(const QueryTrace& trace) {
  std::string text = fmt::format("total_ms={:.2f} code={} version={:?} k={}",
                                 1e3 * ToSeconds(trace.stages.GetTotal()),
                                 absl::StatusCodeToString(trace.code), trace.version, trace.k);
  for (const auto& [name, stage] : kStages) {
    text += fmt::format(" {}_ms={:.2f}", name, 1e3 * ToSeconds(trace.stages.*stage));
  }
  text += fmt::format(" last_attempt={}",
                      kAttemptKindNames[static_cast<size_t>(trace.stages.last_attempt)]);
  if (!trace.slowest_node.empty()) text += fmt::format(" slowest_node={:?}", trace.slowest_node);
  if (!trace.traceparent.empty()) text += fmt::format(" traceparent={:?}", trace.traceparent);
  return text;
}

}  // namespace

void SlowQueryLog::LogQueries(std::span<const QueryTrace> traces, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  if (now >= period_end_) {
    period_end_ = now + std::chrono::seconds(1);
    line_count_ = 0;
  }
  for (const QueryTrace& trace : traces) {
    if (line_count_ == kMaxLinesPerSecond) return;
    ++line_count_;
    spdlog::info("slow query: {}", FormatTrace(trace));
  }
}

}  // namespace lockstep::router
