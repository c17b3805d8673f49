#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/planning/probe_selector.h"
#include "index/ivf/search/ivf_options.h"
#include "index/ivf/search/list_scanner.h"
#include "index/kernels/instruction_set.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index {

// Searches `ivf` segments in rounds. Each round scans the most promising lists of a query, and the
// scores found decide which lists the next one needs. The rows whose coarse and then whose fine
// upper bound reaches the last threshold are rescored. Not thread-safe.
class IvfSearcher {
 public:
  IvfSearcher(InstructionSet instruction_set, const IvfOptions& options);
  ~IvfSearcher();

  // The queries are valid but for their plans, and have segments. None is zero, except for l2.
  std::vector<absl::StatusOr<SearchResult>> Search(std::span<const SearchQuery> queries,
                                                   const IvfQuantizer& quantizer);

 private:
  struct QueryState;

  void SearchBatch(std::span<const SearchQuery> queries, const IvfQuantizer& quantizer,
                   std::span<absl::StatusOr<SearchResult>> results);
  absl::Status StartQuery(const SearchQuery& query, const IvfQuantizer& quantizer,
                          QueryState& state);
  // No row whose upper bound is below `min_score` becomes a candidate.
  void StartScan(const IvfQuantizer& quantizer, float min_score, QueryState& state);
  void ScanLists(std::vector<QueryState*> states);
  // Returns false if the query needs no more lists.
  bool QueueNextLists(QueryState& state);
  absl::StatusOr<SearchResult> FinishQuery(const IvfQuantizer& quantizer, QueryState& state);
  SearchResult RescoreCandidates(Metric metric, QueryState& state);
  // Returns whether the true scores show that the scan's threshold was too high.
  static bool IsThresholdTooHigh(const SearchResult& result, const QueryState& state);

  InstructionSet instruction_set_;
  IvfOptions options_;
  std::vector<std::unique_ptr<QueryState>> states_;
  ProbeSelector::Workspace workspace_;
  ListScanner scanner_;
  Rescorer rescorer_;
  std::vector<float> coarse_vector_;
  std::vector<uint32_t> rows_;
  std::vector<RowReference> references_;
};

}  // namespace lockstep::index
