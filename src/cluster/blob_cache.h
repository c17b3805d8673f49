#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/file.h"
#include "common/page_buffer.h"
#include "lockstep/internal/manifest.pb.h"
#include "net/security.h"

namespace lockstep::store {
class Store;
}

namespace lockstep::cluster {

class BlobReceiver;

struct BlobRequest {
  internal::BlobReference blob;
  // PeerService addresses to try, in order, before the store.
  std::vector<std::string> peer_addresses;
  // Called after each chunk of up to 1 MiB is read from any source. It may sleep to limit the rate;
  // an error cancels the load. Optional.
  std::function<absl::Status(size_t chunk_bytes)> on_chunk;
  // Supplies the memory, all of which the load overwrites.
  std::function<absl::StatusOr<PageBuffer>(size_t size_bytes)> allocate_buffer =
      PageBuffer::Allocate;
};

struct LoadedBlob {
  PageBuffer buffer;
  // The bytes came from a peer or the store, not from the disk cache.
  bool fetched = false;
};

// Loads content-addressed blobs from the disk cache, a peer or the store. Whatever the source, the
// returned memory itself has been checked against the digest. A full or failing disk only makes
// the cache miss. Cached files do not stay in the page cache, where they would double the memory
// that a load touches and later frees. Thread-safe.
class BlobCache {
 public:
  // `store` must outlive the cache.
  BlobCache(std::filesystem::path directory, store::Store& store, Security security);

  // Fails with DATA_LOSS if the store's copy is missing or corrupt and no peer has a valid one.
  // Any other error is transient, or is the one that `on_chunk` returned.
  absl::StatusOr<LoadedBlob> LoadBlob(const BlobRequest& request);

  // Opens the cached file, which has not been verified, or fails with NOT_FOUND.
  absl::StatusOr<File> OpenCachedBlob(const std::string& digest) const;

  // Deletes the least recently loaded files that are not in `kept_digests`, until the others take
  // at most `spare_bytes`.
  void TrimCache(const std::set<std::string>& kept_digests, uint64_t spare_bytes);

 private:
  absl::Status FetchBlob(const BlobRequest& request, BlobReceiver& receiver);

  std::filesystem::path directory_;
  store::Store& store_;
  Security security_;
};

}  // namespace lockstep::cluster
