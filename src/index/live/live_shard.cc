#include "index/live/live_shard.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <ranges>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "index/live/compaction.h"
#include "index/live/item_table.h"

namespace lockstep::index {
namespace {

// Keeps everything that its segments refer to.
class PinnedSnapshot : public ShardSnapshot {
 public:
  // Ends the current generation.
  PinnedSnapshot(std::shared_ptr<ShardContext> context,
                 std::span<const std::shared_ptr<MutableSegment>> sources)
      : context_(std::move(context)),
        generation_(context_->generation),
        sources_(sources.begin(), sources.end()) {
    for (const std::shared_ptr<MutableSegment>& source : sources) {
      segments.push_back(states_.emplace_back(source->CaptureState()).get());
      // Snapshots share the state of an unchanged segment, which has one more owner.
      if (states_.back().use_count() <= 2) memory_bytes_ += sizeof(Segment) + sizeof(RowChanges);
      item_count += segments.back()->GetLiveRowCount();
      stored_row_count += segments.back()->GetRowCount();
    }
    context_->memory.PinGeneration(generation_);
    context_->memory.AddBytes(memory_bytes_);
    ++context_->generation;
  }
  PinnedSnapshot(const PinnedSnapshot&) = delete;
  PinnedSnapshot& operator=(const PinnedSnapshot&) = delete;
  ~PinnedSnapshot() {
    context_->memory.AddBytes(-memory_bytes_);
    context_->memory.UnpinGeneration(generation_);
  }

 private:
  int64_t memory_bytes_ = sizeof(*this);
  std::shared_ptr<ShardContext> context_;
  uint64_t generation_;
  std::vector<std::shared_ptr<MutableSegment>> sources_;
  std::vector<std::shared_ptr<const Segment>> states_;
};

struct BaseSnapshot : ShardSnapshot {
  explicit BaseSnapshot(std::shared_ptr<const Segment> segment)
      : ShardSnapshot{{segment.get()}, segment->GetRowCount(), segment->GetRowCount()},
        base(std::move(segment)) {}

  std::shared_ptr<const Segment> base;
};

std::shared_ptr<ShardContext> MakeContext(LiveShardOptions options) {
  auto context = std::make_shared<ShardContext>();
  context->options = std::move(options);
  return context;
}

}  // namespace

class LiveShard::State {
 public:
  struct CommittedSnapshot {
    uint64_t position;
    std::shared_ptr<const ShardSnapshot> snapshot;
  };

  State(std::shared_ptr<const Segment> segment, LiveShardOptions options)
      : base(std::move(segment)),
        context(MakeContext(std::move(options))),
        items(context, base),
        history{{0, std::make_shared<BaseSnapshot>(base)}} {}

  void PublishSnapshot() ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex) {
    std::shared_ptr<const ShardSnapshot> snapshot =
        std::make_shared<PinnedSnapshot>(context, items.GetSegments());
    const absl::MutexLock lock(&history_mutex);
    if (history.back().position != last_position) history.push_back({last_position});
    history.back().snapshot.swap(snapshot);
  }

  // Of the newest segments whose copies fit in `max_bytes`.
  size_t CountDueSegments(uint64_t max_bytes) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex) {
    if (is_compacting) return 0;
    std::vector<const Segment*> segments;
    uint64_t size_bytes = 0;
    for (const auto& segment : std::views::reverse(items.GetSegments().subspan(1))) {
      size_bytes += segment->EstimateCopyBytes(/*has_vectors=*/true);
      if (size_bytes > max_bytes) break;
      segments.insert(segments.begin(), &segment->GetNewestState());
    }
    return index::CountDueSegments(segments);
  }

  bool IsBaseDue() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex) {
    return !is_compacting && NeedsReindexing(items.GetSegments().front()->GetNewestState());
  }

  // Replaces `count` segments from index `first` on, which are the base alone or hold written rows.
  // Releases the lock while it builds the replacement.
  absl::Status CompactSegments(size_t first, size_t count)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex) {
    const auto segments = items.GetSegments().subspan(first, count);
    for (const std::shared_ptr<MutableSegment>& segment : segments) segment->StartRecording();
    const PinnedSnapshot sources(context, segments);
    is_compacting = true;
    writer_mutex.Unlock();
    const absl::StatusOr<CompactedSegment> compacted =
        first == 0 ? ReindexColumns(base, *sources.segments.front(), context->options)
                   : index::CompactSegments(sources.segments, context->options);
    writer_mutex.Lock();
    is_compacting = false;
    if (!compacted.ok()) {
      for (const auto& segment : items.GetSegments()) segment->StopRecording();
      return compacted.status();
    }
    items.ReplaceSegments(first, count, *compacted);
    // Otherwise the next commit publishes the result.
    if (!has_uncommitted_changes) PublishSnapshot();
    return absl::OkStatus();
  }

  const std::shared_ptr<const Segment> base;
  const std::shared_ptr<ShardContext> context;

  absl::Mutex writer_mutex ABSL_ACQUIRED_BEFORE(history_mutex);
  ItemTable items ABSL_GUARDED_BY(writer_mutex);
  uint64_t last_position ABSL_GUARDED_BY(writer_mutex) = 0;
  bool has_uncommitted_changes ABSL_GUARDED_BY(writer_mutex) = false;
  bool is_compacting ABSL_GUARDED_BY(writer_mutex) = false;

  absl::Mutex history_mutex;
  // Not empty, and in ascending order of position.
  std::deque<CommittedSnapshot> history ABSL_GUARDED_BY(history_mutex);
};

