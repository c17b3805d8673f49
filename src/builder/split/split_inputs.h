// Records what each step of a split build was given, and checks that the steps agree.

#pragma once

#include <cstdint>
#include <map>

#include "builder/builder.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Stores a sample of the vectors of `input`.
absl::StatusOr<internal::StepInput> DescribePreparedInput(store::Store& store,
                                                          const BuildOptions& options,
                                                          const BuildInput& input, bool is_sample);

// Fails unless a later step has the probes of `prepared`, or neither has any.
absl::Status CheckStepProbes(const BuildOptions& options, const internal::Manifest& prepared);

// Fails if `input` lacks a file of `prepared`, or their common ids have unrelated vectors. Without
// probes or `trust_space`, it also fails for a minority of another model's rows, and each shard of
// a part of the catalog must have its share of the sample of `prepared`. Otherwise it stores a
// sample of the vectors of `input`, and returns its description.
absl::StatusOr<internal::StepInput> AdmitWorkerInput(store::Store& store,
                                                     const BuildOptions& options,
                                                     const internal::Manifest& manifest,
                                                     const internal::StepInput& prepared,
                                                     uint64_t total_row_count,
                                                     const BuildInput& input, bool trust_space);

// `inputs` are those of the workers, by shard. Fails if their flags or their spaces differ, or if
// two segments of `manifest` have one id. Without probes or `trust_space`, it also fails for a
// minority of another model's rows, and if no worker had a vector of a sample without ids.
absl::Status CheckWorkersAgree(store::Store& store, const internal::Manifest& manifest,
                               const internal::StepInput& prepared,
                               const std::map<uint32_t, internal::StepInput>& inputs,
                               bool trust_space);

}  // namespace lockstep::builder
