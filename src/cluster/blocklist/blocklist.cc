#include "cluster/blocklist/blocklist.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "index/columns/string_ids.h"
#include "version/column_schema.h"

namespace lockstep::cluster {
namespace {

// Returns the value of `text` if that is how a uint64 or an int64 prints.
std::optional<uint64_t> ParseDecimalId(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  const std::string_view digits = text.substr(is_negative ? 1 : 0);
  uint64_t magnitude = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), magnitude);
  if (error != std::errc() || end != digits.end() || (digits.front() == '0' && text.size() > 1) ||
      (is_negative && magnitude > uint64_t{1} << 63)) {
    return std::nullopt;
  }
  return is_negative ? -magnitude : magnitude;
}

// Returns the strings for which ParseDecimalId returns `id`.
std::vector<std::string> ListDecimalStrings(uint64_t id) {
  std::vector<std::string> strings = {fmt::to_string(id)};
  if (static_cast<int64_t>(id) < 0) strings.push_back(fmt::to_string(static_cast<int64_t>(id)));
  return strings;
}

// Sets the removals of `takedown` to the given entries and the others that block the same ids.
void SetRemovals(const google::protobuf::RepeatedField<uint64_t>& ids,
                 const google::protobuf::RepeatedPtrField<std::string>& string_ids,
                 internal::Takedown& takedown) {
  *takedown.mutable_removed_ids() = ids;
  *takedown.mutable_removed_string_ids() = string_ids;
  for (const std::string& string_id : string_ids) {
    if (const std::optional<uint64_t> id = ParseDecimalId(string_id)) takedown.add_removed_ids(*id);
  }
  for (const uint64_t id : ids) {
    for (std::string& text : ListDecimalStrings(id))
      takedown.add_removed_string_ids(std::move(text));
  }
}

}  // namespace

BlocklistPointer Blocklist::ApplyTakedown(const internal::Takedown& takedown,
                                          uint64_t position) const {
  return ApplyTakedowns([&](const TakedownVisitor& visitor) { visitor(takedown); }, position);
}

BlocklistPointer Blocklist::ApplyTakedowns(
    absl::FunctionRef<void(const TakedownVisitor&)> visit_takedowns, uint64_t position) const {
  auto result = std::make_shared<Blocklist>(*this);
  visit_takedowns([&](const internal::Takedown& takedown) {
    if (takedown.clears_list()) result = std::make_shared<Blocklist>();
    result->ChangeEntries(takedown);
  });
  result->position_ = position;
  return result;
}

void Blocklist::ChangeEntries(const internal::Takedown& takedown) {
  // For each id that the takedown affects, whether the new list holds it as an integer.
  absl::flat_hash_map<uint64_t, bool> integer_entries;
  const auto set_string_entry = [&](const std::string& string_id, bool is_member) {
    if (!string_ids_.SetMembership(string_id, is_member)) return;
    if (const std::optional<uint64_t> id = ParseDecimalId(string_id)) {
      integer_entries[*id] = HasIntegerEntry(*id);
    }
  };
  for (const std::string& text : takedown.added_string_ids()) set_string_entry(text, true);
  for (const std::string& text : takedown.removed_string_ids()) set_string_entry(text, false);
  for (const uint64_t id : takedown.added_ids()) integer_entries[id] = true;
  for (const uint64_t id : takedown.removed_ids()) integer_entries[id] = false;

  const auto has_string_entry = [&](const std::string& text) {
    return string_ids_.ContainsElement(text);
  };
  std::vector<uint64_t> added_ids;
  std::vector<uint64_t> removed_ids;
  for (const auto& [id, is_integer] : integer_entries) {
    if (index::IsHashedId(id)) hashed_id_count_ += size_t{is_integer} - size_t{HasIntegerEntry(id)};
    const bool is_parsed =
        !is_integer && std::ranges::any_of(ListDecimalStrings(id), has_string_entry);
    parsed_ids_.SetMembership(id, is_parsed);
    (is_integer || is_parsed ? added_ids : removed_ids).push_back(id);
  }
  ids_ = ids_.ApplyChanges(added_ids, removed_ids);
}

absl::StatusOr<internal::Takedown> Blocklist::MakeTakedown(
    const v1::UpdateBlocklistRequest& request) const {
  for (const std::string& string_id : request.added_string_ids()) {
    LOCKSTEP_RETURN_IF_ERROR(version::ValidateStringId(string_id));
  }
  if (request.replace_without_unblocking()) {
    if (request.replace() || request.removed_ids_size() + request.removed_string_ids_size() > 0) {
      return absl::InvalidArgumentError(
          "replace_without_unblocking excludes replace, removed_ids and removed_string_ids");
    }
    // A truncated file, or one that predates another takedown, would end takedowns.
    internal::Takedown removal;
    SetRemovals(request.added_ids(), request.added_string_ids(), removal);
    if (const size_t unblocked_count = ApplyTakedown(removal, 0)->CountEntries()) {
      return absl::FailedPreconditionError(
          fmt::format("`replace` would unblock {} of the {} blocked ids; check the input, or use "
                      "--allow-unblock",
                      unblocked_count, CountEntries()));
    }
  }
  internal::Takedown takedown;
  takedown.set_clears_list(request.replace() || request.replace_without_unblocking());
  *takedown.mutable_added_ids() = request.added_ids();
  *takedown.mutable_added_string_ids() = request.added_string_ids();
  SetRemovals(request.removed_ids(), request.removed_string_ids(), takedown);
  // A restore can merge lists beyond the limit, and removals must then still work.
  const size_t max_entry_count = std::max(kMaxBlockedIdCount, CountEntries());
  if (const size_t count = ApplyTakedown(takedown, 0)->CountEntries(); count > max_entry_count) {
    return absl::ResourceExhaustedError(
        fmt::format("the blocklist would have {} ids; the limit is {}", count, kMaxBlockedIdCount));
  }
  return takedown;
}

size_t Blocklist::CountEntries() const {
  return ids_.GetSize() - parsed_ids_.GetSize() + string_ids_.GetSize();
}

v1::ListBlocklistResponse Blocklist::ListEntries() const {
  v1::ListBlocklistResponse entries;
  ids_.GetIds().VisitElements([&](uint64_t id) {
    if (!parsed_ids_.ContainsElement(id)) entries.add_ids(id);
  });
  string_ids_.VisitElements(
      [&](std::string_view text) { entries.add_string_ids(text.data(), text.size()); });
  std::ranges::sort(*entries.mutable_ids());
  std::sort(entries.mutable_string_ids()->begin(), entries.mutable_string_ids()->end());
  return entries;
}

bool Blocklist::BlocksStringId(std::string_view string_id) const {
  if (string_ids_.ContainsElement(string_id)) return true;
  // A smaller number is its string's integer id.
  const std::optional<uint64_t> id =
      hashed_id_count_ > 0 ? ParseDecimalId(string_id) : std::nullopt;
  return id && index::IsHashedId(*id) && HasIntegerEntry(*id);
}

}  // namespace lockstep::cluster
