#include "router/core/calls/reply_window.h"

#include <algorithm>

#include "common/units.h"
#include "index/columns/hit_record.h"
#include "index/columns/value.h"
#include "router/core/options.h"
#include "router/core/queries/sub_query.h"
#include "version/column_schema.h"

namespace lockstep::router {
namespace {

constexpr size_t kFirstClassLimitBytes = 16 << 10;
constexpr size_t kClassSizeFactor = 4;
// A size class may use this part of the window, whatever the others use.
constexpr size_t kGuaranteedShareDivisor = 8;
constexpr Duration kExpiryCheckInterval = std::chrono::milliseconds(5);

size_t EstimateHitBytes(const v1::SearchRequest& request, const internal::ColumnSchema& schema) {
  const auto get_field_bytes = [](bool is_string) {
    return sizeof(std::string_view) + index::kFieldHeaderBytes +
           (is_string ? index::kMaxValueBytes : sizeof(uint64_t));
  };
  const auto get_attribute_bytes = [&](const std::string& name) {
    const absl::StatusOr<index::ValueType> type = version::GetAttributeType(schema, name);
    return get_field_bytes(type.ok() && *type == index::ValueType::kString);
  };
  size_t size_bytes = sizeof(index::Hit);
  if (schema.id_type() == v1::ID_TYPE_STRING) size_bytes += get_field_bytes(true);
  if (request.has_group_limit())
    size_bytes += get_attribute_bytes(request.group_limit().attribute());
  for (const std::string& name : request.return_attributes())
    size_bytes += get_attribute_bytes(name);
  return size_bytes;
}

}  // namespace

size_t EstimateReplyBytes(const PinnedCall& pinned) {
  size_t size_bytes = 0;
  for (int index = 0; index < pinned.GetRoutedCount(); ++index) {
    const v1::SearchRequest& request = pinned.call.batch.requests(index);
    const VersionRoutes& version = *pinned.choices[index].version;
    const size_t node_count =
        std::max<size_t>(1, version.replicas.size() / version.max_shard_count);
    const uint32_t k = request.k() * (request.has_group_limit() ? 2 : 1) +
                       std::min(request.exclude_string_ids_size(), 4 * request.k());
    const size_t hit_count = node_count * ComputeLimit(k, 1 / static_cast<double>(node_count),
                                                       EngineOptions().truncation_margin);
    size_bytes += hit_count * EstimateHitBytes(request, version.entry->columns());
    // The sub-queries wait in the router's buffers for as long as a node does not read.
    size_bytes += sizeof(uint64_t) * request.exclude_ids_size();
    if (request.has_filter()) size_bytes += request.filter().ByteSizeLong();
  }
  return size_bytes;
}

ReplyWindow::SizeClass& ReplyWindow::GetSizeClass(size_t reply_bytes) {
  size_t index = 0;
  for (size_t limit_bytes = kFirstClassLimitBytes;
       reply_bytes >= limit_bytes && index + 1 < size_classes_.size();
       limit_bytes *= kClassSizeFactor) {
    ++index;
  }
  return size_classes_[index];
}

bool ReplyWindow::HasCapacity(const SizeClass& size_class) const {
  return reserved_bytes_ < max_bytes_ ||
         size_class.reserved_bytes < max_bytes_ / kGuaranteedShareDivisor;
}

bool ReplyWindow::ReserveBytes(PinnedCall& pinned, std::list<PinnedCall>& calls, TimePoint now) {
  const size_t reply_bytes = EstimateReplyBytes(pinned);
  SizeClass& size_class = GetSizeClass(reply_bytes);
  if (!HasCapacity(size_class)) {
    size_class.waiting_calls.splice(size_class.waiting_calls.end(), calls, pinned.position);
    check_time_ = std::min(check_time_, now + kExpiryCheckInterval);
    return false;
  }
  pinned.reserved_reply_bytes = reply_bytes;
  size_class.reserved_bytes += reply_bytes;
  reserved_bytes_ += reply_bytes;
  return true;
}

void ReplyWindow::ReleaseBytes(PinnedCall& pinned) {
  const size_t reply_bytes = std::exchange(pinned.reserved_reply_bytes, 0);
  GetSizeClass(reply_bytes).reserved_bytes -= reply_bytes;
  reserved_bytes_ -= reply_bytes;
}

PinnedCall* ReplyWindow::ResumeCall(std::list<PinnedCall>& calls) {
  for (SizeClass& size_class : size_classes_) {
    if (size_class.waiting_calls.empty() || !HasCapacity(size_class)) continue;
    calls.splice(calls.end(), size_class.waiting_calls, std::prev(size_class.waiting_calls.end()));
    return &calls.back();
  }
  return nullptr;
}

std::list<PinnedCall> ReplyWindow::TakeExpiredCalls(TimePoint now) {
  std::list<PinnedCall> expired_calls;
  if (now < check_time_) return expired_calls;
  for (SizeClass& size_class : size_classes_) {
    std::list<PinnedCall>& calls = size_class.waiting_calls;
    for (auto next = calls.begin(); next != calls.end();) {
      const PinnedCall& pinned = *next++;
      if (now >= pinned.call.arrival_time + GetMaxDeferral(pinned.call)) {
        expired_calls.splice(expired_calls.end(), calls, pinned.position);
      }
    }
  }
  check_time_ = GetWaitingCount() == 0 ? TimePoint::max() : now + kExpiryCheckInterval;
  return expired_calls;
}

size_t ReplyWindow::GetWaitingCount() const {
  size_t count = 0;
  for (const SizeClass& size_class : size_classes_) count += size_class.waiting_calls.size();
  return count;
}

absl::Status ReplyWindow::MakeOverloadError() const {
  return absl::ResourceExhaustedError(
      fmt::format("the cluster is overloaded: the call waited half of its timeout for a share of "
                  "the {} of replies that this router thread has in flight",
                  FormatSize(max_bytes_)));
}

}  // namespace lockstep::router
