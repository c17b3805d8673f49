// The CPU time of a query and of a change on one core, by the part of the rows that has changed.

#include <benchmark/benchmark.h>

#include <array>
#include <random>
#include <utility>
#include <vector>

#include "index/live/live_shard.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kShardCount = 12;
constexpr size_t kShardRowCount = 100'000;
constexpr size_t kRowCount = kShardCount * kShardRowCount;
constexpr uint32_t kDimension = 128;
constexpr uint32_t kLimit = 100;
constexpr int64_t kPriceCount = 1000;
// 20,000 changes in ten entries per second, and the retention of superseded values.
constexpr size_t kChangesPerCommit = 2000;
constexpr uint64_t kRetainedCommitCount = 50;

enum class ChangeKind : uint8_t { kPrice, kTag, kVector };
enum class FilterKind : uint8_t { kNone, kPrice, kTag };

struct Catalog {
  Catalog() {
    const std::vector<TestItem> samples = MakeClusteredItems(1000, kDimension, 2);
    version = BuildTestIvfVersion(Metric::kDot, items, samples, kShardCount);
    for (TestItem& item : items) item.tags = {fmt::format("color={}", item.id % 10), "in_stock"};
    for (const IndexType type : {IndexType::kExact, IndexType::kIvf}) BuildBases(type);
    std::vector<const Segment*> segments;
    for (const TestSegment& base : GetBases(IndexType::kIvf))
      segments.push_back(base.segment.get());
    version.merged_lists = GetValue(MergedLists::MergeAll(segments, version.quantizer.get()));
  }

  void BuildBases(IndexType type) {
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      const auto rows = std::span(items).subspan(shard * kShardRowCount, kShardRowCount);
      Columns columns = {.attributes = {{"price", ValueType::kInt64}}};
      for (const TestItem& item : rows) {
        columns.attributes[0].values.AppendValue(
            EncodeInteger(static_cast<int64_t>(item.id) % kPriceCount));
      }
      GetBases(type).push_back(BuildTestSegment({Metric::kDot, type, kDimension}, rows, shard,
                                                version.quantizer.get(), &columns));
    }
  }
  std::vector<TestSegment>& GetBases(IndexType type) { return bases[static_cast<size_t>(type)]; }

  std::vector<TestItem> items = MakeClusteredItems(kRowCount, kDimension, 1);
  std::vector<TestItem> queries = MakeClusteredItems(256, kDimension, 3);
  TestIvfVersion version;
  std::array<std::vector<TestSegment>, 2> bases;
};

Catalog& GetCatalog() {
  static auto& catalog = *new Catalog;
  return catalog;
}

// The shards of one node, and a stream of changes that visits every item once per pass.
class ChangedShards {
 public:
  explicit ChangedShards(IndexType type) {
    for (const TestSegment& base : GetCatalog().GetBases(type)) {
      shards_.push_back(std::make_unique<LiveShard>(
          std::shared_ptr<const Segment>(std::shared_ptr<void>(), base.segment.get()),
          LiveShardOptions{
              .quantizer = type == IndexType::kIvf ? GetCatalog().version.quantizer : nullptr,
              .attributes = {{"price", ValueType::kInt64}}}));
    }
  }

