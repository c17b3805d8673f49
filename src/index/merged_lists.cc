#include "index/merged_lists.h"

#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "index/ivf/codes/block_encoder.h"
#include "index/ivf/format/second_cells.h"
#include "index/quantizer.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

// A list is sorted in runs of rows whose points have about this many values. The rows arrive in the
// order of their bands, so those of a longer list are only nearly in order within a band.
constexpr size_t kRunValueCount = 1 << 21;
constexpr size_t kPrefetchDistance = 8;
// A segment counts the mean unused slots of a merge of it alone, up to one per this many rows.
constexpr uint64_t kRowsPerUnusedSlot = 16;

bool CanMerge(const Segment& segment, const Quantizer* quantizer) {
  return quantizer != nullptr && quantizer->CheckSegment(segment).ok();
}

uint32_t FindMaxRowCount(std::span<const Segment* const> segments) {
  size_t row_count = 0;
  for (const Segment* segment : segments) row_count = std::max(row_count, segment->GetRowCount());
  return row_count;
}

// Each segment's first source is a multiple of 64, so the words of its masks need no shift.
uint32_t ComputeSourceShift(uint32_t max_row_count) { return std::bit_width(max_row_count | 63); }

// Of the codes and the row sources of one block.
size_t GetSlotBlockSizeBytes(const CodeLayout& layout) {
  return layout.GetBlockSizeBytes() +
         kBlockSlotCount * (layout.GetFineCodeSizeBytes() + sizeof(uint32_t));
}

// Some rows in the space of the model.
struct TransformedRows {
  std::vector<float> points;
  std::vector<RowTerms> terms;
};

}  // namespace

class MergedLists::Writer {
 public:
  Writer(std::span<const Segment* const> segments, const Quantizer& quantizer, MergedLists& merged)
      : segments_(segments),
        quantizer_(quantizer),
        model_(quantizer.GetModel()),
        dimension_(model_.centroids.dimension),
        merged_(merged) {}

  absl::Status WriteLists(const ZeroedAllocator& allocate, const VectorLoader& load_vectors,
                          CellsPerRow cells_per_row) {
    LOCKSTEP_RETURN_IF_ERROR(CountRows());
    if (merged_.lists_.back().row_count == merged_.row_count_) MoveOutliersToExtraList();
    if (cells_per_row == CellsPerRow::kTwo) AddSecondSlots();
    LOCKSTEP_RETURN_IF_ERROR(AllocateSlots(allocate));
    merged_.cell_centers_ = quantizer_.GetCenters();
    merged_.outlier_center_.resize(dimension_);
    model_.centroids.DecodeRow(model_.GetOutlierCell(), merged_.outlier_center_);
    const auto encode_cells = [this](size_t first_cell, size_t end_cell) {
      // An extra list has the rows of the outlier cell.
      const size_t end_list = end_cell > model_.GetOutlierCell() ? merged_.lists_.size() : end_cell;
      tbb::parallel_for(first_cell, end_list, [this](size_t list) { WriteList(list); });
    };
    if (load_vectors == nullptr) {
      encode_cells(0, model_.GetOutlierCell() + 1);
    } else {
      LOCKSTEP_RETURN_IF_ERROR(load_vectors(segments_, encode_cells));
    }
    std::vector<TailBounds>& bounds = merged_.tail_bounds_;
    for (size_t block = bounds.size(); block-- > 1;) ExtendBounds(bounds[block], bounds[block - 1]);
    return WriteFilterIndex();
  }

 private:
  struct SecondSlot {
    auto operator<=>(const SecondSlot&) const = default;

    uint32_t list_key;
    uint32_t source;
  };

  // Calls `visit(band, first_source, row_count)` for the rows of `cell`, by band and then segment.
  template <typename Visit>
  void VisitRanges(uint32_t cell, Visit visit) const {
    for (uint32_t band = 0; band < kBandCount; ++band) {
      for (uint32_t i = 0; i < segments_.size(); ++i) {
        const ListDirectory& lists = segments_[i]->GetLists();
        const uint32_t* const offsets = lists.FindOffsets(cell);
        if (offsets == nullptr || band >= lists.GetBandCount()) continue;
        visit(band, (i << merged_.source_shift_) + offsets[band],
              offsets[band + 1] - offsets[band]);
      }
      for (const SecondSlot& slot : std::ranges::equal_range(second_slots_, GetListKey(cell, band),
                                                             {}, &SecondSlot::list_key))
        visit(band, slot.source, 1);
    }
  }

