#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace lockstep::index {

// What all segments of an ivf version share: the projection, the cells and the norm bands.
// Immutable and thread-safe.
class Quantizer {
 public:
  // Copies what it needs from `bytes`.
  static absl::StatusOr<std::shared_ptr<const Quantizer>> Parse(std::string_view bytes);

  std::string Serialize() const;
};

}  // namespace lockstep::index
