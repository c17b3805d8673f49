// When the load generator sends, and which queries.

#pragma once

#include <filesystem>
#include <random>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::bench {

// The first `duration` of every `period` has `factor` times the rate of the rest. Generators with a
// common start time burst together.
struct BurstOptions {
  double factor = 1.5;
  Duration duration = std::chrono::milliseconds(100);
  Duration period = std::chrono::seconds(1);
};

// Poisson arrivals with bursts. Not thread-safe.
class ArrivalProcess {
 public:
  // `mean_rate` is per second and includes the bursts.
  ArrivalProcess(double mean_rate, const BurstOptions& bursts);

  // Returns the time of the next arrival since the start of the run.
  Duration DrawArrival(std::mt19937_64& random);

 private:
  BurstOptions bursts_;
  std::exponential_distribution<double> burst_interval_seconds_;
  double time_seconds_ = 0;
};

// The query (1 - weight) * rows[row] + weight * rows[other_row]. A mixture of two rows is the same
// query in every space, which noise drawn per space would not be.
struct QueryKey {
  uint64_t row = 0;
  uint64_t other_row = 0;
  float weight = 0;
  // Whether the request carries the filter of the QuerySet.
  bool is_filtered = false;
};

// Row i of every space is the same query.
struct SpaceQueries {
  std::string space;
  uint32_t dimension = 0;
  std::vector<float> values;

  std::vector<float> GetVector(const QueryKey& key) const;
};

absl::StatusOr<SpaceQueries> ReadSpaceQueries(const std::string& space,
                                              const std::filesystem::path& path);

struct PopularityOptions {
  // The rows before this one are never sent, such as those that calibrated the index.
  uint64_t first_row = 0;
  double zipf_exponent = 1.0;
  double perturbed_fraction = 0.5;
};

struct FilterOptions {
  // The filter, the group limit and the returned attributes.
  v1::SearchRequest request;
  // Of the queries that carry them, if any is set.
  double fraction = 1;
};

// Immutable and thread-safe.
class QuerySet {
 public:
  static absl::StatusOr<QuerySet> Create(std::vector<SpaceQueries> spaces,
                                         const PopularityOptions& options,
                                         const FilterOptions& filter = {});

  QueryKey DrawQuery(std::mt19937_64& random) const;
  const std::vector<SpaceQueries>& ListSpaces() const { return spaces_; }
  // Returns the fields of FilterOptions::request that a query carries.
  const v1::SearchRequest& GetFilterFields(bool is_filtered) const {
    return is_filtered ? filter_.request : v1::SearchRequest::default_instance();
  }
  // Returns null if there are no queries in `space`.
  const SpaceQueries* FindSpace(const std::string& space) const;

 private:
  QuerySet() = default;

  std::vector<SpaceQueries> spaces_;
  PopularityOptions options_;
  FilterOptions filter_;
  std::vector<double> cumulative_weights_;
};

}  // namespace lockstep::bench