  absl::Status CountRows() {
    merged_.lists_.resize(model_.GetOutlierCell() + 1);
    merged_.list_sizes_.resize(merged_.lists_.size());
    for (uint32_t cell = 0; cell < merged_.lists_.size(); ++cell) {
      List& list = merged_.lists_[cell];
      VisitRanges(cell,
                  [&](uint32_t band, uint32_t, uint32_t count) { list.band_ends[band] += count; });
      std::ranges::copy(list.band_ends, merged_.list_sizes_[cell].begin());
      std::partial_sum(list.band_ends.begin(), list.band_ends.end(), list.band_ends.begin());
      list.row_count = list.band_ends.back();
      merged_.row_count_ += list.row_count;
    }
    size_t row_count = 0;
    for (const Segment* segment : segments_) row_count += segment->GetRowCount();
    if (merged_.row_count_ == row_count) return absl::OkStatus();
    return MakeDataLoss("{} rows of the segments are in none of the quantizer's {} cells",
                        row_count - merged_.row_count_, model_.GetCellCount());
  }

  void AddSecondSlots() {
    for (uint32_t i = 0; i < segments_.size(); ++i) {
      for (const auto [row, cell] :
           FindSecondCells(quantizer_, *segments_[i], merged_.row_count_)) {
        const uint32_t band = segments_[i]->GetLists().FindListKey(row) % kBandCount;
        second_slots_.push_back({GetListKey(cell, band), (i << merged_.source_shift_) + row});
        List& list = merged_.lists_[cell];
        for (uint32_t& end : std::span(list.band_ends).subspan(band)) ++end;
        ++list.row_count;
      }
    }
    std::sort(second_slots_.begin(), second_slots_.end());
    merged_.second_slot_count_ = second_slots_.size();
  }

  void MoveOutliersToExtraList() {
    const List list = std::exchange(merged_.lists_.back(), {});
    merged_.lists_.push_back(list);
    merged_.list_sizes_ = std::vector<BandValues>();
    if (model_.metric != Metric::kL2) merged_.tail_bounds_.resize(list.GetBlockCount());
    merged_.prior_threshold_ = model_.prior.threshold;
  }

  static void ExtendBounds(const TailBounds& added, TailBounds& bounds) {
    bounds = {std::max(bounds.max_priority, added.max_priority),
              std::min(bounds.min_norm, added.min_norm), std::max(bounds.max_norm, added.max_norm)};
  }

  absl::Status AllocateSlots(const ZeroedAllocator& allocate) {
    size_t block_count = 0;
    for (List& list : merged_.lists_) {
      list.first_block = block_count;
      block_count += list.GetBlockCount();
      uint16_t& bands = merged_.occupied_bands_.emplace_back();
      for (uint32_t band = 0, begin = 0; band < kBandCount; begin = list.band_ends[band++])
        bands |= (list.band_ends[band] > begin ? 1 : 0) << band;
    }
    const CodeLayout& layout = merged_.layout_ = model_.codebook.layout;
    LOCKSTEP_ASSIGN_OR_RETURN(
        merged_.buffer_,
        allocate(block_count * GetSlotBlockSizeBytes(layout) + kFineCodeOverreadBytes));
    const size_t slot_count = block_count * kBlockSlotCount;
    merged_.fine_codes_ = reinterpret_cast<uint8_t*>(merged_.buffer_.GetBytes().data());
    merged_.blocks_ = merged_.fine_codes_ + slot_count * layout.GetFineCodeSizeBytes();
    merged_.row_sources_ = {
        reinterpret_cast<uint32_t*>(merged_.blocks_ + block_count * layout.GetBlockSizeBytes()),
        slot_count};
    merged_.blocked_rows_ = BlockedRowCache(slot_count);
    merged_.segment_masks_ =
        SegmentMasks(merged_.row_sources_, merged_.source_shift_, segments_.size());
    return absl::OkStatus();
  }

