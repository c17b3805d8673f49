#include "change_log/entry.h"

#include <algorithm>

#include "common/digest.h"

namespace lockstep::change_log {
namespace {

std::string_view GetBody(const std::string& bytes) {
  return std::string_view(bytes).substr(kEntryDigestBytes);
}

}  // namespace

void Entry::ForEachChange(absl::FunctionRef<void(const v1::Change&)> visitor) const {
  ChangeCursor cursor(*this);
  while (const v1::Change* change = cursor.ReadNext()) visitor(*change);
}

absl::Status Entry::VisitChanges(absl::FunctionRef<absl::Status(const v1::Change&)> visitor) const {
  ChangeCursor cursor(*this);
  while (const v1::Change* change = cursor.ReadNext()) LOCKSTEP_RETURN_IF_ERROR(visitor(*change));
  return absl::OkStatus();
}

ChangeCursor::ChangeCursor(const Entry& entry)
    : values_(GetBody(entry.bytes), internal::LogEntry::kChangesFieldNumber) {}

const v1::Change* ChangeCursor::ReadNext() {
  const std::optional<std::string_view> value = values_.ReadValue();
  if (!value) return nullptr;
  // The digest has shown that these are the bytes which the leader serialized.
  LOCKSTEP_CHECK(change_.ParseFromArray(value->data(), static_cast<int>(value->size())));
  ++read_count_;
  return &change_;
}

EntryPointer EncodeEntry(internal::LogEntry message) {
  std::string bytes(kEntryDigestBytes, '\0');
  message.AppendToString(&bytes);
  std::ranges::copy(ComputeBinaryDigest(GetBody(bytes)), bytes.begin());
  // Clearing the field would keep the memory of its elements.
  google::protobuf::RepeatedPtrField<v1::Change> changes;
  changes.Swap(message.mutable_changes());
  return std::make_shared<Entry>(std::move(message), std::move(bytes), changes.size());
}

absl::StatusOr<EntryPointer> DecodeEntry(std::string bytes) {
  auto entry = std::make_shared<Entry>();
  entry->bytes = std::move(bytes);
  if (entry->bytes.size() < kEntryDigestBytes) {
    return absl::DataLossError("the log entry is shorter than its digest");
  }
  const std::string_view body = GetBody(entry->bytes);
  if (!std::ranges::equal(ComputeBinaryDigest(body), entry->GetDigest(), {}, {},
                          [](char byte) { return static_cast<unsigned char>(byte); })) {
    return absl::DataLossError("the log entry does not match its digest");
  }
  // An entry without changes may be a large takedown, which is parsed without a copy.
  const bool has_changes =
      FieldCursor(body, internal::LogEntry::kChangesFieldNumber).ReadValue().has_value();
  std::string other_fields;
  FieldCursor changes(has_changes ? body : "", internal::LogEntry::kChangesFieldNumber);
  while (changes.ReadValue(&other_fields)) ++entry->change_count;
  const std::string_view header = has_changes ? other_fields : body;
  if (!changes.IsAtEnd() ||
      !entry->header.ParseFromArray(header.data(), static_cast<int>(header.size()))) {
    return absl::DataLossError("the log entry cannot be parsed");
  }
  return entry;
}

}  // namespace lockstep::change_log
