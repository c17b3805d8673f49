#include "controller/monitoring/recall_window.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "controller/core/status/problems.h"

namespace lockstep::controller {

void RecallWindow::AddQuery(const std::string& kind, double recall) {
  std::deque<double>& values = recalls_[kind];
  if (values.size() == kMaxQueryCount) values.pop_front();
  values.push_back(recall);
}

void RecallWindow::AddToStatus(v1::AliasStatus& alias, v1::ClusterStatus& status) const {
  const double target = alias.active().recall().target();
  for (const auto& [kind, values] : recalls_) {
    const auto count = static_cast<double>(values.size());
    const double mean = std::reduce(values.begin(), values.end()) / count;
    double squared_deviation_sum = 0;
    for (const double value : values) squared_deviation_sum += (value - mean) * (value - mean);
    const double standard_error = std::sqrt(squared_deviation_sum) / count;
    v1::LiveRecall& recall = *alias.add_live_recall();
    recall.set_kind(kind);
    recall.set_query_count(values.size());
    recall.set_mean(mean);
    recall.set_standard_error(standard_error);
    recall.set_below_target(values.size() >= kMinQueryCount && mean + 3 * standard_error < target);
    if (!recall.below_target()) continue;
    AddProblem(status, "recall_low", Severity::kWarning,
               fmt::format("the last {} sampled {} queries have recall {:.3f}, below the target of "
                           "{} of version {}; build a version with recent --queries",
                           values.size(), kind, mean, target, alias.active().version()));
  }
}

}  // namespace lockstep::controller