  std::span<uint32_t> GetSources(const List& list) const {
    return merged_.row_sources_.subspan(list.GetFirstSlot(), list.row_count);
  }

  void TransformRows(std::span<const uint32_t> sources, TransformedRows& rows) const {
    rows.points.resize(std::max(rows.points.size(), sources.size() * dimension_));
    rows.terms.resize(sources.size());
    std::vector<float> vectors(kBlockSlotCount * model_.dimension);
    for (size_t first = 0; first < sources.size(); first += kBlockSlotCount) {
      const size_t count = std::min<size_t>(kBlockSlotCount, sources.size() - first);
      for (size_t i = 0; i < count; ++i) {
        const auto [later_segment, later_row] = merged_.SplitSource(
            sources[std::min(first + i + kPrefetchDistance, sources.size() - 1)]);
        segments_[later_segment]->PrefetchVector(later_row);
        const auto [segment, row] = merged_.SplitSource(sources[first + i]);
        segments_[segment]->ReadVectors(row, {&vectors[i * model_.dimension], model_.dimension});
      }
      quantizer_.GetTransform().TransformRows(
          {vectors.data(), count * model_.dimension},
          {&rows.points[first * dimension_], count * dimension_}, {&rows.terms[first], count});
    }
  }

  void WriteList(size_t index) const {
    const List& list = merged_.lists_[index];
    if (list.row_count == 0) return;
    const std::span<uint32_t> sources = GetSources(list);
    uint32_t* end = sources.data();
    VisitRanges(std::min<size_t>(index, model_.GetOutlierCell()),
                [&](uint32_t, uint32_t first_source, uint32_t count) {
                  std::iota(end, end + count, first_source);
                  end += count;
                });
    const size_t run_size = kRunValueCount / dimension_ / kBlockSlotCount * kBlockSlotCount;
    TransformedRows& rows = scratch_.local();
    for (size_t first = 0; first < sources.size(); first += run_size) {
      const std::span run = sources.subspan(first, std::min(run_size, sources.size() - first));
      TransformRows(run, rows);
      EncodeRun(merged_.GetCodes(index).center, rows, list.GetFirstSlot() + first);
    }
    std::fill_n(end, list.GetBlockCount() * kBlockSlotCount - list.row_count, sources.back());
  }

  // Sorts the row sources from `first_slot` on, which are those of `rows`, and writes their codes.
  void EncodeRun(std::span<const float> center, const TransformedRows& rows,
                 size_t first_slot) const {
    const std::span<uint32_t> slots = merged_.row_sources_.subspan(first_slot, rows.terms.size());
    const std::vector<uint32_t> sources(slots.begin(), slots.end());
    // The inverted bits of a priority, which is not negative, and the row's index.
    std::vector<uint64_t> keys(sources.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      const float priority = model_.prior.GetPriority(rows.terms[i].norm, rows.terms[i].bias);
      keys[i] = uint64_t{~std::bit_cast<uint32_t>(priority)} << 32 | i;
    }
    std::ranges::sort(keys);
    std::vector<float> points(std::min(kMaxEncodedRowCount, keys.size()) * dimension_);
    std::array<float, kMaxEncodedRowCount> norms;
    std::array<float, kMaxEncodedRowCount> biases;
    for (size_t first = 0; first < keys.size(); first += kMaxEncodedRowCount) {
      const size_t count = std::min(kMaxEncodedRowCount, keys.size() - first);
      for (size_t i = 0; i < count; ++i) {
        const auto row = static_cast<uint32_t>(keys[first + i]);
        std::copy_n(&rows.points[row * dimension_], dimension_, &points[i * dimension_]);
        norms[i] = rows.terms[row].norm;
        biases[i] = rows.terms[row].bias;
        slots[first + i] = sources[row];
        if (merged_.tail_bounds_.empty()) continue;
        ExtendBounds({model_.prior.GetPriority(norms[i], biases[i]), norms[i], norms[i]},
                     merged_.tail_bounds_[(first_slot + first + i) / kBlockSlotCount]);
      }
      const size_t slot = first_slot + first;
      EncodeCodeBlock(
          model_.codebook, center,
          {{points.data(), count * dimension_}, {norms.data(), count}, {biases.data(), count}},
          merged_.blocks_ + slot / kBlockSlotCount * merged_.layout_.GetBlockSizeBytes(),
          merged_.fine_codes_ + slot * merged_.layout_.GetFineCodeSizeBytes());
    }
  }

