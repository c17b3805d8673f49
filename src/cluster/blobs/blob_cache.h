#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "cluster/blobs/peer_blob_reader.h"
#include "cluster/blobs/resident_blob.h"
#include "cluster/blobs/timed_store_reader.h"
#include "common/file.h"
#include "common/page_buffer.h"
#include "common/shared_values.h"
#include "lockstep/internal/manifest.pb.h"
#include "net/security.h"

namespace lockstep::index {
class Quantizer;
}

namespace lockstep::cluster {

class BlobReceiver;
// Has the contract of Store::ReadObject.
using RangeReader = std::function<absl::Status(store::ByteRange, const store::ChunkConsumer&)>;

struct BlobRequest {
  internal::BlobReference blob;
  // PeerService addresses to try, in order, before the store.
  std::vector<std::string> peer_addresses;
  // Called after each chunk of up to 1 MiB is read from any source, and with 0 after other work.
  // The calls come from several threads at once. It may sleep to limit the rate; an error cancels
  // the load. Optional.
  std::function<absl::Status(size_t chunk_bytes)> on_chunk;
  // Called like `on_chunk`, before each request to the store and each chunk of its response.
  std::function<absl::Status()> on_store_read;
  // Supplies the memory, all of which the load overwrites.
  std::function<absl::StatusOr<PageBuffer>(size_t size_bytes)> allocate_buffer =
      PageBuffer::Allocate;
  // Takes the memory of a load that was cancelled. Optional.
  std::function<void(PageBuffer)> release_buffer;
  // How long to keep asking the peers that lack the blob, because one of them is about to fetch it.
  Duration store_delay{};
  // The first this many peers have the whole blob, so a large one is read from all of them at once.
  size_t complete_peer_count = 0;
  // The store then joins them, which is faster but costs a read of the store.
  bool adds_store_to_peers = false;
  // Lets peers read the memory, from the first byte that arrives until LoadedBlob::offer is reset.
  bool offers_memory = false;
};

struct LoadedBlob {
  PageBuffer buffer;
  // The bytes came from a peer or the store, not from the disk cache.
  bool fetched = false;
  // Set if the request offers the memory. It must be reset before `buffer` is freed or changed.
  std::unique_ptr<BlobOffer> offer;
};

// Passes the bytes of a cached file from `offset` on to `consume`, and drops them from the page
// cache.
absl::Status ReadCachedFile(const File& file, uint64_t offset, uint64_t chunk_bytes,
                            const std::function<absl::Status(std::string_view)>& consume);

// Loads content-addressed blobs from the disk cache, a peer or the store. Whatever the source, the
// returned memory itself has been checked against the digest. A full or failing disk only makes
// the cache miss, and the cache leaves a tenth of the disk free, up to 2 GiB. Cached files do not
// stay in the page cache, where they would double the memory that a load touches and later frees.
// Thread-safe.
class BlobCache {
 public:
  // `store` must outlive the cache.
  BlobCache(std::filesystem::path directory, store::Store& store, Security security);

  // Fails with DATA_LOSS if the store's copy is missing or corrupt and no peer has a valid one.
  // Any other error is transient, or is the one that `on_chunk` returned.
  absl::StatusOr<LoadedBlob> LoadBlob(const BlobRequest& request);

  // Copies a blob that the disk cache lacks into it, from the peers or else the store, without
  // holding it in memory. Ignores the fields of `request` that concern memory or complete peers.
  // Fails with RESOURCE_EXHAUSTED if the disk is too full.
  absl::Status CacheBlob(const BlobRequest& request);

  // Opens the cached file, which has not been verified, or fails with NOT_FOUND.
  absl::StatusOr<File> OpenCachedBlob(const std::string& digest) const;

  // Returns null unless a load offers its memory and has received some bytes.
  std::shared_ptr<const ResidentBlob> FindResidentBlob(const std::string& digest) const;

  // Deletes the least recently loaded files that are not in `kept_digests`, until the others take
  // at most `spare_bytes`.
  void TrimCache(const std::set<std::string>& kept_digests, uint64_t spare_bytes);

  // The parsed blobs that are in use, which versions, and the roles of a server, share. By digest.
  SharedValues<index::Quantizer>& GetQuantizers() { return quantizers_; }

 private:
  std::unique_ptr<BlobOffer> OfferMemory(const std::string& digest,
                                         std::span<const std::byte> bytes);
  RangeReader MakePeerStream(const std::string& address, const internal::BlobReference& blob);
  RangeReader MakeStoreStream(const BlobRequest& request, Duration stall_timeout);
  absl::Status FillBuffer(const BlobRequest& request, LoadedBlob& blob);
  bool FetchFromAllSources(const BlobRequest& request, BlobReceiver& receiver);
  bool FetchFromPeers(const BlobRequest& request, BlobReceiver& receiver);
  absl::Status FetchFromStore(const BlobRequest& request, BlobReceiver& receiver);

  const std::filesystem::path directory_;
  store::Store& store_;
  TimedStoreReader store_reader_{store_};
  PeerBlobReader peer_reader_;
  SharedValues<index::Quantizer> quantizers_;
  std::atomic<uint32_t> peer_stream_count_ = 0;
  // Until then, the store does not join peers, because it has failed.
  std::atomic<TimePoint> store_pause_end_;
  mutable absl::Mutex mutex_;
  std::map<std::string, std::weak_ptr<const ResidentBlob>> resident_blobs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::cluster
