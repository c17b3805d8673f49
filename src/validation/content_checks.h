// The checks of the content gate, as functions of two profiles. No I/O.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "lockstep/v1/admin.pb.h"
#include "validation/content_profile.h"

namespace lockstep::validation {

// A check is skipped with fewer sampled items, unless they are the whole catalog.
inline constexpr size_t kMinSampleCount = 20;
inline constexpr double kMaxLostItemShare = 0.25;

struct ContentComparison {
  const internal::Manifest& active_manifest;
  const internal::Manifest& candidate_manifest;
  // With the log up to the candidate's export.
  const ContentProfile& active;
  const ContentProfile& candidate;
  std::vector<v1::ContentCheck> checks;

  void AddCheck(std::string name, double value, double limit, std::string description) {
    v1::ContentCheck& check = checks.emplace_back();
    check.set_name(std::move(name));
    check.set_value(value);
    check.set_limit(limit);
    check.set_exceeded(value > limit);
    check.set_description(std::move(description));
  }

  bool IsSufficientSample(size_t sampled_count) const {
    return sampled_count >= std::min<double>(kMinSampleCount, active.item_count);
  }

  bool IsSampledInBoth(uint64_t id) const {
    return active.sampled_vectors.contains(id) && candidate.sampled_vectors.contains(id);
  }
};

// Each appends to `comparison.checks`.
void AddItemChecks(ContentComparison& comparison);
void AddVectorChecks(ContentComparison& comparison);
void AddFieldChecks(ContentComparison& comparison);

}  // namespace lockstep::validation