  absl::Status WriteFilterIndex() {
    // By segment and row, and after all segments the same for each further slot of a row.
    std::vector<std::vector<uint32_t>> slots;
    std::vector<MergeSource> sources;
    const auto add_sources = [&] {
      for (const Segment* segment : segments_) {
        sources.push_back(
            {&segment->GetFilterIndex(), slots.emplace_back(segment->GetRowCount(), kOmittedRow)});
      }
    };
    add_sources();
    for (const List& list : merged_.lists_) {
      uint32_t slot = list.GetFirstSlot();
      for (const uint32_t source : GetSources(list)) {
        auto [index, row] = merged_.SplitSource(source);
        while (slots[index][row] != kOmittedRow) {
          index += segments_.size();
          if (index >= slots.size()) add_sources();
        }
        slots[index][row] = slot++;
      }
    }
    const auto slot_count = static_cast<uint32_t>(merged_.row_sources_.size());
    LOCKSTEP_ASSIGN_OR_RETURN(
        merged_.filter_buffer_,
        WriteSections({.schema = quantizer_.GetSchema(), .row_count = slot_count},
                      MergeFilterIndexes(sources, slot_count)));
    LOCKSTEP_ASSIGN_OR_RETURN(const SegmentFile file,
                              SegmentFile::Parse(merged_.filter_buffer_.GetBytes()));
    LOCKSTEP_ASSIGN_OR_RETURN(merged_.filter_index_, FilterIndex::Open(file));
    return absl::OkStatus();
  }

  std::span<const Segment* const> segments_;
  const Quantizer& quantizer_;
  const IvfModel& model_;
  size_t dimension_;
  MergedLists& merged_;
  // Ascending.
  std::vector<SecondSlot> second_slots_;
  mutable tbb::enumerable_thread_specific<TransformedRows> scratch_;
};

uint64_t MergedLists::GetSlotSizeBytes(const Quantizer& quantizer) {
  return GetSlotBlockSizeBytes(quantizer.GetModel().codebook.layout) / kBlockSlotCount + 1;
}

uint64_t MergedLists::GetMaxUnusedBytes(const Quantizer& quantizer) {
  const IvfModel& model = quantizer.GetModel();
  return (model.GetOutlierCell() + 1) * GetSlotBlockSizeBytes(model.codebook.layout);
}

uint64_t MergedLists::EstimateSlotCount(uint64_t row_count, const Quantizer& quantizer) {
  const IvfModel& model = quantizer.GetModel();
  const uint64_t max_unused_count = uint64_t{kBlockSlotCount} * (model.GetOutlierCell() + 1);
  const double share = std::min(static_cast<double>(row_count) / model.row_count, 1.0);
  return row_count + kBlockSlotCount +
         std::max(static_cast<uint64_t>(share * static_cast<double>(max_unused_count)),
                  std::min(max_unused_count / 2, row_count / kRowsPerUnusedSlot));
}

uint64_t MergedLists::EstimateSizeBytes(const Segment& segment, const Quantizer* quantizer) {
  if (!CanMerge(segment, quantizer)) return 0;
  const uint64_t row_count = segment.GetRowCount();
  const uint64_t slot_count = EstimateSlotCount(row_count, *quantizer);
  // The filter index is at most all but the vectors, the ids and the id lookup.
  const uint64_t row_bytes = segment.GetVectorBytes(0).size() + sizeof(uint64_t) + sizeof(uint32_t);
  const uint64_t filter_bytes = segment.GetSizeBytes() - row_count * row_bytes;
  return filter_bytes * (slot_count - kBlockSlotCount + 1) / (row_count + 1) +
         slot_count / kBlockSlotCount *
             GetSlotBlockSizeBytes(quantizer->GetModel().codebook.layout);
}

size_t MergedLists::GetMaxSegmentCount(uint32_t row_count) {
  const uint32_t shift = ComputeSourceShift(row_count);
  return shift < 32 ? std::min(kMaxSegmentCount, size_t{1} << (32 - shift)) : 0;
}

