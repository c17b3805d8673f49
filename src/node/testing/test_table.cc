#include "node/testing/test_table.h"

#include <algorithm>

namespace lockstep::node {

internal::VersionEntry MakeVersionEntry(const std::string& name,
                                        const std::vector<uint64_t>& segment_sizes) {
  internal::VersionEntry version;
  version.set_name(name);
  version.mutable_manifest()->set_digest(name);
  for (size_t shard = 0; shard < segment_sizes.size(); ++shard) {
    internal::SegmentEntry& segment = *version.add_segments();
    segment.set_digest(name + std::to_string(shard));
    segment.set_size_bytes(segment_sizes[shard]);
  }
  return version;
}

internal::NodeEntry& AssignSegments(internal::RoutingTable& table,
                                    const std::vector<std::string>& digests,
                                    const std::string& node_name) {
  table.set_number(table.number() + 1);
  const auto found =
      std::ranges::find(*table.mutable_nodes(), node_name, &internal::NodeEntry::name);
  internal::NodeEntry& node = found == table.mutable_nodes()->end() ? *table.add_nodes() : *found;
  node.set_name(node_name);
  node.clear_assignments();
  for (const std::string& digest : digests) node.add_assignments()->set_segment_digest(digest);
  return node;
}

}  // namespace lockstep::node
