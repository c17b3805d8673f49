#include <bit>
#include <charconv>

#include "cluster/blocklist/blocklist.h"
#include "cluster/blocklist/lost_takedowns.h"
#include "common/digest.h"
#include "index/columns/string_ids.h"
#include "store/store.h"

namespace lockstep::cluster {
namespace {

static_assert(std::endian::native == std::endian::little);

template <typename Id, typename Field>
void AppendDifference(const std::vector<Id>& ids, const std::vector<Id>& other_ids, Field* field) {
  std::set_difference(ids.begin(), ids.end(), other_ids.begin(), other_ids.end(),
                      google::protobuf::RepeatedFieldBackInserter(field));
}

std::string SerializeStringIds(std::span<const std::string> string_ids) {
  internal::BlockedStringIds message;
  message.mutable_string_ids()->Add(string_ids.begin(), string_ids.end());
  return message.SerializeAsString();
}

absl::StatusOr<std::vector<std::string>> ParseStringIds(const std::string& bytes) {
  internal::BlockedStringIds message;
  if (!message.ParseFromString(bytes) ||
      std::ranges::adjacent_find(message.string_ids(), std::greater_equal()) !=
          message.string_ids().end()) {
    return absl::DataLossError("the string ids of the blocklist are not an ascending, unique list");
  }
  return std::vector(message.string_ids().begin(), message.string_ids().end());
}

bool HasIdChanges(const internal::BlocklistDelta& delta) {
  return !delta.added_ids().empty() || !delta.removed_ids().empty();
}

}  // namespace

Blocklist::Blocklist(BlockedItems items, internal::BlocklistRecord record, std::string cluster_id)
    : record_(std::move(record)), cluster_id_(std::move(cluster_id)) {
  internal::Takedown takedown;
  takedown.mutable_added_ids()->Add(items.ids.begin(), items.ids.end());
  takedown.mutable_added_string_ids()->Add(items.string_ids.begin(), items.string_ids.end());
  ChangeEntries(takedown);
  old_string_ids_.insert(items.string_ids.begin(), items.string_ids.end());
  ids_.GetIds().VisitElements([&](uint64_t id) { sorted_ids_.push_back(id); });
  std::ranges::sort(sorted_ids_);
}

const std::string& Blocklist::GetDigest() const { return GetBlocklistDigest(record_); }

const Blocklist& Blocklist::SelectForQuery(const internal::SubQuery& query) const {
  static const Blocklist kEmpty;
  if (query.blocklist_removal_count() <= record_.removal_count()) return *this;
  // A later list has a higher sequence number; only a router of an earlier release sends none.
  if (query.blocklist_sequence() > 0 && query.blocklist_sequence() <= record_.sequence())
    return *this;
  // A list that derives from this one has no earlier term.
  if (IsEarlierTerm(query.blocklist_term_id(), GetLastTermId(record_))) return *this;
  // The router's changes after the end of a term were lost in a restore.
  const bool is_lost = std::ranges::any_of(record_.history().terms(), [&](const auto& term) {
    return term.id() == query.blocklist_term_id() && term.id() != GetLastTermId(record_) &&
           term.last_sequence() < query.blocklist_sequence();
  });
  return is_lost ? *this : kEmpty;
}

bool Blocklist::IsLoadedByRouter(const internal::SubQuery& query) const {
  return query.blocklist_sequence() >= record_.sequence() &&
         (query.blocklist_term_id() == 0 || query.blocklist_term_id() == GetLastTermId(record_));
}

uint64_t GetLastTermId(const internal::BlocklistRecord& record) {
  return record.history().terms().empty() ? 0 : record.history().terms().rbegin()->id();
}

void ExpandRemovals(v1::UpdateBlocklistRequest& request) {
  std::vector<uint64_t> parsed_ids;
  for (const std::string& string_id : request.removed_string_ids()) {
    if (const std::optional<uint64_t> id = ParseDecimalId(string_id)) parsed_ids.push_back(*id);
  }
  for (const uint64_t id : request.removed_ids()) {
    request.add_removed_string_ids(fmt::to_string(id));
    if (index::IsHashedId(id))
      request.add_removed_string_ids(fmt::to_string(static_cast<int64_t>(id)));
  }
  request.mutable_removed_ids()->Add(parsed_ids.begin(), parsed_ids.end());
}

internal::BlocklistRecord GetBlocklistRecord(const internal::RoutingTable& table) {
  internal::BlocklistRecord record;
  record.set_sequence(table.controller().blocklist_sequence());
  record.set_removal_count(table.blocklist_removal_count());
  if (table.has_blocklist()) *record.mutable_blob() = table.blocklist();
  if (table.has_blocklist_delta()) *record.mutable_delta() = table.blocklist_delta();
  if (table.controller().has_blocklist_history()) {
    *record.mutable_history() = table.controller().blocklist_history();
  }
  return record;
}

void SetBlocklistRecord(const internal::BlocklistRecord& record, internal::RoutingTable& table) {
  table.mutable_controller()->set_blocklist_sequence(record.sequence());
  table.set_blocklist_removal_count(record.removal_count());
  table.clear_blocklist();
  table.clear_blocklist_delta();
  table.clear_blocklist_content();
  if (record.has_blob()) *table.mutable_blocklist() = record.blob();
  if (record.has_delta()) *table.mutable_blocklist_delta() = record.delta();
  table.mutable_controller()->clear_blocklist_history();
  if (record.has_history())
    *table.mutable_controller()->mutable_blocklist_history() = record.history();
}

TablePointer WithNewerBlocklist(TablePointer table, const internal::BlocklistRecord& record) {
  if (record.sequence() <= table->controller().blocklist_sequence()) return table;
  auto copy = std::make_shared<internal::RoutingTable>(*table);
  SetBlocklistRecord(record, *copy);
  return copy;
}

const std::string& GetBlocklistDigest(const internal::BlocklistRecord& record) {
  return record.has_delta() ? record.delta().digest() : record.blob().digest();
}

const std::string& GetBlocklistDigest(const internal::RoutingTable& table) {
  return table.has_blocklist_delta() ? table.blocklist_delta().digest()
                                     : table.blocklist().digest();
}

uint64_t GetBlocklistFingerprint(std::string_view digest) {
  const std::string_view prefix = digest.substr(0, 2 * sizeof(uint64_t));
  uint64_t fingerprint = 0;
  std::from_chars(prefix.data(), prefix.data() + prefix.size(), fingerprint, 16);
  return fingerprint;
}

bool AppliesBlocklist(const internal::RouterReport& report, const internal::RoutingTable& table) {
  return report.blocklist_digest() == GetBlocklistDigest(table) &&
         (!report.has_blocklist_sequence() ||
          report.blocklist_sequence() >= table.controller().blocklist_sequence());
}

uint64_t CountBlockedItems(const internal::RoutingTable& table) {
  return table.has_blocklist_delta() ? table.blocklist_delta().entry_count()
                                     : table.blocklist().size_bytes() / sizeof(uint64_t);
}

std::vector<internal::BlobReference> ListBlocklistBlobs(const internal::BlocklistRecord& record) {
  std::vector<internal::BlobReference> blobs;
  if (record.has_blob()) blobs.push_back(record.blob());
  if (record.delta().has_string_blob()) blobs.push_back(record.delta().string_blob());
  return blobs;
}

std::optional<std::string> FindInlineBlob(const internal::RoutingTable& table,
                                          const internal::BlobReference& blob) {
  if (ComputeDigest(table.blocklist_content()) != blob.digest()) return std::nullopt;
  return table.blocklist_content();
}

std::string SerializeBlockedIds(std::span<const uint64_t> ids) {
  return {reinterpret_cast<const char*>(ids.data()), ids.size_bytes()};
}

absl::StatusOr<std::vector<uint64_t>> ParseBlockedIds(std::string_view bytes) {
  if (bytes.size() % sizeof(uint64_t) != 0) {
    return absl::DataLossError(
        fmt::format("the blocklist has {} bytes, which is not a multiple of 8", bytes.size()));
  }
  std::vector<uint64_t> ids(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(ids.data()));
  if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return absl::DataLossError("the ids of the blocklist are not ascending and unique");
  }
  return ids;
}

