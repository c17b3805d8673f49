#include "cluster/blocklist_follower.h"

#include <spdlog/spdlog.h>

#include "cluster/loaded_manifest.h"
#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::cluster {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

}  // namespace

BlocklistFollower::BlocklistFollower(BlobCache& cache, std::string own_name, Callback on_blocklist)
    : cache_(cache),
      own_name_(std::move(own_name)),
      on_blocklist_(std::move(on_blocklist)),
      worker_([this](const TablePointer& table, const std::stop_token& stop_token) {
        if (stop_token.stop_requested()) return;
        const absl::Status status = ApplyTable(*table, stop_token);
        if (status.ok()) return;
        spdlog::warn("cannot load the blocklist: {}", status);
        GetCounter("lockstep_failed_blocklist_loads_total", "Blocklist loads that will be retried.")
            .Increment();
        if (SleepFor(kRetryDelay, stop_token)) worker_.RetryValue(table);
      }) {}

void BlocklistFollower::FollowTable(TablePointer table) { worker_.SubmitValue(std::move(table)); }

absl::Status BlocklistFollower::ApplyTable(const internal::RoutingTable& table,
                                           const std::stop_token& stop_token) {
  Blocklist blocklist{.digest = table.blocklist().digest()};
  if (applied_digest_ == blocklist.digest) return absl::OkStatus();
  if (!blocklist.digest.empty()) {
    // Peers learn of a change at the same time, and one that is paused would delay a takedown, so
    // they are asked only when the store fails.
    BlobRequest request{.blob = table.blocklist()};
    absl::StatusOr<LoadedBlob> blob = cache_.LoadBlob(request);
    if (!blob.ok() && !stop_token.stop_requested()) {
      request.peer_addresses = ChoosePeers(table, own_name_);
      blob = cache_.LoadBlob(request);
    }
    LOCKSTEP_RETURN_IF_ERROR(blob.status());
    LOCKSTEP_ASSIGN_OR_RETURN(blocklist.ids, ParseBlockedIds(blob->buffer.GetStringView()));
    blocklist.id_set.emplace(blocklist.ids);
  }
  applied_digest_ = blocklist.digest;
  on_blocklist_(std::make_shared<const Blocklist>(std::move(blocklist)));
  return absl::OkStatus();
}

}  // namespace lockstep::cluster
