#include "cluster/wide_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/record_log.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {
namespace {

constexpr uint32_t kMaxFanOut = 8;
constexpr int kMaxNodeCount = 3 * kMaxFanOut;

absl::StatusOr<internal::RoutingTable> ReadNewestTable(store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto objects, store.ListObjects(std::string(store::kControlPrefix)));
  std::erase_if(objects, [](const store::ObjectInfo& object) {
    return object.key.find("/tables/") == std::string::npos;
  });
  internal::RoutingTable table;
  if (objects.empty()) return table;
  const std::string path = std::ranges::max(objects, {}, &store::ObjectInfo::modification_time)
                               .key.substr(store::kControlPrefix.size());
  LOCKSTEP_RETURN_IF_ERROR(
      RecordLog::OpenTableLog(store, path.substr(0, path.find('/'))).ReadLatest(table));
  return table;
}

}  // namespace

bool ServesWideCluster(store::Store& store, uint32_t shard_count) {
  if (shard_count <= kMaxFanOut) return false;
  const absl::StatusOr<internal::RoutingTable> table = ReadNewestTable(store);
  if (!table.ok())
    spdlog::warn("the cluster's size is unknown, so --sharding is hash: {}", table.status());
  return table.ok() && table->nodes_size() > kMaxNodeCount;
}

}  // namespace lockstep::cluster
