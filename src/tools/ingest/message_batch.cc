#include "tools/ingest/message_batch.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "change_log/change_values.h"
#include "net/json/write_json.h"
#include "net/parsed_size.h"
#include "version/column_schema.h"

namespace lockstep::ingest {
namespace {

constexpr size_t kMaxMessageBytes = 16 << 20;

using SpaceSet = std::set<std::string_view>;

// Like ParseWriteJson, takes each object for a change, also without an array or in a nested one.
void CollectChanges(const nlohmann::json& value, std::vector<const nlohmann::json*>& changes) {
  if (value.is_object()) changes.push_back(&value);
  if (!value.is_array()) return;
  for (const nlohmann::json& element : value) CollectChanges(element, changes);
}

// ParseWriteJson leaves such a change empty. It gets an operation with its id, if `text` has one.
void SkipUnreadableChanges(std::string_view text, UnreadableChanges causes, Message& message) {
  const nlohmann::json document = nlohmann::json::parse(text);
  std::vector<const nlohmann::json*> json_changes;
  CollectChanges(document.at("changes"), json_changes);
  for (int index = 0; index < message.request.changes_size(); ++index) {
    v1::Change& change = *message.request.mutable_changes(index);
    if (change.operation_case() != v1::Change::OPERATION_NOT_SET) continue;
    causes.try_emplace(index, "the change has no readable operation");
    for (const nlohmann::json& operation : *json_changes.at(index)) {
      const auto id = operation.find("id");
      if (id == operation.end()) continue;
      change.mutable_put()->set_id(id->is_string() ? id->get<std::string>() : id->dump());
    }
  }
  SkipChanges(causes, message);
}

absl::Status ReadRequest(std::string_view text, Message& message) {
  if (text.empty() || text.size() > kMaxMessageBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "the value has {} bytes; expected 1 to {} of JSON", text.size(), kMaxMessageBytes));
  }
  // This limits the nesting. kMaxMessageBytes already bounds the memory.
  LOCKSTEP_RETURN_IF_ERROR(EstimateParsedJsonBytes(text, SIZE_MAX).status());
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
  if (unreadable_changes.empty()) return absl::OkStatus();
  SkipUnreadableChanges(text, std::move(unreadable_changes), message);
  return absl::OkStatus();
}

absl::Status ReadTombstone(std::optional<std::string_view> key, Message& message) {
  if (!key) return absl::InvalidArgumentError("the tombstone has no key");
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(version::ValidateStringId(*key), "the key of a tombstone must be the item's id"));
  message.request.add_changes()->mutable_delete_()->set_id(std::string(*key));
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

Message ParseMessage(std::optional<std::string_view> key, std::optional<std::string_view> value) {
  Message message;
  message.status = value ? ReadRequest(*value, message) : ReadTombstone(key, message);
  return message;
}

void SkipChanges(const std::map<uint32_t, std::string>& causes, Message& message) {
  const auto get_id = [&](uint32_t index) -> std::string_view {
    return change_log::GetChangeId(message.request.changes(static_cast<int>(index)));
  };
  std::map<std::string_view, uint32_t> invalid_indexes;
  for (const auto& [index, cause] : causes) invalid_indexes.try_emplace(get_id(index), index);
  invalid_indexes.erase("");
  message.skipped_changes.insert(causes.begin(), causes.end());
  for (const uint32_t index : ListSentChanges(message)) {
    const auto invalid = invalid_indexes.find(get_id(index));
    if (invalid == invalid_indexes.end()) continue;
    message.skipped_changes[index] =
        fmt::format("change {} of the same id is invalid", invalid->second);
  }
}

std::vector<uint32_t> ListSentChanges(const Message& message) {
  std::vector<uint32_t> indexes;
  for (int index = 0; index < message.request.changes_size(); ++index) {
    if (!message.skipped_changes.contains(index)) indexes.push_back(index);
  }
  return indexes;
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
    for (const uint32_t index : ListSentChanges(message)) {
      *request.add_changes() = message.request.changes(static_cast<int>(index));
    }
    for (const v1::Probes& probes : message.request.probes()) {
      if (encoded_probes.insert(probes.SerializeAsString()).second) *request.add_probes() = probes;
    }
    ++message_count;
  }
  return message_count;
}

}  // namespace lockstep::ingest
