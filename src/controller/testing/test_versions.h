// Versions without content, for tests of the controller's decisions.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "controller/core/commands.h"
#include "controller/core/core.h"

namespace lockstep::controller {

inline constexpr uint64_t kTestSegmentBytes = 1'000'000;

// Sizes within 0.5% of kTestSegmentBytes, like those of hash shards.
std::vector<uint64_t> MakeEvenSizes(uint32_t shard_count, uint64_t seed = 0);
// Shuffled sizes in a geometric series from kTestSegmentBytes to `skew` times that.
std::vector<uint64_t> MakeSkewedSizes(uint32_t shard_count, double skew, uint64_t seed = 0);

// The manifest's digest and the build id are `name`, and a segment's digest is "<name>/<shard>".
Candidate MakeCandidate(const std::string& name, const std::string& space,
                        const std::vector<uint64_t>& segment_sizes);
Candidate MakeRefresh(const std::string& name, const Candidate& base,
                      const std::vector<uint32_t>& changed_shards);

// The commands, for versions that the table lists. A rollback reads any other from `stored`.
CommandFunction MakeActivateCommand(const std::string& version);
CommandFunction MakeAbortCommand(const std::string& version);
CommandFunction MakeRollbackFromCommand(const std::string& version, const Candidate& stored = {});
CommandFunction MakeRollbackToCommand(const std::string& version, const Candidate& stored = {});

}  // namespace lockstep::controller
