#include "change_log/writer/entry_builder.h"

#include <algorithm>
#include <tuple>

#include "change_log/origin.h"
#include "change_log/writer/write_record.h"
#include "common/text.h"

namespace lockstep::change_log {

void LinkEntry(const LogFold& fold, uint64_t term, int64_t time_ms, internal::LogEntry& entry) {
  const internal::LogHistory& history = fold.GetHistory();
  entry.mutable_point()->set_position(GetNextPosition(history));
  entry.mutable_point()->set_term(term);
  entry.set_previous_digest(history.end_digest());
  entry.set_starts_term_time(history.end().term() != term);
  // Whatever its leader's clock says, a term is later than a lost rest of the term before it.
  entry.set_time_ms(
      std::max(time_ms, fold.GetState().time_ms() + (entry.starts_term_time() ? 1 : 0)));
}

void ExtendSpans(const internal::ChangeSpan& span, internal::LogEntry& entry) {
  const auto identify_span = [](const internal::ChangeSpan& source) {
    return std::tuple(source.write_hash(), source.message_sequence(), source.origin().term(),
                      source.origin().position());
  };
  auto& spans = *entry.mutable_spans();
  if (spans.empty() || identify_span(*spans.rbegin()) != identify_span(span)) {
    *spans.Add() = span;
    spans.rbegin()->clear_change_count();
  }
  spans.rbegin()->set_change_count(spans.rbegin()->change_count() + 1);
}

void EntryBuilder::DecideConditions(ValidatedWrite& write) {
  size_t kept_count = 0;
  write.changes.RewriteChanges([&](size_t i, v1::Change& change) {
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
        return false;
      }
      change.mutable_add_vector()->clear_if_unchanged_since();
    }
    added_vectors_.RecordChange(position_, change);
    write.indexes[kept_count++] = write.indexes[i];
    return true;
  });
  write.indexes.resize(kept_count);
}

void EntryBuilder::AddAppend(PendingAppend& append) {
  if (append.commands) entry_.mutable_commands()->MergeFrom(*append.commands);
  internal::ChangeSpan span;
  if (const auto& record = append.record) {
    span.set_write_hash(
        append.messages.empty()
            ? ComputeWriteHash(record->producer_id(), record->sequence(), record->digest())
            : ComputeMessageHash(record->producer_id()));
  }
  auto message = append.messages.begin();
  // In the request, of the first change of `message`.
  uint32_t message_index = 0;
  ValidatedWrite& write = append.write;
  if (vector_positions_ != nullptr) DecideConditions(write);
  changes_.AddChanges(std::move(write.changes));
  for (const uint32_t index : write.indexes) {
    for (; message != append.messages.end() && message_index <= index; ++message) {
      span.set_message_sequence(message->sequence());
      message_index += message->change_count();
    }
    ExtendSpans(span, entry_);
  }
  std::ranges::sort(write.errors, {}, &v1::ChangeError::index);
  if (append.record) RecordErrors(write.errors, *entry_.add_producers() = *append.record);
}

UnencodedEntry EntryBuilder::FinishEntry(uint64_t term, int64_t time_ms,
                                         const std::string& cluster_id) {
  LinkEntry(fold_, term, time_ms, entry_);
  if (position_ == 1) entry_.set_cluster_id(cluster_id);
  return {std::move(entry_), std::move(changes_)};
}

}  // namespace lockstep::change_log
