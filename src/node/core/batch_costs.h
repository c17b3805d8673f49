#pragma once

#include <vector>

namespace lockstep::node {

// How the CPU time of a search falls with the number of searches that share a scan.
struct BatchCosts {
  struct Point {
    double batch_size = 1;
    // Positive, and in any unit.
    double cost = 1;
  };

  // Returns the part of the CPU time at `batch_size` that the same searches would take in the
  // largest batch: at most 1, and 1 without points.
  double GetFullBatchFraction(double batch_size) const;

  // In ascending order of `batch_size`.
  std::vector<Point> points;
};

}  // namespace lockstep::node
