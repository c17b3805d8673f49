// The object store that holds versions and change logs: a directory or an S3 bucket.

#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::store {

inline constexpr size_t kMaxChunkBytes = 1 << 20;
inline constexpr size_t kPageKeyCount = 1000;
inline constexpr std::string_view kBlobPrefix = "objects/";
// The blobs that `migrate` converts.
inline constexpr std::string_view kUnmigratedBlobPrefix = "blobs/";
// Short, because servers have other sources and their own retry loops.
inline constexpr Duration kDefaultRetryPeriod = std::chrono::seconds(2);
// For `build` and `gc`, which have minutes of work to lose.
inline constexpr Duration kBatchRetryPeriod = std::chrono::minutes(1);
// Lets a write that is in progress finish on a healthy server.
inline constexpr Duration kShutdownGracePeriod = std::chrono::seconds(2);

// The part of the range beyond the end of the object is ignored.
struct ByteRange {
  uint64_t offset = 0;
  uint64_t size_bytes = std::numeric_limits<uint64_t>::max();
};

// Receives consecutive chunks of at most kMaxChunkBytes. It may block; an error ends the read.
using ChunkConsumer = std::function<absl::Status(std::string_view chunk)>;

enum class PutMode : uint8_t { kReplace, kIfAbsent };

struct ObjectInfo {
  std::string key;
  uint64_t size_bytes = 0;
  // By the clock of the store.
  std::chrono::system_clock::time_point modification_time;
};

// Keys are relative paths with "/" separators. NOT_FOUND always means that the store is reachable
// and lacks the key; an unmounted directory, a missing bucket or an unreachable server gives
// UNAVAILABLE. All methods block and are thread-safe.
class Store {
 public:
  virtual ~Store() = default;

  virtual const std::string& GetUri() const = 0;

  // Creates an empty store if there is none. No other method does, so that a write to an unmounted
  // store fails. A bucket must already exist, and honour If-None-Match.
  virtual absl::Status CreateIfAbsent() = 0;

  // Delivers each byte of `range` once and in order, resuming after a broken connection. Returns
  // an error of `consumer` unchanged. After an error, the caller may resume at a higher offset.
  virtual absl::Status ReadObject(const std::string& key, ByteRange range,
                                  const ChunkConsumer& consumer) = 0;

  // Atomic, and durable on return. kIfAbsent fails with ALREADY_EXISTS; it may succeed if the
  // object already has these bytes. After UNAVAILABLE, the write may have taken effect.
  virtual absl::Status PutObject(const std::string& key, std::string_view bytes, PutMode mode) = 0;

  virtual absl::StatusOr<ObjectInfo> GetObjectInfo(const std::string& key) = 0;

  // Returns the objects below `prefix`, which ends in "/", ordered by key.
  virtual absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& prefix) = 0;

  // ListObjects without the keys up to `start_key`, which is empty or directly below `prefix`. The
  // omitted keys cost far less than listed ones.
  virtual absl::StatusOr<std::vector<ObjectInfo>> ListObjectsAfter(const std::string& prefix,
                                                                   const std::string& start_key);

  // ListObjectsAfter, which may end after exactly kPageKeyCount objects.
  virtual absl::StatusOr<std::vector<ObjectInfo>> ListPage(const std::string& prefix,
                                                           const std::string& start_key) {
    return ListObjectsAfter(prefix, start_key);
  }

  // Returns whether a listing reads the names up to its start key too, as that of a directory does.
  virtual bool ScansAllKeys() const { return false; }

  // Succeeds if the key is absent.
  virtual absl::Status DeleteObject(const std::string& key) = 0;

  // Frees the space of writes that a killed process left unfinished before `time`. Listings never
  // show those.
  virtual absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point time) = 0;

  // From kShutdownGracePeriod after this call, requests to a server fail with UNAVAILABLE and are
  // not repeated, so that an outage does not delay the exit of the process.
  virtual void BeginShutdown() {}
};

// `uri` is a directory or s3://bucket/prefix. Does no I/O, so it succeeds during a store outage.
// An S3 request is repeated for `retry_period` after its first transient error.
absl::StatusOr<std::unique_ptr<Store>> OpenStore(const std::string& uri,
                                                 Duration retry_period = kDefaultRetryPeriod);

// Fails with OUT_OF_RANGE if the object is larger than `max_size_bytes`.
absl::StatusOr<std::string> ReadWholeObject(Store& store, const std::string& key,
                                            uint64_t max_size_bytes);

// Requires IsDigest(digest).
std::string GetBlobKey(const std::string& digest);

internal::BlobReference MakeBlobReference(std::string_view bytes);

// Writes `bytes` under their digest. An existing copy is replaced, which repairs a corrupt one and
// renews the modification time that protects a blob from garbage collection.
absl::StatusOr<internal::BlobReference> PutBlob(Store& store, std::string_view bytes);

// Streams a whole blob, then fails with DATA_LOSS if it is missing or was not the referenced one.
absl::Status StreamBlob(Store& store, const internal::BlobReference& blob,
                        const ChunkConsumer& consumer);

// Fails like StreamBlob.
absl::StatusOr<std::string> ReadBlob(Store& store, const internal::BlobReference& blob);

// Fills `output` from `offset` on, and verifies nothing. Fails with DATA_LOSS if the blob is
// missing or ends earlier. Requires IsDigest(digest).
absl::Status ReadBlobRange(Store& store, const std::string& digest, uint64_t offset,
                           std::span<std::byte> output);

// `output` has the size of the blob. Reads a large one in concurrent ranges. Fails like StreamBlob.
absl::Status ReadBlobInto(Store& store, const internal::BlobReference& blob,
                          std::span<std::byte> output);

}  // namespace lockstep::store
