#include "index/live/live_shard.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <ranges>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "index/live/compaction.h"
#include "index/live/item_table.h"
#include "index/live/partial_compaction.h"

namespace lockstep::index {
namespace {

// A search scores each unindexed vector. A stream's entries have far fewer than this, so they never
// wait for a compaction.
constexpr uint64_t kMaxUnindexedVectorCount = 8192;
// Other changes slow only filters, and only once they reach such a part of the rows.
constexpr uint64_t kRowsPerUnindexedChange = 16;

// Keeps everything that its segments refer to.
class PinnedSnapshot : public ShardSnapshot {
 public:
  // Ends the current generation.
  PinnedSnapshot(std::shared_ptr<ShardContext> context,
                 std::span<const std::shared_ptr<MutableSegment>> sources)
      : context_(std::move(context)), sources_(sources.begin(), sources.end()) {
    vectorless_items = &context_->vectorless_items;
    generation = context_->generation;
    for (const std::shared_ptr<MutableSegment>& source : sources) {
      segments.push_back(states_.emplace_back(source->CaptureState()).get());
      // Snapshots share the state of an unchanged segment, which has one more owner.
      if (states_.back().use_count() <= 2) memory_bytes_ += sizeof(Segment) + sizeof(RowChanges);
      item_count += segments.back()->GetLiveRowCount();
      stored_row_count += segments.back()->GetRowCount();
    }
    context_->memory.PinGeneration(generation);
    context_->memory.AddBytes(memory_bytes_);
    ++context_->generation;
  }
  PinnedSnapshot(const PinnedSnapshot&) = delete;
  PinnedSnapshot& operator=(const PinnedSnapshot&) = delete;
  ~PinnedSnapshot() {
    context_->memory.AddBytes(-memory_bytes_);
    context_->memory.UnpinGeneration(generation);
  }

 private:
  int64_t memory_bytes_ = sizeof(*this);
  std::shared_ptr<ShardContext> context_;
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

std::vector<SegmentRange> SelectDueSegments(std::span<const std::vector<WrittenSegment>> shards,
                                            const Quantizer* quantizer, uint64_t max_bytes) {
  std::vector<SegmentRange> ranges = SelectOldestBuffers(shards, quantizer, max_bytes);
  if (!ranges.empty()) return ranges;
  for (const size_t count : CountDueSegments(shards, quantizer, max_bytes))
    ranges.push_back({shards[ranges.size()].size() - count, count});
  return ranges;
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

  const std::shared_ptr<const Segment> base;
  const std::shared_ptr<ShardContext> context;

  absl::Mutex writer_mutex ABSL_ACQUIRED_BEFORE(history_mutex);
  ItemTable items ABSL_GUARDED_BY(writer_mutex);
  uint64_t last_position ABSL_GUARDED_BY(writer_mutex) = 0;
  uint64_t uncommitted_change_count ABSL_GUARDED_BY(writer_mutex) = 0;
  uint64_t uncommitted_vector_count ABSL_GUARDED_BY(writer_mutex) = 0;
  bool is_compacting ABSL_GUARDED_BY(writer_mutex) = false;

  absl::Mutex history_mutex;
  // Not empty, and in ascending order of position.
  std::deque<CommittedSnapshot> history ABSL_GUARDED_BY(history_mutex);
};

// One call of CompactShards. It holds at most one shard's lock, and none while it builds segments.
class LiveShard::Compactor {
 public:
  Compactor(std::span<LiveShard* const> shards, bool waits_for_shards) {
    states_.reserve(shards.size());
    for (const LiveShard* shard : shards) {
      const absl::MutexLock lock(&shard->state_->writer_mutex);
      if (waits_for_shards) {
        shard->state_->writer_mutex.Await(absl::Condition(
            +[](bool* is_compacting) { return !*is_compacting; }, &shard->state_->is_compacting));
      }
      if (!std::exchange(shard->state_->is_compacting, true))
        states_.push_back(shard->state_.get());
    }
  }
  Compactor(const Compactor&) = delete;
  Compactor& operator=(const Compactor&) = delete;
  ~Compactor() {
    for (State* state : states_) {
      const absl::MutexLock lock(&state->writer_mutex);
      for (const auto& segment : state->items.GetSegments()) segment->StopRecording();
      state->is_compacting = false;
    }
  }

