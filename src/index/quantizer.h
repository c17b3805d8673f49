#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "index/query_planner.h"
#include "index/segment/segment_builder.h"
#include "index/segment/segment_index.h"
#include "index/types.h"

namespace lockstep::index {

// What all segments of an `ivf` version share. Format 2 is IvfQuantizer, and format 1, which only
// release 0.1.0 trains, is format1::Quantizer. Immutable and thread-safe.
class Quantizer : public std::enable_shared_from_this<Quantizer> {
 public:
  // Copies what it needs from `bytes`. Damaged bytes give DATA_LOSS.
  static absl::StatusOr<std::shared_ptr<const Quantizer>> Parse(std::string_view bytes);

  virtual ~Quantizer() = default;

  virtual uint32_t GetFormatVersion() const = 0;
  virtual Schema GetSchema() const = 0;
  // A checksum, the format version, and the rest of the content.
  std::string Serialize() const;

  // `input` is valid and has this schema, and `rows_by_id` lists its rows in ascending order of id.
  // Uses oneTBB.
  virtual EncodedIndex EncodeIndex(const SegmentInput& input,
                                   std::span<const uint32_t> rows_by_id) const = 0;
  virtual absl::StatusOr<std::unique_ptr<QueryPlanner>> CreatePlanner(
      std::string_view calibration) const = 0;

 protected:
  // Segments record it, so that a search with another quantizer is refused.
  uint64_t ComputeHash() const;

 private:
  // Begins with the format version as a uint32.
  virtual std::string SerializeContent() const = 0;
};

// Returns INVALID_ARGUMENT unless `quantizer` is one of `schema`.
absl::Status CheckQuantizer(const Quantizer* quantizer, const Schema& schema);

}  // namespace lockstep::index
