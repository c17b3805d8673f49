#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/blob_cache.h"
#include "cluster/blocklist.h"
#include "cluster/latest_value_worker.h"
#include "cluster/table.h"

namespace lockstep::cluster {

// Loads the blocklist that the newest table names, on its own thread, and retries until it has it.
// Thread-safe.
class BlocklistFollower {
 public:
  using Callback = std::function<void(std::shared_ptr<const Blocklist>)>;

  // `on_blocklist` is called for the first table, even if that has no blocklist, and after each
  // change. A process must not answer queries before the first call.
  BlocklistFollower(BlobCache& cache, std::string own_name, Callback on_blocklist);

  // Does not block.
  void FollowTable(TablePointer table);

 private:
  absl::Status ApplyTable(const internal::RoutingTable& table, const std::stop_token& stop_token);

  BlobCache& cache_;
  const std::string own_name_;
  const Callback on_blocklist_;
  // Used by the worker only.
  std::optional<std::string> applied_digest_;
  LatestValueWorker<TablePointer> worker_;
};

}  // namespace lockstep::cluster
