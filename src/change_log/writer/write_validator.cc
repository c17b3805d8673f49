#include "change_log/writer/write_validator.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "change_log/entry.h"
#include "change_log/schema/change_validator.h"
#include "version/names.h"

namespace lockstep::change_log {
namespace {

// Validation adds the names of tag fields to changes, and no process can read an entry of 2 GiB.
constexpr uint64_t kMaxValidatedBytes = kMaxWriteBytes / 4 * 7;

template <typename... Arguments>
absl::Status MakeError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Replaces the invalid changes of `write` by errors.
absl::Status ValidateChanges(ValidatedWrite& write, const internal::LogState& state,
                             std::span<const uint64_t> tag_limit_ids = {}) {
  if (state.schema().active_versions().empty()) {
    return absl::FailedPreconditionError("no version is active yet; roll one out before writing");
  }
  write.version_position = state.schema().version_position();
  ChangeValidator validator(state, tag_limit_ids);
  if (write.is_from_stream) validator.AllowUnknownTagFields();
  write.changes.ForEachChange([&](const v1::Change& change) {
    validator.RecordTagFields(change);
    validator.CountAddedTags(change);
  });
  size_t valid_count = 0;
  write.changes.RewriteChanges([&](size_t i, v1::Change& change) {
    if (std::optional<v1::ChangeError> error = validator.ValidateChange(change)) {
      error->set_index(write.indexes[i]);
      write.errors.push_back(*std::move(error));
      return false;
    }
    change.DiscardUnknownFields();
    change.clear_merge_condition();
    change.clear_deleted_id_hashes();
    if (change.add_vector().has_if_unchanged_since()) {
      const uint64_t position = change.add_vector().if_unchanged_since();
      write.oldest_condition = std::min(write.oldest_condition.value_or(position), position);
    }
    write.indexes[valid_count++] = write.indexes[i];
    return true;
  });
  write.indexes.resize(valid_count);
  if (write.changes.GetSizeBytes() > kMaxValidatedBytes) {
    return MakeError(
        "with the names of the derived tag fields, the write has {} bytes; the limit is {}, so "
        "split it",
        write.changes.GetSizeBytes(), kMaxValidatedBytes);
  }
  LOCKSTEP_RETURN_IF_ERROR(validator.CheckProbes(write.probes));
  if (!write.is_all_or_nothing || write.errors.empty()) return absl::OkStatus();
  return MakeError("change {}: {}; nothing was written, and the number of invalid changes is {}",
                   write.errors[0].index(), write.errors[0].message(), write.errors.size());
}

}  // namespace

absl::Status ValidateProducer(const v1::WriteRequest& request, const ChangeList& changes) {
  if (request.producer_id().empty()) {
    if (request.has_if_last_sequence()) return MakeError("if_last_sequence needs a producer_id");
    return request.sequence() == 0 ? absl::OkStatus() : MakeError("sequence needs a producer_id");
  }
  if (request.sequence() == 0 && !changes.IsEmpty()) {
    return MakeError("producer_id needs a sequence, which starts at 1");
  }
  return version::ValidateText("producer_id", request.producer_id(), kMaxProducerIdBytes);
}

v1::CatalogSchema DescribeSchema(const internal::LogState& state) {
  return ChangeValidator(state).DescribeSchema();
}

absl::StatusOr<ValidatedWrite> ValidateWrite(const v1::WriteRequest& request, ChangeList changes,
                                             const internal::LogState& state,
                                             std::span<const uint64_t> tag_limit_ids) {
  ValidatedWrite write = {.changes = std::move(changes),
                          .probes = request.probes(),
                          .is_all_or_nothing = request.all_or_nothing(),
                          .is_from_stream = !request.messages().empty()};
  write.indexes.resize(write.changes.GetCount());
  std::iota(write.indexes.begin(), write.indexes.end(), 0);
  LOCKSTEP_RETURN_IF_ERROR(ValidateChanges(write, state, tag_limit_ids));
  write.size_bytes = write.changes.GetSizeBytes();
  return write;
}

absl::Status RevalidateWrite(ValidatedWrite& write, const internal::LogState& state) {
  if (write.version_position == state.schema().version_position()) return absl::OkStatus();
  return ValidateChanges(write, state);
}

}  // namespace lockstep::change_log
