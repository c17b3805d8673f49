#pragma once

#include <deque>
#include <map>
#include <string>

#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// The recall of the latest sampled queries of each kind. No I/O. Not thread-safe.
class RecallWindow {
 public:
  static constexpr size_t kMaxQueryCount = 200;
  // Fewer queries never count as below the target.
  static constexpr size_t kMinQueryCount = 20;

  void AddQuery(const std::string& kind, double recall);

  // Sets `alias.live_recall`, and adds a problem to `status` for each kind whose mean is below the
  // active version's target by more than three standard errors.
  void AddToStatus(v1::AliasStatus& alias, v1::ClusterStatus& status) const;

 private:
  std::map<std::string, std::deque<double>> recalls_;
};

}  // namespace lockstep::controller
