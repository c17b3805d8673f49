#include "change_log/entry.h"

#include <algorithm>

#include "common/digest.h"

namespace lockstep::change_log {
namespace {

std::string_view GetBody(const std::string& bytes) {
  return std::string_view(bytes).substr(kEntryDigestBytes);
}

// Each part has whole fields, and ends once it has `part_bytes`. A takedown applies its fields in
// the order in which they are serialized.
void VisitTakedownParts(const Entry& entry, size_t part_bytes, const TakedownVisitor& visitor) {
  if (!entry.has_takedowns) return;
  FieldCursor commands(GetBody(entry.bytes), internal::LogEntry::kCommandsFieldNumber);
  FieldCursor takedowns(commands.ReadValue().value_or(""),
                        internal::LogCommands::kTakedownsFieldNumber);
  internal::Takedown part;
  while (const std::optional<std::string_view> value = takedowns.ReadValue()) {
    std::string_view remainder = *value;
    do {
      const std::string_view start = remainder;
      while (start.size() - remainder.size() < part_bytes && !remainder.empty())
        LOCKSTEP_CHECK(ConsumeField(remainder).has_value());
      LOCKSTEP_CHECK(
          part.ParseFromArray(start.data(), static_cast<int>(start.size() - remainder.size())));
      visitor(part);
    } while (!remainder.empty());
  }
}

// Merges the fields of `bytes` into `message`, apart from the length-delimited ones for which
// `skip_value` returns true. Returns whether `bytes` are well-formed.
bool MergeFields(std::string_view bytes, google::protobuf::MessageLite& message,
                 absl::FunctionRef<bool(int number, std::string_view value)> skip_value) {
  std::string kept_fields;
  while (const std::optional<SerializedField> field = ConsumeField(bytes)) {
    if (!field->value || !skip_value(field->number, *field->value)) kept_fields += field->bytes;
  }
  return bytes.empty() && message.MergeFromString(kept_fields);
}

}  // namespace

void Entry::ForEachTakedown(const TakedownVisitor& visitor) const {
  VisitTakedownParts(*this, SIZE_MAX, visitor);
}

void Entry::ForEachTakedownPart(const TakedownVisitor& visitor) const {
  VisitTakedownParts(*this, 256 << 10, visitor);
}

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

EntryPointer MakeEntry(internal::LogEntry header, std::string bytes, size_t change_count) {
  google::protobuf::RepeatedPtrField<internal::Takedown> takedowns;
  if (header.has_commands()) takedowns.Swap(header.mutable_commands()->mutable_takedowns());
  return std::make_shared<Entry>(std::move(header), std::move(bytes), change_count,
                                 !takedowns.empty());
}

EntryPointer EncodeEntry(internal::LogEntry message) {
  std::string bytes(kEntryDigestBytes, '\0');
  message.AppendToString(&bytes);
  std::ranges::copy(ComputeBinaryDigest(GetBody(bytes)), bytes.begin());
  // Clearing the field would keep the memory of its elements.
  google::protobuf::RepeatedPtrField<v1::Change> changes;
  changes.Swap(message.mutable_changes());
  return MakeEntry(std::move(message), std::move(bytes), changes.size());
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
  std::optional<std::string_view> commands;
  const auto skip_entry_value = [&](int number, std::string_view value) {
    if (number == internal::LogEntry::kCommandsFieldNumber) return (commands = value).has_value();
    const bool is_change = number == internal::LogEntry::kChangesFieldNumber;
    if (is_change) ++entry->change_count;
    return is_change;
  };
  const auto skip_takedown = [&](int number, std::string_view) {
    const bool is_takedown = number == internal::LogCommands::kTakedownsFieldNumber;
    entry->has_takedowns |= is_takedown;
    return is_takedown;
  };
  if (!MergeFields(body, entry->header, skip_entry_value) ||
      (commands && !MergeFields(*commands, *entry->header.mutable_commands(), skip_takedown))) {
    return absl::DataLossError("the log entry cannot be parsed");
  }
  return entry;
}

}  // namespace lockstep::change_log