LiveShard::LiveShard(std::shared_ptr<const Segment> base, LiveShardOptions options)
    : state_(std::make_shared<State>(std::move(base), std::move(options))) {}

LiveShard::~LiveShard() = default;

absl::Status LiveShard::ApplyChange(const ItemChange& change) {
  const absl::MutexLock lock(&state_->writer_mutex);
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_applied, state_->items.ApplyChange(change));
  state_->has_uncommitted_changes |= is_applied;
  return absl::OkStatus();
}

void LiveShard::Commit(uint64_t position) {
  const absl::MutexLock lock(&state_->writer_mutex);
  if (!std::exchange(state_->has_uncommitted_changes, false)) return;
  LOCKSTEP_CHECK(position >= state_->last_position);
  state_->last_position = position;
  state_->PublishSnapshot();
}

std::shared_ptr<const ShardSnapshot> LiveShard::GetSnapshot(uint64_t position) const {
  const absl::MutexLock lock(&state_->history_mutex);
  const auto next =
      std::ranges::upper_bound(state_->history, position, {}, &State::CommittedSnapshot::position);
  return next == state_->history.begin() ? nullptr : std::prev(next)->snapshot;
}

void LiveShard::ReleaseBefore(uint64_t position) {
  std::vector<std::shared_ptr<const ShardSnapshot>> released;
  {
    const absl::MutexLock lock(&state_->history_mutex);
    auto& history = state_->history;
    for (; history.size() > 1 && history[1].position <= position; history.pop_front()) {
      released.push_back(std::move(history.front().snapshot));
    }
  }
  released.clear();
  state_->context->memory.FreeUnreachableBlocks();
}

bool LiveShard::NeedsCompaction() const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->IsBaseDue() || state_->CountDueSegments(UINT64_MAX) > 0;
}

absl::Status LiveShard::Compact(uint64_t max_bytes) {
  State& state = *state_;
  {
    const absl::MutexLock lock(&state.writer_mutex);
    const uint64_t max_size_bytes = std::max(max_bytes, max_bytes + GetSizeBytes());
    if (const size_t count = state.CountDueSegments(max_bytes); count > 0) {
      LOCKSTEP_RETURN_IF_ERROR(
          state.CompactSegments(state.items.GetSegments().size() - count, count));
    }
    const uint64_t base_bytes = state.items.GetSegments().front()->EstimateCopyBytes(false);
    if (state.IsBaseDue() && GetSizeBytes() + base_bytes <= max_size_bytes)
      LOCKSTEP_RETURN_IF_ERROR(state.CompactSegments(0, 1));
  }
  state.context->memory.FreeUnreachableBlocks();
  return absl::OkStatus();
}

uint64_t LiveShard::CountMissingVectors(int64_t max_time_ms) const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->items.CountMissingVectors(max_time_ms);
}

std::vector<MissingVector> LiveShard::ListMissingVectors(uint64_t min_id, size_t max_count) const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->items.ListMissingVectors(min_id, max_count);
}

uint64_t LiveShard::GetSizeBytes() const { return state_->context->memory.GetSizeBytes(); }

uint64_t LiveShard::CountTagTableBytes() const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->items.GetSegments().front()->CountTagTableBytes();
}

}  // namespace lockstep::index
