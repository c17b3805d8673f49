#pragma once

#include <span>

#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"

namespace lockstep::index {

// The norms up to which an IvfModel predicts a row's scores. It assumes one norm per band, so a
// longer row can be a hit in a cell where it predicts none. Only `dot` has such rows. See
// journal/bug-skipped-shards-with-long-rows.md.
class NormLimits {
 public:
  // `model` outlives this object.
  explicit NormLimits(const IvfModel& model);

  // Returns whether `vector`, which has `terms`, exceeds the limit of its band. A row whose
  // priority makes it an outlier has no band.
  bool IsLongRow(std::span<const float> vector, RowTerms terms) const;

  // Returns whether the norms within a typical band vary too much for any prediction.
  bool HasWideBands() const { return has_wide_bands_; }

  // An estimate of the highest norm of a vector that is not long. Infinite except for `dot`.
  double GetMaxVectorNorm() const { return max_vector_norm_; }

 private:
  const IvfModel& model_;
  // By band, for RowTerms::norm.
  BandValues max_norms_;
  // By band: a shorter vector is not long, however far it is from the model's origin.
  BandValues min_vector_norms_ = {};
  double max_vector_norm_;
  bool has_wide_bands_ = false;
};

}  // namespace lockstep::index
