#include "change_log/log_fold.h"

#include <algorithm>

#include "change_log/change_values.h"
#include "change_log/history.h"
#include "change_log/origin.h"
#include "change_log/schema/cluster_schema.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::change_log {

absl::Status AdvanceHistory(const Entry& entry, internal::LogHistory& history) {
  const internal::LogEntry& message = entry.header;
  if (entry.GetPosition() != GetNextPosition(history) ||
      message.previous_digest() != history.end_digest()) {
    return absl::DataLossError(fmt::format("log entry {} does not follow entry {}",
                                           entry.GetPosition(), history.end().position()));
  }
  if (entry.GetPosition() == 1) history.set_cluster_id(message.cluster_id());
  if (entry.GetPosition() == 1 || message.point().term() != history.end().term()) {
    *history.add_term_starts() = message.point();
  }
  if (message.starts_term_time()) {
    internal::TermTime& time = *history.add_term_times();
    time.set_term(message.point().term());
    time.set_start_time_ms(message.time_ms());
  }
  *history.mutable_end() = message.point();
  history.set_end_digest(std::string(entry.GetDigest()));
  const internal::LogCommands& commands = message.commands();
  for (const internal::MergedFork& fork : commands.merged_forks()) {
    *history.add_merged_forks() = fork;
  }
  if (internal::RoutingTable table;
      !commands.table().empty() && table.ParseFromString(commands.table())) {
    history.set_epoch(table.epoch());
  }
  if (entry.has_takedowns) history.set_takedown_position(entry.GetPosition());
  history.set_checkpoint_position(
      std::max(history.checkpoint_position(), commands.checkpoint_position()));
  history.set_truncated_position(
      std::max(history.truncated_position(), commands.truncated_position()));
  return absl::OkStatus();
}

LogFold::LogFold(const internal::LogCheckpoint& checkpoint)
    : state_(checkpoint.state()),
      merged_writes_(checkpoint.merged_writes().begin(), checkpoint.merged_writes().end()) {
  for (const auto& producer : checkpoint.producers()) RecordProducer(producer);
  DeriveMissingSchema(state_);
  for (const auto& receipt : checkpoint.receipts()) RecordReceipt(receipt);
}

absl::Status LogFold::ApplyEntry(const Entry& entry) {
  LOCKSTEP_RETURN_IF_ERROR(AdvanceHistory(entry, *state_.mutable_history()));
  const internal::LogEntry& message = entry.header;
  state_.set_time_ms(message.time_ms());
  if (entry.change_count > 0) state_.set_change_position(entry.GetPosition());
  SchemaRecorder recorder(state_);
  entry.ForEachChange([&](const v1::Change& change) {
    recorder.RecordChange(entry.GetPosition(), change);
    RecordTagFields(change.has_put() ? change.put().tags() : change.update().add_tags());
  });
  for (const auto& producer : message.producers()) RecordProducer(producer);
  for (const internal::MergedWrite& write : message.merged_writes()) {
    merged_writes_.push_back(write);
    if (merged_writes_.size() > kMaxMergedWriteCount) merged_writes_.pop_front();
  }
  const internal::LogCommands& commands = message.commands();
  if (!commands.table().empty()) {
    state_.set_table(commands.table());
    state_.set_table_position(entry.GetPosition());
  }
  for (const auto& receipt : commands.receipts()) RecordReceipt(receipt);
  for (const internal::Space& space : commands.spaces()) {
    (*state_.mutable_spaces())[space.name()] = space;
  }
  for (const internal::AttributeSchema& attribute : commands.attributes()) {
    (*state_.mutable_attributes())[attribute.name()] = attribute.type();
  }
  RecordSchemaCommands(commands, state_);
  for (const std::string& digest : commands.accepted_manifest_digests()) {
    if (std::ranges::count(state_.accepted_manifest_digests(), digest) == 0) {
      state_.add_accepted_manifest_digests(digest);
    }
  }
  return absl::OkStatus();
}

