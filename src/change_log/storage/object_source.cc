#include "change_log/storage/object_source.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep::change_log {

absl::Status MakeObjectSizeError(const std::string& key, uint64_t max_size_bytes) {
  return absl::OutOfRangeError(fmt::format("{} is larger than {} bytes", key, max_size_bytes));
}

ObjectSource MakeObjectSource(std::shared_ptr<LogSource> source, std::stop_token stop_token) {
  return [source = std::move(source), stop_token = std::move(stop_token)](
             const std::string& key, uint64_t max_size_bytes) -> absl::StatusOr<std::string> {
    internal::ReadLogRequest request;
    request.set_object_key(key);
    request.set_max_object_bytes(std::min(max_size_bytes, kObjectRangeBytes));
    LOCKSTEP_ASSIGN_OR_RETURN(auto response, source->ReadLog(request, stop_token));
    const uint64_t size_bytes = response.object_size_bytes();
    if (size_bytes > max_size_bytes) return MakeObjectSizeError(key, max_size_bytes);
    std::string bytes = std::move(*response.mutable_object());
    bytes.reserve(size_bytes);
    while (bytes.size() < size_bytes) {
      request.set_object_offset(bytes.size());
      LOCKSTEP_ASSIGN_OR_RETURN(response, source->ReadLog(request, stop_token));
      if (response.object_size_bytes() != size_bytes || response.object().empty()) {
        return absl::UnavailableError(fmt::format("{} was replaced while it was read", key));
      }
      bytes += response.object();
    }
    return bytes;
  };
}

ObjectSource MakeAnyObjectSource(SourceLister list_sources, std::stop_token stop_token) {
  return [list_sources = std::move(list_sources), stop_token = std::move(stop_token)](
             const std::string& key, uint64_t max_size_bytes) {
    absl::StatusOr<std::string> bytes = absl::NotFoundError("no node has it");
    if (list_sources == nullptr) return bytes;
    for (const std::shared_ptr<LogSource>& source : list_sources()) {
      bytes = MakeObjectSource(source, stop_token)(key, max_size_bytes);
      if (bytes.ok() || absl::IsOutOfRange(bytes.status())) break;
    }
    return bytes;
  };
}

}  // namespace lockstep::change_log
