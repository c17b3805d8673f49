#include "cluster/blobs/loaded_manifest.h"

#include <algorithm>

#include "absl/random/random.h"
#include "common/memory_headroom.h"
#include "index/quantizer.h"
#include "version/manifest.h"

namespace lockstep::cluster {
namespace {

absl::StatusOr<std::shared_ptr<const index::Quantizer>> LoadQuantizer(
    BlobCache& cache, const internal::BlobReference& blob,
    const std::vector<std::string>& peer_addresses) {
  // The blob, its parsed form, and the tables derived from that.
  LOCKSTEP_RETURN_IF_ERROR(CheckMemoryHeadroom(4 * blob.size_bytes()));
  LOCKSTEP_ASSIGN_OR_RETURN(const LoadedBlob bytes, cache.LoadBlob({blob, peer_addresses}));
  auto quantizer = index::Quantizer::Parse(bytes.buffer.GetStringView());
  if (!quantizer.ok()) return absl::DataLossError(quantizer.status().message());
  return *std::move(quantizer);
}

}  // namespace

absl::StatusOr<std::shared_ptr<const LoadedManifest>> LoadManifest(
    BlobCache& cache, const internal::BlobReference& manifest_blob,
    const std::vector<std::string>& peer_addresses) {
  auto loaded = std::make_shared<LoadedManifest>();
  loaded->digest = manifest_blob.digest();
  LOCKSTEP_ASSIGN_OR_RETURN(const LoadedBlob bytes,
                            cache.LoadBlob({manifest_blob, peer_addresses}));
  LOCKSTEP_ASSIGN_OR_RETURN(loaded->manifest, version::ParseManifest(bytes.buffer.GetStringView()));
  loaded->schema = version::GetSchema(loaded->manifest);
  if (!loaded->manifest.has_quantizer()) return loaded;

  const internal::BlobReference& blob = loaded->manifest.quantizer();
  LOCKSTEP_ASSIGN_OR_RETURN(loaded->quantizer, cache.GetQuantizers().FindOrLoad(blob.digest(), [&] {
    return LoadQuantizer(cache, blob, peer_addresses);
  }));
  return loaded;
}

std::vector<std::string> ChoosePeers(const internal::RoutingTable& table,
                                     const std::string& own_name) {
  constexpr size_t kMaxPeerCount = 3;
  std::vector<std::string> addresses;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (!node.suspect() && node.name() != own_name) addresses.push_back(node.grpc_address());
  }
  std::ranges::shuffle(addresses, absl::BitGen());
  addresses.resize(std::min(addresses.size(), kMaxPeerCount));
  return addresses;
}

}  // namespace lockstep::cluster
