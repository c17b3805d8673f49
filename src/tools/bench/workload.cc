#include "tools/bench/workload.h"

#include <algorithm>
#include <cmath>

#include "builder/input/vector_file.h"

namespace lockstep::bench {
namespace {

constexpr float kMinPerturbationWeight = 0.05F;
constexpr float kMaxPerturbationWeight = 0.15F;

double GetBurstRate(double mean_rate, const BurstOptions& bursts) {
  const double burst_fraction =
      std::min(1.0, ToSeconds(bursts.duration) / ToSeconds(bursts.period));
  return mean_rate * bursts.factor / (1 + burst_fraction * (bursts.factor - 1));
}

}  // namespace

ArrivalProcess::ArrivalProcess(double mean_rate, const BurstOptions& bursts)
    : bursts_(bursts), burst_interval_seconds_(GetBurstRate(mean_rate, bursts)) {}

Duration ArrivalProcess::DrawArrival(std::mt19937_64& random) {
  // Thinning: draw at the burst rate, and outside bursts keep one arrival in `factor`.
  while (true) {
    time_seconds_ += burst_interval_seconds_(random);
    const Duration time = FromSeconds(time_seconds_);
    if (time % bursts_.period < bursts_.duration ||
        std::bernoulli_distribution(1 / bursts_.factor)(random)) {
      return time;
    }
  }
}

std::vector<float> SpaceQueries::GetVector(const QueryKey& key) const {
  std::vector<float> vector(dimension);
  const float* row = &values[key.row * dimension];
  const float* other_row = &values[key.other_row * dimension];
  for (size_t index = 0; index < dimension; ++index) {
    vector[index] = (1 - key.weight) * row[index] + key.weight * other_row[index];
  }
  return vector;
}

absl::StatusOr<SpaceQueries> ReadSpaceQueries(const std::string& space,
                                              const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto source, builder::OpenVectorFile(path));
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<float> values, source->ReadAllRows());
  return SpaceQueries{space, source->GetDimension(), std::move(values)};
}

absl::StatusOr<QuerySet> QuerySet::Create(std::vector<SpaceQueries> spaces,
                                          const PopularityOptions& options,
                                          const FilterOptions& filter) {
  LOCKSTEP_CHECK(!spaces.empty());
  const uint64_t row_count = spaces[0].values.size() / spaces[0].dimension;
  for (const SpaceQueries& queries : spaces) {
    if (queries.values.size() != row_count * queries.dimension) {
      return absl::InvalidArgumentError(
          fmt::format("space {} has {} queries, but space {} has {}", queries.space,
                      queries.values.size() / queries.dimension, spaces[0].space, row_count));
    }
  }
  if (options.first_row >= row_count) {
    return absl::InvalidArgumentError(
        fmt::format("no query is left after skipping {} of {} rows", options.first_row, row_count));
  }
  QuerySet query_set;
  query_set.spaces_ = std::move(spaces);
  query_set.options_ = options;
  query_set.filter_ = filter;
  if (filter.request.ByteSizeLong() == 0) query_set.filter_.fraction = 0;
  double total_weight = 0;
  for (uint64_t rank = 1; rank <= row_count - options.first_row; ++rank) {
    total_weight += std::pow(rank, -options.zipf_exponent);
    query_set.cumulative_weights_.push_back(total_weight);
  }
  return query_set;
}

QueryKey QuerySet::DrawQuery(std::mt19937_64& random) const {
  const double weight = std::uniform_real_distribution(0.0, cumulative_weights_.back())(random);
  QueryKey key;
  key.row = options_.first_row +
            (std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin());
  key.other_row = key.row;
  if (std::bernoulli_distribution(options_.perturbed_fraction)(random)) {
    key.other_row = options_.first_row + random() % cumulative_weights_.size();
    key.weight =
        std::uniform_real_distribution(kMinPerturbationWeight, kMaxPerturbationWeight)(random);
  }
  key.is_filtered = filter_.fraction > 0 && std::bernoulli_distribution(filter_.fraction)(random);
  return key;
}

const SpaceQueries* QuerySet::FindSpace(const std::string& space) const {
  const auto queries = std::ranges::find(spaces_, space, &SpaceQueries::space);
  return queries == spaces_.end() ? nullptr : &*queries;
}

}  // namespace lockstep::bench
