#include "change_log/writer/entry_builder.h"

#include <algorithm>

#include "common/text.h"

namespace lockstep::change_log {

void EntryBuilder::AddAppend(PendingAppend& append) {
  if (append.commands) entry_.mutable_commands()->MergeFrom(*append.commands);
  if (!append.producer_id.empty()) {
    const auto queued = sequences_.find(append.producer_id);
    const uint64_t last_sequence =
        queued != sequences_.end() ? queued->second : fold_.GetLastSequence(append.producer_id);
    if (append.sequence <= last_sequence ||
        append.expected_last_sequence.value_or(last_sequence) != last_sequence) {
      return;
    }
  }
  ValidatedWrite& write = append.write;
  for (size_t i = 0; i < write.changes.size(); ++i) {
    v1::Change& change = write.changes[i];
    if (change.add_vector().has_if_unchanged_since()) {
      const std::string& id = change.add_vector().id();
      const uint64_t position =
          std::max(vector_positions_->FindPosition(id), added_vectors_.FindPosition(id));
      if (position > change.add_vector().if_unchanged_since()) {
        v1::ChangeError& error = write.errors.emplace_back();
        error.set_index(write.indexes[i]);
        error.set_message(
            fmt::format("item {} got new vectors at log position {}, after "
                        "if_unchanged_since; encode its current content",
                        QuoteText(id), position));
        continue;
      }
      change.mutable_add_vector()->clear_if_unchanged_since();
    }
    if (vector_positions_ != nullptr) added_vectors_.RecordChange(position_, change);
    *entry_.add_changes() = std::move(change);
  }
  std::ranges::sort(write.errors, {}, &v1::ChangeError::index);
  if (!append.producer_id.empty()) sequences_[append.producer_id] = append.sequence;
}

internal::LogEntry EntryBuilder::FinishEntry(uint64_t term, int64_t time_ms,
                                             const std::string& cluster_id) {
  entry_.mutable_point()->set_position(position_);
  entry_.mutable_point()->set_term(term);
  entry_.set_previous_digest(fold_.GetHistory().end_digest());
  entry_.set_time_ms(std::max(time_ms, fold_.GetState().time_ms()));
  if (position_ == 1) entry_.set_cluster_id(cluster_id);
  for (const auto& [producer_id, sequence] : sequences_) {
    internal::ProducerSequence& producer = *entry_.add_producers();
    producer.set_producer_id(producer_id);
    producer.set_sequence(sequence);
  }
  return std::move(entry_);
}

}  // namespace lockstep::change_log