  absl::StatusOr<bool> CompactAll(uint64_t max_bytes, bool is_memory_short = false) {
    free_bytes_ = max_bytes;
    std::vector<State*> remaining = states_;
    while (!remaining.empty()) {
      const State* const last = remaining.back();
      const auto group = std::ranges::stable_partition(remaining, [&](const State* state) {
        return state != last && !CanShareLists(state->context->options, last->context->options);
      });
      LOCKSTEP_RETURN_IF_ERROR(CompactWrittenRows(group, SelectDueSegments));
      LOCKSTEP_RETURN_IF_ERROR(CompactWrittenRows(group, SelectSparseSegments));
      remaining.erase(group.begin(), group.end());
    }
    for (State* state : states_) {
      LOCKSTEP_RETURN_IF_ERROR(ReindexBase(*state, is_memory_short));
      state->context->memory.FreeUnreachableBlocks();
    }
    return has_compacted_;
  }

 private:
  // Consecutive segments of one shard, whose further changes are recorded.
  struct Selection {
    State* state;
    size_t first_index;
    std::unique_ptr<PinnedSnapshot> snapshot;
  };

  static Selection SelectSegments(State& state, size_t first_index, size_t count) {
    const absl::MutexLock lock(&state.writer_mutex);
    const auto segments = state.items.GetSegments().subspan(first_index, count);
    for (const std::shared_ptr<MutableSegment>& segment : segments) segment->StartRecording();
    return {&state, first_index, std::make_unique<PinnedSnapshot>(state.context, segments)};
  }

  void ReplaceSegments(const Selection& selection, const CompactedSegment& compacted) {
    State& state = *selection.state;
    const absl::MutexLock lock(&state.writer_mutex);
    state.items.ReplaceSegments(selection.first_index, selection.snapshot->segments.size(),
                                compacted);
    // Otherwise the next commit publishes the result.
    if (state.uncommitted_change_count == 0) state.PublishSnapshot();
    free_bytes_ -= std::min(free_bytes_, compacted.size_bytes);
    has_compacted_ = true;
  }

  absl::Status CompactWrittenRows(std::span<State* const> group,
                                  decltype(SelectDueSegments)& select_ranges) {
    std::vector<std::vector<WrittenSegment>> written(group.size());
    for (size_t i = 0; i < group.size(); ++i) {
      const absl::MutexLock lock(&group[i]->writer_mutex);
      for (const auto& segment : group[i]->items.GetSegments().subspan(1)) {
        written[i].push_back(DescribeSegment(segment->GetNewestState(),
                                             segment->EstimateCopyBytes(/*has_vectors=*/true)));
      }
    }
    const std::vector<SegmentRange> ranges =
        select_ranges(written, group.front()->context->options.quantizer.get(), free_bytes_);
    std::vector<Selection> selections;
    std::vector<CompactionSource> sources;
    for (size_t i = 0; i < ranges.size(); ++i) {
      if (ranges[i].count == 0) continue;
      selections.push_back(SelectSegments(*group[i], 1 + ranges[i].first_index, ranges[i].count));
      sources.push_back({selections.back().snapshot->segments, &group[i]->context->options});
    }
    if (sources.empty()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<CompactedSegment> results,
                              CompactSegments(sources));
    for (size_t i = 0; i < results.size(); ++i) ReplaceSegments(selections[i], results[i]);
    return absl::OkStatus();
  }

  absl::Status ReindexBase(State& state, bool is_memory_short) {
    {
      const absl::MutexLock lock(&state.writer_mutex);
      const MutableSegment& base = *state.items.GetSegments().front();
      const uint64_t copy_bytes = base.EstimateCopyBytes(/*has_vectors=*/false);
      const bool is_deferred = is_memory_short && copy_bytes > base.CountChangedValueBytes();
      if (!NeedsReindexing(base.GetNewestState(), is_deferred) || copy_bytes > free_bytes_)
        return absl::OkStatus();
    }
    const Selection selection = SelectSegments(state, 0, 1);
    LOCKSTEP_ASSIGN_OR_RETURN(
        const CompactedSegment result,
        ReindexColumns(state.base, *selection.snapshot->segments.front(), state.context->options));
    ReplaceSegments(selection, result);
    return absl::OkStatus();
  }