std::optional<uint64_t> LogFold::FindReceipt(uint64_t request_hash) const {
  const auto receipt = rollout_ids_.find(request_hash);
  if (receipt == rollout_ids_.end()) return std::nullopt;
  return receipt->second;
}

internal::LogCheckpoint LogFold::StartCheckpoint() {
  internal::LogCheckpoint checkpoint;
  *checkpoint.mutable_state() = state_;
  producers_.EvictRecords();
  for (const std::string& producer_id : producers_.ListProducerIds()) {
    *checkpoint.add_producers() = producers_.DescribeProducer(producer_id);
  }
  if (const auto& forks = GetHistory().merged_forks();
      !forks.empty() && forks.rbegin()->merge_position() <= GetHistory().truncated_position()) {
    merged_writes_.clear();
  }
  checkpoint.mutable_merged_writes()->Add(merged_writes_.begin(), merged_writes_.end());
  for (const uint64_t request_hash : receipt_order_) {
    internal::CommandReceipt& receipt = *checkpoint.add_receipts();
    receipt.set_request_hash(request_hash);
    receipt.set_rollout_id(rollout_ids_.at(request_hash));
  }
  return checkpoint;
}

void LogFold::RecordProducer(internal::ProducerSequence record) {
  // A release without digests recorded no TermTime, and its checkpoints have no positions.
  if (record.digest() == 0 && record.position() == 0 && !record.has_origin()) {
    *record.mutable_origin() = GetOrigin(GetHistory(), GetPosition(), state_.time_ms());
  }
  producers_.AddRecords(std::move(record), GetPosition());
}

void LogFold::RecordReceipt(const internal::CommandReceipt& receipt) {
  if (!rollout_ids_.emplace(receipt.request_hash(), receipt.rollout_id()).second) return;
  receipt_order_.push_back(receipt.request_hash());
  if (receipt_order_.size() > kMaxReceiptCount) {
    rollout_ids_.erase(receipt_order_.front());
    receipt_order_.pop_front();
  }
}

void LogFold::RecordTagFields(const google::protobuf::RepeatedPtrField<std::string>& tags) {
  auto& fields = *state_.mutable_tag_fields();
  for (const std::string& tag : tags) {
    const std::string_view field = GetTagField(tag);
    if (field == kUnnamedTagField || fields.size() >= kMaxTagFieldCount) continue;
    const auto index = std::lower_bound(fields.begin(), fields.end(), field) - fields.begin();
    if (index < fields.size() && fields[static_cast<int>(index)] == field) continue;
    fields.Add(std::string(field));
    std::rotate(fields.begin() + index, fields.end() - 1, fields.end());
  }
}

void BlockedIds::ApplyTakedown(const internal::Takedown& takedown) {
  if (takedown.clears_list()) *this = {};
  ids.insert(takedown.added_ids().begin(), takedown.added_ids().end());
  string_ids.insert(takedown.added_string_ids().begin(), takedown.added_string_ids().end());
  for (const uint64_t id : takedown.removed_ids()) ids.erase(id);
  for (const std::string& id : takedown.removed_string_ids()) string_ids.erase(id);
}

internal::Takedown BlockedIds::MakeTakedown() const {
  internal::Takedown takedown;
  takedown.mutable_added_ids()->Add(ids.begin(), ids.end());
  takedown.mutable_added_string_ids()->Add(string_ids.begin(), string_ids.end());
  return takedown;
}

std::vector<PartReference> ListParts(const internal::LogCheckpoint& checkpoint) {
  std::vector<PartReference> parts;
  for (const internal::BlobReference& blob : checkpoint.blocklist_parts()) {
    parts.push_back({checkpoint.state().history().takedown_position(), blob});
  }
  for (const internal::CheckpointRun& run : checkpoint.runs()) {
    for (const internal::BlobReference& blob : run.parts()) {
      parts.push_back({run.last_position(), blob});
    }
  }
  return parts;
}

}  // namespace lockstep::change_log