absl::StatusOr<std::unique_ptr<MergedLists>> MergedLists::Merge(
    std::span<const Segment* const> segments, const Quantizer* quantizer,
    const ZeroedAllocator& allocate, const VectorLoader& load_vectors, CellsPerRow cells_per_row) {
  LOCKSTEP_CHECK(!segments.empty());
  const uint32_t max_row_count = FindMaxRowCount(segments);
  if (segments.size() > GetMaxSegmentCount(max_row_count)) {
    return absl::InvalidArgumentError(
        fmt::format("cannot merge {} segments of up to {} rows: the maximum is {}", segments.size(),
                    max_row_count, GetMaxSegmentCount(max_row_count)));
  }
  static std::atomic<uint64_t> last_serial_number = 0;
  auto merged = std::make_unique<MergedLists>();
  merged->serial_number_ = ++last_serial_number;
  merged->source_shift_ = ComputeSourceShift(max_row_count);
  for (const Segment* segment : segments) {
    if (!CanMerge(*segment, quantizer)) {
      return MakeDataLoss("the segment of shard {} has no lists of the version's quantizer",
                          segment->GetShard());
    }
    const auto index = static_cast<uint32_t>(merged->segment_indexes_.size());
    const uint64_t serial_number = segment->GetLists().GetSerialNumber();
    LOCKSTEP_CHECK(merged->segment_indexes_.emplace(serial_number, index).second);
  }
  LOCKSTEP_RETURN_IF_ERROR(
      Writer(segments, *quantizer, *merged).WriteLists(allocate, load_vectors, cells_per_row));
  return merged;
}

CodeList MergedLists::GetCodes(size_t list) const {
  const size_t offset = list * layout_.dimension;
  const float* const center =
      offset < cell_centers_->size() ? &(*cell_centers_)[offset] : outlier_center_.data();
  return {layout_, blocks_, fine_codes_, {center, layout_.dimension}};
}

// With t the prior's threshold, a bias is at most t - norm / priority unless the priority is the
// highest. So a score is at most alpha * t + norm * (|u| - alpha / priority).
uint32_t MergedLists::CountExtraBlocks(size_t list, const QueryTerms& query,
                                       float threshold) const {
  if (threshold == std::numeric_limits<float>::infinity()) return 0;
  if (tail_bounds_.empty() || query.alpha < 0) return lists_[list].GetBlockCount();
  constexpr float kRoundingFactor = 1.001F;
  const float offset = query.alpha * prior_threshold_;
  const float excess = threshold - offset - (kRoundingFactor - 1) * std::abs(offset);
  const auto may_have_hit = [&](const TailBounds& bounds) {
    if (query.alpha > 0 && bounds.max_priority >= Prior::kMaxPriority) return true;
    const float slope =
        kRoundingFactor * query.norm - query.alpha / std::max(bounds.max_priority, 1e-30F);
    return slope * (slope > 0 ? bounds.max_norm : bounds.min_norm) >= excess;
  };
  return std::ranges::partition_point(tail_bounds_, may_have_hit) - tail_bounds_.begin();
}

std::optional<uint32_t> MergedLists::FindSegment(const Segment& segment) const {
  if (!segment.HasLists()) return std::nullopt;
  const auto entry = segment_indexes_.find(segment.GetLists().GetSerialNumber());
  if (entry == segment_indexes_.end()) return std::nullopt;
  return entry->second;
}

absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergedLists::MergeAll(
    std::span<const Segment* const> segments, const Quantizer* quantizer,
    const ZeroedAllocator& allocate, const VectorLoader& load_vectors, CellsPerRow cells_per_row) {
  std::vector<const Segment*> accepted;
  std::ranges::copy_if(segments, std::back_inserter(accepted),
                       [&](const Segment* segment) { return CanMerge(*segment, quantizer); });
  std::vector<std::shared_ptr<const MergedLists>> merged;
  const size_t max_count = std::max<size_t>(GetMaxSegmentCount(FindMaxRowCount(accepted)), 1);
  for (size_t first = 0; first < accepted.size(); first += max_count) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        merged.emplace_back(),
        Merge({&accepted[first], std::min(accepted.size() - first, max_count)}, quantizer, allocate,
              load_vectors, cells_per_row));
  }
  return merged;
}

}  // namespace lockstep::index