  std::vector<State*> states_;
  uint64_t free_bytes_ = 0;
  bool has_compacted_ = false;
};

LiveShard::LiveShard(std::shared_ptr<const Segment> base, LiveShardOptions options)
    : state_(std::make_shared<State>(std::move(base), std::move(options))) {}

LiveShard::~LiveShard() = default;

absl::Status LiveShard::ApplyChange(const ItemChange& change) {
  const absl::MutexLock lock(&state_->writer_mutex);
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_applied, state_->items.ApplyChange(change));
  if (!is_applied) return absl::OkStatus();
  ++state_->uncommitted_change_count;
  if (change.vector_action == ItemChange::VectorAction::kSet) ++state_->uncommitted_vector_count;
  return absl::OkStatus();
}

void LiveShard::Commit(uint64_t position) {
  const absl::MutexLock lock(&state_->writer_mutex);
  if (std::exchange(state_->uncommitted_change_count, 0) == 0) return;
  state_->uncommitted_vector_count = 0;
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
  state_->context->vectorless_items.FreeRemovedItems();
}

absl::StatusOr<bool> LiveShard::CompactShards(std::span<LiveShard* const> shards,
                                              uint64_t max_bytes, bool is_memory_short) {
  return Compactor(shards, /*waits_for_shards=*/false).CompactAll(max_bytes, is_memory_short);
}

absl::StatusOr<bool> LiveShard::IndexUncommittedChanges(
    std::span<LiveShard* const> shards, absl::FunctionRef<uint64_t()> get_max_bytes) {
  uint64_t change_count = 0;
  uint64_t vector_count = 0;
  uint64_t row_count = 0;
  for (const LiveShard* shard : shards) {
    const absl::MutexLock lock(&shard->state_->writer_mutex);
    change_count += shard->state_->uncommitted_change_count;
    vector_count += shard->state_->uncommitted_vector_count;
    row_count += shard->state_->base->GetRowCount();
  }
  if (vector_count <= kMaxUnindexedVectorCount &&
      change_count <= std::max(kMaxUnindexedVectorCount, row_count / kRowsPerUnindexedChange)) {
    return false;
  }
  for (bool has_compacted = false;; has_compacted = true) {
    Compactor compactor(shards, /*waits_for_shards=*/true);
    LOCKSTEP_ASSIGN_OR_RETURN(const bool was_due, compactor.CompactAll(get_max_bytes()));
    if (!was_due) return has_compacted;
  }
}

uint64_t LiveShard::CountMissingVectors(int64_t max_time_ms) const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->context->vectorless_items.CountItems(max_time_ms);
}

std::vector<MissingVector> LiveShard::ListMissingVectors(uint64_t min_id, size_t max_count) const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->context->vectorless_items.ListItems(min_id, max_count);
}

uint64_t LiveShard::GetSizeBytes() const { return state_->context->memory.GetSizeBytes(); }

uint64_t LiveShard::CountTagTableBytes() const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->items.GetSegments().front()->CountTagTableBytes();
}

uint64_t LiveShard::CountTagTableBytes(uint64_t id) const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->items.CountTagTableBytes(id);
}

TagSizes LiveShard::GetMeanTagSizes() const {
  const absl::MutexLock lock(&state_->writer_mutex);
  TagSizes sizes;
  uint64_t row_count = 0;
  for (const auto& segment : state_->items.GetSegments()) {
    if (segment->IsBuffer()) continue;
    sizes.AddSizes(segment->GetTagSizes());
    row_count += segment->GetNewestState().GetRowCount();
  }
  sizes.DivideBy(std::max<uint64_t>(row_count, 1));
  return sizes;
}

std::vector<uint64_t> LiveShard::ListTagLimitIds(size_t max_count) const {
  const absl::MutexLock lock(&state_->writer_mutex);
  const absl::btree_set<uint64_t>& ids = state_->items.GetTagLimitIds();
  return {ids.begin(), std::next(ids.begin(), std::min<ptrdiff_t>(ids.size(), max_count))};
}

uint64_t LiveShard::CountBufferGrowthBytes(uint64_t appended_row_count) const {
  const absl::MutexLock lock(&state_->writer_mutex);
  return state_->items.GetSegments().back()->CountGrowthBytes(appended_row_count);
}

}  // namespace lockstep::index
