#include "controller/testing/test_versions.h"

#include <algorithm>
#include <cmath>
#include <random>

namespace lockstep::controller {

std::vector<uint64_t> MakeEvenSizes(uint32_t shard_count, uint64_t seed) {
  return MakeSkewedSizes(shard_count, 1.005, seed);
}

std::vector<uint64_t> MakeSkewedSizes(uint32_t shard_count, double skew, uint64_t seed) {
  std::vector<uint64_t> sizes(shard_count);
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    sizes[shard] = kTestSegmentBytes * std::pow(skew, shard / std::max(1.0, shard_count - 1.0));
  }
  std::ranges::shuffle(sizes, std::mt19937_64(seed));
  return sizes;
}

Candidate MakeCandidate(const std::string& name, const std::string& space,
                        const std::vector<uint64_t>& segment_sizes) {
  Candidate candidate;
  internal::VersionEntry& version = candidate.version;
  version.set_name(name);
  version.set_build_id(name);
  version.set_space(space);
  version.set_dimension(1);
  version.mutable_manifest()->set_digest(name);
  for (const uint64_t size_bytes : segment_sizes) {
    internal::SegmentEntry& segment = *version.add_segments();
    segment.set_digest(fmt::format("{}/{}", name, version.segments_size() - 1));
    segment.set_size_bytes(size_bytes);
  }
  return candidate;
}

Candidate MakeRefresh(const std::string& name, const Candidate& base,
                      const std::vector<uint32_t>& changed_shards) {
  Candidate candidate{.version = base.version,
                      .base_name = base.version.name(),
                      .base_manifest_digest = base.version.manifest().digest()};
  candidate.version.set_name(name);
  candidate.version.set_base_name(candidate.base_name);
  candidate.version.set_base_manifest_digest(candidate.base_manifest_digest);
  candidate.version.mutable_manifest()->set_digest(name);
  for (const uint32_t shard : changed_shards) {
    candidate.version.mutable_segments(shard)->set_digest(fmt::format("{}/{}", name, shard));
  }
  return candidate;
}

CommandFunction MakeActivateCommand(const std::string& version) {
  v1::VersionRequest request;
  request.set_version(version);
  return [request](TableUpdate& update) { return ReleaseHold(update, request); };
}

CommandFunction MakeAbortCommand(const std::string& version) {
  return [version](TableUpdate& update) { return AbortRollout(update, {}, version); };
}

CommandFunction MakeRollbackFromCommand(const std::string& version, const Candidate& stored) {
  return
      [=](TableUpdate& update) { return StartRollbackFrom(update, {}, version, stored.version); };
}

CommandFunction MakeRollbackToCommand(const std::string& version, const Candidate& stored) {
  return [=](TableUpdate& update) { return StartRollbackTo(update, version, stored.version); };
}

}  // namespace lockstep::controller
