#include "change_log/entry.h"

#include <algorithm>

#include "common/digest.h"

namespace lockstep::change_log {

EntryPointer EncodeEntry(internal::LogEntry message) {
  std::string bytes(kEntryDigestBytes, '\0');
  message.AppendToString(&bytes);
  std::ranges::copy(ComputeBinaryDigest(std::string_view(bytes).substr(kEntryDigestBytes)),
                    bytes.begin());
  return std::make_shared<Entry>(std::move(message), std::move(bytes));
}

absl::StatusOr<EntryPointer> DecodeEntry(std::string bytes) {
  auto entry = std::make_shared<Entry>();
  entry->bytes = std::move(bytes);
  if (entry->bytes.size() < kEntryDigestBytes) {
    return absl::DataLossError("the log entry is shorter than its digest");
  }
  const std::string_view body = std::string_view(entry->bytes).substr(kEntryDigestBytes);
  if (!std::ranges::equal(ComputeBinaryDigest(body), entry->GetDigest(), {}, {},
                          [](char byte) { return static_cast<unsigned char>(byte); }) ||
      !entry->message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return absl::DataLossError("the log entry does not match its digest");
  }
  return entry;
}

}  // namespace lockstep::change_log
