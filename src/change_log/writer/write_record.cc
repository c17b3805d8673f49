#include "change_log/writer/write_record.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>

#include "common/digest.h"
#include "common/text.h"

namespace lockstep::change_log {
namespace {

// Of the error messages in one record.
constexpr size_t kMaxMessageBytes = 256 << 10;

void SortNames(google::protobuf::RepeatedPtrField<std::string>& names) {
  std::sort(names.pointer_begin(), names.pointer_end(),
            [](const std::string* left, const std::string* right) { return *left < *right; });
}

// A client may hold tags in a set, whose order differs between processes.
void SortUnorderedLists(v1::Change& change) {
  if (change.has_put()) {
    v1::PutItem& put = *change.mutable_put();
    SortNames(*put.mutable_tags());
    for (v1::ItemVector& vector : *put.mutable_vectors()) SortNames(*vector.mutable_tags());
  } else if (change.has_update()) {
    v1::UpdateItem& update = *change.mutable_update();
    for (auto* names : {update.mutable_add_tags(), update.mutable_remove_tags(),
                        update.mutable_clear_tag_fields(), update.mutable_clear_attributes()}) {
      SortNames(*names);
    }
    for (v1::ItemVector& vector : *update.mutable_vectors()) SortNames(*vector.mutable_tags());
  } else if (change.add_vector().has_vector()) {
    SortNames(*change.mutable_add_vector()->mutable_vector()->mutable_tags());
  }
}

// Is never 0.
uint64_t ComputeChangesDigest(const ChangeList& changes) {
  Digester digester;
  std::string bytes;
  changes.ForEachChange([&](v1::Change& change) {
    SortUnorderedLists(change);
    // A router sets it from the current items, so it can differ in a repetition.
    change.clear_has_integer_id();
    const auto size_bytes = static_cast<uint32_t>(change.ByteSizeLong());
    bytes.resize(sizeof(size_bytes) + size_bytes);
    {
      google::protobuf::io::ArrayOutputStream array(bytes.data(), static_cast<int>(bytes.size()));
      google::protobuf::io::CodedOutputStream stream(&array);
      // Orders the entries of `attributes`.
      stream.SetSerializationDeterministic(true);
      stream.WriteLittleEndian32(size_bytes);
      change.SerializeWithCachedSizes(&stream);
    }
    digester.AddBytes(bytes);
  });
  return std::stoull(digester.FinishDigest().substr(0, 2 * sizeof(uint64_t)), nullptr, 16) | 1;
}

}  // namespace

absl::Status ValidateMessages(const v1::WriteRequest& request, const ChangeList& changes) {
  if (request.messages().empty()) return absl::OkStatus();
  uint64_t change_count = 0;
  for (const v1::WriteMessage& message : request.messages()) {
    if (message.sequence() == 0 || message.sequence() > request.sequence()) {
      return absl::InvalidArgumentError(
          fmt::format("a message has sequence {}, expected 1 to the request's sequence, {}",
                      message.sequence(), request.sequence()));
    }
    change_count += message.change_count();
  }
  if (change_count == changes.GetCount()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("messages has {} changes, and the request has {}",
                                                change_count, changes.GetCount()));
}

internal::ProducerSequence StartWriteRecord(const v1::WriteRequest& request,
                                            const ChangeList& changes) {
  internal::ProducerSequence record;
  record.set_producer_id(request.producer_id());
  record.set_sequence(request.sequence());
  record.set_digest(ComputeChangesDigest(changes));
  record.set_write_id(request.part().write_id());
  record.set_state(request.producer_state());
  return record;
}

void RecordErrors(std::span<const v1::ChangeError> errors, internal::ProducerSequence& record) {
  size_t message_bytes = 0;
  for (const v1::ChangeError& error : errors) {
    record.add_error_indexes(error.index());
    record.add_error_kinds(error.kind());
    message_bytes += error.message().size();
    if (message_bytes <= kMaxMessageBytes) record.add_error_messages(error.message());
  }
}

void RepeatResponse(const internal::ProducerSequence& record, v1::WriteResponse& response) {
  response.set_log_position(record.position());
  for (int i = 0; i < record.error_indexes_size(); ++i) {
    v1::ChangeError& error = *response.add_errors();
    error.set_index(record.error_indexes(i));
    if (i < record.error_kinds_size()) error.set_kind(record.error_kinds(i));
    error.set_message(i < record.error_messages_size()
                          ? record.error_messages(i)
                          : "the change was refused; the log keeps only the first causes");
  }
}

absl::StatusOr<WriteDecision> DecideWrite(const v1::WriteRequest& request, uint64_t digest,
                                          const ProducerTable& producers) {
  if (request.producer_id().empty()) return WriteDecision::kApply;
  const uint64_t last_sequence = producers.GetLastSequence(request.producer_id());
  const auto* record = producers.FindRecord(request.producer_id(), request.sequence());
  if (record != nullptr && record->digest() == digest) return WriteDecision::kRepeatResponse;
  if (request.has_if_last_sequence() && request.if_last_sequence() != last_sequence) {
    return WriteDecision::kSkip;
  }
  if (record != nullptr && record->digest() != 0) {
    return absl::FailedPreconditionError(fmt::format(
        "producer {} has written other changes under sequence {}, so this write was not applied; "
        "continue after its last sequence, {}, which get_last_sequence() returns",
        QuoteText(request.producer_id()), request.sequence(), last_sequence));
  }
  return request.sequence() > last_sequence ? WriteDecision::kApply : WriteDecision::kSkip;
}

}  // namespace lockstep::change_log
