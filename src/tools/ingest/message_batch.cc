#include "tools/ingest/message_batch.h"

#include <algorithm>
#include <set>

#include "net/parsed_size.h"

namespace lockstep::ingest {
namespace {

constexpr size_t kMaxMessageBytes = 16 << 20;

using SpaceSet = std::set<std::string_view>;

absl::Status ReadRequest(std::string_view text, Message& message) {
  if (text.empty() || text.size() > kMaxMessageBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "the value has {} bytes; expected 1 to {} of JSON", text.size(), kMaxMessageBytes));
  }
  LOCKSTEP_RETURN_IF_ERROR(EstimateParsedJsonBytes(text, kMaxParsedRequestBytes).status());
  v1::WriteRequest request;
  LOCKSTEP_ASSIGN_OR_RETURN(UnreadableChanges unreadable_changes, ParseWriteJson(text, request));
  v1::WriteRequest content;
  content.mutable_changes()->Swap(request.mutable_changes());
  content.mutable_probes()->Swap(request.mutable_probes());
  if (request.ByteSizeLong() > 0) {
    return absl::InvalidArgumentError(
        fmt::format("a message may have only `changes` and `probes`, but has {:.200}",
                    request.ShortDebugString()));
  }
  message.request = std::move(content);
  message.unreadable_changes = std::move(unreadable_changes);
  return absl::OkStatus();
}

// Returns the spaces in which `request` has vectors but no probes.
SpaceSet ListUnprobedSpaces(const v1::WriteRequest& request) {
  SpaceSet spaces;
  for (const v1::Change& change : request.changes()) {
    for (const v1::ItemVector& vector : change.put().vectors()) spaces.insert(vector.space());
    for (const v1::ItemVector& vector : change.update().vectors()) spaces.insert(vector.space());
    if (change.has_add_vector()) spaces.insert(change.add_vector().vector().space());
  }
  for (const v1::Probes& probes : request.probes()) spaces.erase(probes.space());
  return spaces;
}

}  // namespace

Message ParseMessage(uint64_t sequence, std::string_view text) {
  Message message{.sequence = sequence};
  message.status = ReadRequest(text, message);
  return message;
}

size_t JoinMessages(std::span<const Message> messages, v1::WriteRequest& request) {
  SpaceSet probed_spaces;
  SpaceSet unprobed_spaces;
  std::set<std::string> encoded_probes;
  size_t message_count = 0;
  for (const Message& message : messages) {
    unprobed_spaces.merge(ListUnprobedSpaces(message.request));
    for (const v1::Probes& probes : message.request.probes()) probed_spaces.insert(probes.space());
    const auto is_probed = [&](std::string_view space) { return probed_spaces.contains(space); };
    if (std::ranges::any_of(unprobed_spaces, is_probed)) break;
    request.mutable_changes()->MergeFrom(message.request.changes());
    for (const v1::Probes& probes : message.request.probes()) {
      if (encoded_probes.insert(probes.SerializeAsString()).second) *request.add_probes() = probes;
    }
    ++message_count;
  }
  return message_count;
}

}  // namespace lockstep::ingest
