#include "index/ivf/format1/row_scanner.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "index/filter/excluded_ids.h"
#include "index/filter/id_set.h"
#include "index/ivf/format1/ivf_index.h"

namespace lockstep::index::format1 {
namespace {

// Rows are queued in runs of this length, so that most lists need no loop.
constexpr uint32_t kRunLength = 8;

size_t GetSlack(size_t candidate_count) { return candidate_count / 32; }

uint64_t GetId(const EstimatedRow& row) { return row.segment->GetIds()[row.row]; }

const BlockedRowCache& GetBlockedRows(const EstimatedRow& row) {
  return row.segment->GetIndex<IvfIndex>().GetBlockedRows();
}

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
  kernel_query_.AssignVector(quantizer.GetProjection().metric, query.vector);
  scanned_row_count_ = 0;
  DiscardCandidates();
}

void RowScanner::DiscardCandidates() {
  queued_count_ = 0;
  threshold_ = kLowestKey;
  candidates_.clear();
}

void RowScanner::ScanProbes(std::span<const Probe> probes) {
  const auto get_index = [&](size_t segment) -> const IvfIndex& {
    return segments_[std::min(segment, segments_.size() - 1)]->GetIndex<IvfIndex>();
  };
  probe_cells_.resize(probes.size());
  for (size_t i = 0; i < probes.size(); ++i) {
    probe_cells_[i] = probes[i].cell;
    get_index(0).GetDirectory().PrefetchCell(probes[i].cell);
  }
  quantizer_->GetCentroids().ComputeCellTerms(instruction_set_, *query_, probe_cells_,
                                              probe_terms_);
  for (size_t segment = 0; segment < segments_.size(); ++segment) {
    CallVectorized(instruction_set_,
                   [&] { QueueLists(probes, get_index(segment), get_index(segment + 1)); });
  }
}

[[gnu::always_inline]] inline void RowScanner::QueueLists(std::span<const Probe> probes,
                                                          const IvfIndex& index,
                                                          const IvfIndex& next_index) {
  using Addresses = uintptr_t __attribute__((ext_vector_type(kRunLength)));
  // Copies, so that the stores to the queue do not force reloads.
  const ListDirectory directory = index.GetDirectory();
  const ListDirectory next_directory = next_index.GetDirectory();
  const size_t code_size = kernel_query_.code_size_bytes;
  const uint8_t* const first_code = index.GetCodes().data();
  const Addresses first_run =
      Addresses{0, 1, 2, 3, 4, 5, 6, 7} * code_size + reinterpret_cast<uintptr_t>(first_code);
  const uint8_t** const codes = codes_.data();
  float* const cell_terms = cell_terms_.data();
  const float* const probe_terms = probe_terms_.data();
  size_t count = queued_count_;
  for (size_t i = 0; i < probes.size(); ++i) {
    next_directory.PrefetchCell(probes[i].cell);
    const float cell_term = probe_terms[i];
    auto [row, remaining_count] = directory.FindRows(probes[i].cell, probes[i].band_count);
    do {
      const Addresses run = first_run + row * code_size;
      std::memcpy(static_cast<void*>(codes + count), &run, sizeof(run));
      std::fill_n(cell_terms + count, kRunLength, cell_term);
      const uint32_t run_length = std::min(kRunLength, remaining_count);
      count += run_length;
      row += run_length;
      remaining_count -= run_length;
      if (count >= kQueueSize) [[unlikely]] {
        queued_count_ = std::exchange(count, 0);
        EstimateQueuedRows();
      }
    } while (remaining_count > 0);
  }
  queued_count_ = count;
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
  AddCandidates(
      {indexes_.data(), SelectKeys(instruction_set_, keys, threshold_, 0, indexes_.data())});
  if (candidates_.size() >= 2 * candidate_count_) ShrinkCandidates();
}

void RowScanner::AddCandidates(std::span<const uint32_t> indexes) {
  const size_t old_count = candidates_.size();
  candidates_.resize(old_count + indexes.size());
  // Rows are queued segment by segment, so the search for a row's segment rarely advances.
  size_t segment = segments_.size() - 1;
  std::span<const uint8_t> codes;
  for (size_t i = 0; i < indexes.size(); ++i) {
    const uint8_t* const code = codes_[indexes[i]];
    while (std::less()(code, codes.data()) || !std::less()(code, codes.data() + codes.size())) {
      segment = segment + 1 == segments_.size() ? 0 : segment + 1;
      codes = segments_[segment]->GetIndex<IvfIndex>().GetCodes();
    }
    EstimatedRow& candidate = candidates_[old_count + i];
    candidate.segment = segments_[segment];
    candidate.row = (code - codes.data()) / kernel_query_.code_size_bytes;
    candidate.key = keys_[indexes[i]];
  }
  if (exclusions_ != nullptr) EraseExcludedCandidates(*exclusions_, old_count);
}

void RowScanner::EraseExcludedCandidates(const SearchQuery& exclusions, size_t begin) {
  SearchQuery id_lists = exclusions;
  if (exclusions.blocked_id_set != nullptr) {
    EraseBlockedCandidates(*exclusions.blocked_id_set, begin);
    id_lists.blocked_ids = {};
    id_lists.blocked_id_set = nullptr;
  }
  EraseExcludedIds(id_lists, candidates_, begin, GetId);
}

void RowScanner::EraseBlockedCandidates(const IdSet& blocked_ids, size_t begin) {
  using RowState = BlockedRowCache::RowState;
  const std::span<EstimatedRow> candidates = std::span(candidates_).subspan(begin);
  for (const EstimatedRow& candidate : candidates) {
    GetBlockedRows(candidate).PrefetchRow(candidate.row);
  }
  uncached_candidates_.clear();
  const uint32_t serial_number = blocked_ids.GetSerialNumber();
  EstimatedRow* kept_end = candidates.data();
  for (const EstimatedRow candidate : candidates) {
    const RowState state = GetBlockedRows(candidate).GetState(candidate.row, serial_number);
    if (state == RowState::kUnknown) [[unlikely]] {
      __builtin_prefetch(&candidate.segment->GetIds()[candidate.row]);
      uncached_candidates_.push_back(kept_end);
    }
    *kept_end = candidate;
    kept_end += state == RowState::kBlocked ? 0 : 1;
  }
  candidates_.resize(kept_end - candidates_.data());
  // A null segment marks a candidate for erasure.
  bool has_marks = false;
  for (size_t first = 0; first < uncached_candidates_.size(); first += kIdBatchSize) {
    const size_t count = std::min(kIdBatchSize, uncached_candidates_.size() - first);
    std::array<uint64_t, kIdBatchSize> ids;
    for (size_t i = 0; i < count; ++i) ids[i] = GetId(*uncached_candidates_[first + i]);
    const uint32_t blocked_mask = blocked_ids.FindIds({ids.data(), count});
    for (size_t i = 0; i < count; ++i) {
      EstimatedRow& candidate = *uncached_candidates_[first + i];
      const bool is_blocked = ((blocked_mask >> i) & 1) != 0;
      GetBlockedRows(candidate).StoreState(candidate.row, serial_number, is_blocked);
      if (is_blocked) candidate.segment = nullptr;
      has_marks |= is_blocked;
    }
  }
  if (has_marks) std::erase_if(candidates_, [](const EstimatedRow& row) { return !row.segment; });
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

std::optional<std::span<EstimatedRow>> RowScanner::SelectAllowedCandidates(
    const SearchQuery& exclusions, size_t count) {
  const size_t selected_count = SelectCandidates().size();
  const size_t spare_count = std::max(selected_count, candidate_count_) - count;
  EraseExcludedCandidates(exclusions, 0);
  if (selected_count - candidates_.size() > spare_count) return std::nullopt;
  return candidates_;
}

}  // namespace lockstep::index::format1
