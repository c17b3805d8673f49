// Changes bytes of a valid segment, corrects its checksums, and uses the segment if it opens.

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <vector>

#include "index/columns/segment_columns.h"
#include "index/searcher.h"
#include "index/segment/partial_segment.h"
#include "index/segment/segment.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

const TestIvfVersion& GetIvfVersion() {
  static const TestIvfVersion version = BuildTestIvfVersion(
      Metric::kDot, MakeGaussianItems(130, 3, 1), MakeGaussianItems(3, 3, 2), 1);
  return version;
}

std::vector<TestSegment> BuildOriginals() {
  std::vector<TestItem> items = MakeGaussianItems(130, 3, 1);
  for (size_t i = 0; i < items.size(); i += 2) items[i].tags = {i % 128 == 0 ? "rare" : "frequent"};
  std::vector<TestSegment> originals;
  for (const Metric metric : {Metric::kDot, Metric::kCosine, Metric::kL2}) {
    originals.push_back(BuildTestSegment({.metric = metric, .dimension = 3}, items));
  }
  originals.push_back(BuildTestSegment({.dimension = 3}, {}));
  Columns columns = {ValueList(), {{"price", ValueType::kInt64}, {"seller", ValueType::kString}}};
  for (const TestItem& item : items) {
    columns.string_ids->AppendValue(std::to_string(item.id));
    columns.attributes[0].values.AppendValue(EncodeInteger(item.id % 40));
    columns.attributes[1].values.AppendValue(std::string(item.id % 3, 's'));
  }
  originals.push_back(BuildTestSegment({.dimension = 3}, items, 0, nullptr, &columns));
  const TestIvfVersion& ivf = GetIvfVersion();
  originals.push_back(BuildTestSegment(ivf.schema, items, 0, ivf.quantizer.get()));
  return originals;
}

void UseSegment(const Segment* segment) {
  for (const uint64_t id : segment->GetIds()) LOCKSTEP_CHECK(segment->FindRow(id).has_value());
  const std::vector<float> vector = MakeGaussianVector(segment->GetSchema().dimension, 2);
  const std::vector<float> zero(vector.size());
  const TagFilter wide_filter = {.any_of = {"rare", "frequent"}};
  const TagFilter narrow_filter = {.all_of = {"rare"}};
  const TagFilter attribute_filter = {.ranges = {{"price", EncodeInteger(1), EncodeInteger(2)}},
                                      .value_sets = {{"seller", {"s"}, /*is_negated=*/true}}};
  SelectColumns(*segment, segment->GetRowsById());
  const std::span segments(&segment, 1);
  std::vector<SearchQuery> queries = {
      {.segments = segments, .vector = vector, .limit = 3},
      {.segments = segments, .vector = vector, .limit = 200, .filter = &wide_filter},
      {.segments = segments, .vector = vector, .limit = 3, .filter = &narrow_filter},
      {.segments = segments, .vector = vector, .limit = 3, .filter = &attribute_filter},
      {.segments = segments, .vector = zero, .limit = 3}};
  const TestIvfVersion& ivf = GetIvfVersion();
  const bool is_ivf = segment->GetSchema().type == IndexType::kIvf;
  if (is_ivf && segment->GetSchema() != ivf.schema) return;
  for (SearchQuery& query : queries) query.calibration = &ivf.parameters;
  for (const auto& result : Searcher().Search(queries, is_ivf ? ivf.quantizer.get() : nullptr)) {
    // A changed segment may refer to another quantizer.
    LOCKSTEP_CHECK(result.ok() ? std::ranges::is_sorted(result->hits, RanksBefore) : is_ivf);
  }
}

void FuzzSegment(FuzzedDataProvider& input) {
  static const std::vector<TestSegment> originals = BuildOriginals();
  const std::span<const std::byte> original =
      originals[input.ConsumeIntegral<uint8_t>() % originals.size()].bytes.GetBytes();
  // Heap memory of the exact size, so that AddressSanitizer detects a read after its end.
  struct alignas(kSectionAlignment) Block {
    std::byte bytes[kSectionAlignment];
  };
  std::vector<Block> blocks(original.size() / sizeof(Block));
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(blocks));
  std::ranges::copy(original, bytes.begin());
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
    bytes[offset] = std::byte{input.ConsumeIntegral<uint8_t>()};
  }
  UpdateChecksums(bytes);
  const auto segment = Segment::Open(bytes);
  LOCKSTEP_CHECK(segment.ok() || absl::IsDataLoss(segment.status()));
  if (segment.ok()) UseSegment(segment->get());
  const auto fill_range = [&](uint64_t offset, std::span<std::byte> output) {
    std::ranges::copy(bytes.subspan(offset, output.size()), output.begin());
    return absl::OkStatus();
  };
  auto partial = PartialSegment::Open(fill_range, bytes.size());
  LOCKSTEP_CHECK(partial.ok() || absl::IsDataLoss(partial.status()));
  if (partial.ok()) partial->LoadVectors(partial->GetSegment().GetRowsById()).IgnoreError();
}

}  // namespace
}  // namespace lockstep::index

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  lockstep::index::FuzzSegment(input);
  return 0;
}