  void ApplyChanges(ChangeKind kind, size_t change_count) {
    for (size_t i = 1; i <= change_count; ++i) {
      id_ = (id_ + 700'001) % kRowCount;
      const std::string value =
          kind == ChangeKind::kTag
              ? fmt::format("color={}", generator_() % 10)
              : EncodeInteger(static_cast<int64_t>(generator_() % kPriceCount));
      ItemChange change = {.id = id_};
      if (kind == ChangeKind::kPrice) {
        change.attributes = {{"price", value}};
      } else if (kind == ChangeKind::kTag) {
        change.clear_tag_fields = {"color"};
        change.add_tags = {value};
      } else {
        change.vector_action = ItemChange::VectorAction::kSet;
        change.vector = GetCatalog().items[(id_ + 700'001) % kRowCount].vector;
      }
      LOCKSTEP_CHECK(shards_[id_ / kShardRowCount]->ApplyChange(change).ok());
      if (i % kChangesPerCommit == 0 || i == change_count) CommitChanges();
    }
  }

  // Valid until the next change.
  std::vector<const Segment*> ListSegments() const {
    std::vector<const Segment*> segments;
    for (const auto& shard : shards_) {
      std::ranges::copy(shard->GetSnapshot(position_)->segments, std::back_inserter(segments));
    }
    return segments;
  }

  double GetSizeMebibytes() const {
    uint64_t size_bytes = 0;
    for (const auto& shard : shards_) size_bytes += shard->GetSizeBytes();
    return static_cast<double>(size_bytes) / (1 << 20);
  }

 private:
  void CommitChanges() {
    ++position_;
    std::vector<LiveShard*> shards;
    for (const auto& shard : shards_) {
      shard->Commit(position_);
      shard->ReleaseBefore(position_ - std::min(position_, kRetainedCommitCount));
      shards.push_back(shard.get());
    }
    LOCKSTEP_CHECK(LiveShard::CompactShards(shards).ok());
  }

  std::vector<std::unique_ptr<LiveShard>> shards_;
  std::mt19937_64 generator_{std::random_device()()};
  uint64_t id_ = 0;
  uint64_t position_ = 0;
};

// An iteration is a batch of 16 for `exact`, and 64 single searches for `ivf`, as in a node.
void MeasureQuery(benchmark::State& state) {
  const auto type = static_cast<IndexType>(state.range(0));
  const Catalog& catalog = GetCatalog();
  ChangedShards shards(type);
  shards.ApplyChanges(static_cast<ChangeKind>(state.range(1)), kRowCount * state.range(3) / 100);
  TagFilter filter;
  if (static_cast<FilterKind>(state.range(2)) == FilterKind::kPrice) {
    filter.ranges = {{"price", EncodeInteger(0), EncodeInteger(kPriceCount / 10 - 1)}};
  } else if (static_cast<FilterKind>(state.range(2)) == FilterKind::kTag) {
    filter.all_of = {"color=3"};
  }
  const std::vector<const Segment*> segments = shards.ListSegments();
  Searcher searcher;
  std::vector<SearchQuery> queries(type == IndexType::kExact ? 16 : 1);
  size_t query_count = 0;
  const auto search_batch = [&] {
    for (SearchQuery& query : queries) {
      const size_t index = query_count++ % catalog.queries.size();
      query = {.segments = segments,
               .vector = catalog.queries[index].vector,
               .calibration = &catalog.version.parameters,
               .limit = kLimit};
      query.filter = &filter;
      query.merged_lists = catalog.version.merged_lists;
    }
    LOCKSTEP_CHECK(searcher.Search(queries, catalog.version.quantizer.get()).front().ok());
  };
  for ([[maybe_unused]] const auto iteration : state) {
    for (int i = 0; i < (type == IndexType::kExact ? 1 : 64); ++i) search_batch();
  }
  state.counters["query"] = {static_cast<double>(query_count),
                             benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

// Includes the commits, the release of superseded values, and compaction.
void MeasureChange(benchmark::State& state) {
  const auto kind = static_cast<ChangeKind>(state.range(0));
  ChangedShards shards(IndexType::kIvf);
  shards.ApplyChanges(kind, kRowCount * state.range(1) / 100);
  for ([[maybe_unused]] const auto iteration : state) shards.ApplyChanges(kind, kChangesPerCommit);
  state.counters["change"] = {kChangesPerCommit, benchmark::Counter::kIsIterationInvariantRate |
                                                     benchmark::Counter::kInvert};
  state.counters["MiB"] = shards.GetSizeMebibytes();
}

void AddQueryCases(benchmark::internal::Benchmark* benchmark) {
  constexpr std::array<std::pair<ChangeKind, FilterKind>, 4> kCases = {
      {{ChangeKind::kPrice, FilterKind::kNone},
       {ChangeKind::kPrice, FilterKind::kPrice},
       {ChangeKind::kTag, FilterKind::kTag},
       {ChangeKind::kVector, FilterKind::kNone}}};
  for (const int64_t is_ivf : {1, 0}) {
    for (const auto& [change, filter] : kCases) {
      for (const int64_t percent : {0, 1, 20, 100}) {
        benchmark->Args(
            {is_ivf, static_cast<int64_t>(change), static_cast<int64_t>(filter), percent});
      }
    }
  }
}

BENCHMARK(MeasureQuery)
    ->ArgNames({"ivf", "change", "filter", "percent"})
    ->Apply(AddQueryCases)
    ->Iterations(16);
BENCHMARK(MeasureChange)
    ->ArgNames({"change", "percent"})
    ->ArgsProduct({{0, 1, 2}, {0, 1, 20, 100}})
    ->Iterations(75);

}  // namespace
}  // namespace lockstep::index