absl::StatusOr<BlockedItems> ReadBlocklistBlobs(
    const internal::BlocklistRecord& record,
    const std::function<absl::StatusOr<std::string>(const internal::BlobReference&)>& read_blob) {
  BlockedItems items;
  if (record.has_blob()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, read_blob(record.blob()));
    LOCKSTEP_ASSIGN_OR_RETURN(items.ids, ParseBlockedIds(bytes));
  }
  if (record.delta().has_string_blob()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, read_blob(record.delta().string_blob()));
    LOCKSTEP_ASSIGN_OR_RETURN(items.string_ids, ParseStringIds(bytes));
  }
  return items;
}

EncodedBlocklist EncodeBlocklist(const BlockedItems& items,
                                 const internal::BlocklistRecord& previous,
                                 const BlockedItems& base, size_t max_inline_bytes) {
  EncodedBlocklist encoded;
  std::string id_bytes = SerializeBlockedIds(items.ids);
  const internal::BlobReference id_blob = store::MakeBlobReference(id_bytes);
  std::string string_bytes = SerializeStringIds(items.string_ids);
  const internal::BlobReference string_blob = store::MakeBlobReference(string_bytes);

  internal::BlocklistDelta delta;
  AppendDifference(items.ids, base.ids, delta.mutable_added_ids());
  AppendDifference(base.ids, items.ids, delta.mutable_removed_ids());
  if (!HasIdChanges(delta) ||
      (id_bytes.size() > max_inline_bytes && delta.ByteSizeLong() <= max_inline_bytes)) {
    if (previous.has_blob()) *encoded.record.mutable_blob() = previous.blob();
  } else {
    delta.Clear();
    if (!items.ids.empty()) {
      *encoded.record.mutable_blob() = id_blob;
      encoded.new_blobs.push_back(std::move(id_bytes));
    }
  }

  if (!items.string_ids.empty()) {
    internal::BlocklistDelta strings;
    AppendDifference(items.string_ids, base.string_ids, strings.mutable_added_string_ids());
    AppendDifference(base.string_ids, items.string_ids, strings.mutable_removed_string_ids());
    if (strings.ByteSizeLong() > max_inline_bytes) {
      strings.Clear();
      *strings.mutable_string_blob() = string_blob;
      encoded.new_blobs.push_back(std::move(string_bytes));
    } else if (previous.delta().has_string_blob()) {
      *strings.mutable_string_blob() = previous.delta().string_blob();
    }
    delta.MergeFrom(strings);
    delta.set_digest(ComputeDigest(id_blob.digest() + string_blob.digest()));
  } else if (HasIdChanges(delta)) {
    delta.set_digest(id_blob.digest());
  } else {
    return encoded;
  }
  delta.set_entry_count(items.CountEntries());
  *encoded.record.mutable_delta() = std::move(delta);
  return encoded;
}

}  // namespace lockstep::cluster
