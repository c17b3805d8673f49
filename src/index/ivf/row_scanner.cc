#include "index/ivf/row_scanner.h"

#include <algorithm>
#include <numeric>

#include "index/excluded_ids.h"
#include "index/ivf/cell_search.h"
#include "index/ivf/ivf_index.h"

namespace lockstep::index {
namespace {

// Rows are queued in runs of this length, so that most lists need no loop.
constexpr uint32_t kRunLength = 16;

size_t GetSlack(size_t candidate_count) { return candidate_count / 32; }

}  // namespace

RowScanner::RowScanner(InstructionSet instruction_set)
    : instruction_set_(instruction_set),
      codes_(kQueueSize + kRunLength + kEstimatePadding),
      cell_terms_(codes_.size()),
      keys_(codes_.size()),
      indexes_(codes_.size() + kSelectionPadding) {}

void RowScanner::StartQuery(const Quantizer& quantizer, const ProjectedQuery& query,
                            std::span<const Segment* const> segments, size_t candidate_count,
                            const SearchQuery* exclusions) {
  quantizer_ = &quantizer;
  query_ = &query;
  segments_ = segments;
  candidate_count_ = candidate_count;
  exclusions_ = exclusions;
  kernel_query_.Assign(quantizer.GetProjection().metric, query.vector);
  queued_count_ = 0;
  scanned_row_count_ = 0;
  threshold_ = kLowestKey;
  candidates_.clear();
}

void RowScanner::ComputeProbeTerms(std::span<const Probe> probes) {
  const Centroids& centroids = quantizer_->GetCentroids();
  for (const Probe& probe : probes) __builtin_prefetch(centroids.GetCodes(probe.cell).data());
  probe_terms_.resize(probes.size());
  CallVectorized(instruction_set_, [&] {
    const int8_t* const query_codes = query_->vector.codes.data();
    for (size_t i = 0; i < probes.size(); ++i) {
      const std::span<const int8_t> codes = centroids.GetCodes(probes[i].cell);
      int32_t product = 0;
#pragma clang loop vectorize_width(8) interleave_count(1)
      for (size_t j = 0; j < codes.size(); ++j) product += codes[j] * query_codes[j];
      probe_terms_[i] = ComputeCellTerm(*quantizer_, *query_, probes[i].cell, product);
    }
  });
}

void RowScanner::ScanProbes(std::span<const Probe> probes) {
  const size_t band_count = quantizer_->GetBands().size();
  const auto get_offsets = [&](size_t segment) {
    return segments_[std::min(segment, segments_.size() - 1)]
        ->GetIndex<IvfIndex>()
        .GetListOffsets()
        .data();
  };
  for (const Probe& probe : probes) __builtin_prefetch(get_offsets(0) + probe.cell * band_count);
  ComputeProbeTerms(probes);
  CallVectorized(instruction_set_, [&] {
    const size_t code_size = kernel_query_.code_size_bytes;
    const uint8_t** const codes = codes_.data();
    float* const cell_terms = cell_terms_.data();
    size_t count = queued_count_;
    for (size_t segment = 0; segment < segments_.size(); ++segment) {
      const uint8_t* const first_code = segments_[segment]->GetIndex<IvfIndex>().GetCodes().data();
      const uint32_t* const offsets = get_offsets(segment);
      const uint32_t* const next_offsets = get_offsets(segment + 1);
      for (size_t i = 0; i < probes.size(); ++i) {
        const size_t list = probes[i].cell * band_count;
        __builtin_prefetch(next_offsets + list);
        const float cell_term = probe_terms_[i];
        size_t row = offsets[list];
        const size_t end = offsets[list + probes[i].band_count];
        do {
          for (size_t j = 0; j < kRunLength; ++j)
            codes[count + j] = first_code + (row + j) * code_size;
          std::fill_n(cell_terms + count, kRunLength, cell_term);
          count += std::min<size_t>(kRunLength, end - row);
          row += kRunLength;
          if (count >= kQueueSize) [[unlikely]] {
            queued_count_ = std::exchange(count, 0);
            EstimateQueuedRows();
          }
        } while (row < end);
      }
    }
    queued_count_ = count;
  });
}

void RowScanner::EstimateQueuedRows() {
  const size_t count = std::exchange(queued_count_, 0);
  if (count == 0) return;
  scanned_row_count_ += count;
  std::fill_n(&codes_[count], kEstimatePadding, codes_[count - 1]);
  EstimateRows(instruction_set_, kernel_query_, codes_.data(), cell_terms_.data(), count,
               keys_.data());
  const std::span<const SortKey> keys(keys_.data(), count);
  if (threshold_ == kLowestKey && exclusions_ == nullptr && count > candidate_count_) {
    threshold_ =
        FindThreshold(instruction_set_, keys, candidate_count_, GetSlack(candidate_count_));
  }
  AddCandidates({indexes_.data(), SelectKeys(instruction_set_, keys, threshold_, indexes_.data())});
  if (candidates_.size() >= 2 * candidate_count_) ShrinkCandidates();
}

void RowScanner::AddCandidates(std::span<const uint32_t> indexes) {
  const size_t old_count = candidates_.size();
  // Rows are queued segment by segment, so the search for a row's segment rarely advances.
  size_t segment = segments_.size() - 1;
  std::span<const uint8_t> codes;
  for (const uint32_t index : indexes) {
    const uint8_t* const code = codes_[index];
    while (std::less()(code, codes.data()) || !std::less()(code, codes.data() + codes.size())) {
      segment = segment + 1 == segments_.size() ? 0 : segment + 1;
      codes = segments_[segment]->GetIndex<IvfIndex>().GetCodes();
    }
    const auto row = static_cast<uint32_t>((code - codes.data()) / kernel_query_.code_size_bytes);
    candidates_.push_back({segments_[segment], row, keys_[index]});
  }
  if (exclusions_ == nullptr) return;
  EraseExcludedIds(*exclusions_, candidates_, old_count, [](const EstimatedRow& candidate) {
    return candidate.segment->GetIds()[candidate.row];
  });
}

void RowScanner::ShrinkCandidates() {
  const size_t max_count = candidate_count_ + GetSlack(candidate_count_);
  if (candidates_.size() <= max_count) return;
  candidate_keys_.resize(candidates_.size());
  std::ranges::transform(candidates_, candidate_keys_.begin(), &EstimatedRow::key);
  threshold_ = FindThreshold(instruction_set_, candidate_keys_, candidate_count_,
                             GetSlack(candidate_count_));
  // Of many equal estimates, the first are kept.
  size_t tie_count = max_count - std::ranges::count_if(candidate_keys_, [&](SortKey key) {
                       return key > threshold_;
                     });
  size_t count = 0;
  for (const EstimatedRow candidate : candidates_) {
    candidates_[count] = candidate;
    const bool is_kept_tie = candidate.key == threshold_ && tie_count > 0;
    tie_count -= is_kept_tie ? 1 : 0;
    count += candidate.key > threshold_ || is_kept_tie ? 1 : 0;
  }
  candidates_.resize(count);
}

std::span<EstimatedRow> RowScanner::SelectCandidates() {
  EstimateQueuedRows();
  ShrinkCandidates();
  return candidates_;
}

}  // namespace lockstep::index
