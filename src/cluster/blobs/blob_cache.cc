#include "cluster/blobs/blob_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <thread>

#include "absl/functional/function_ref.h"
#include "cluster/blobs/blob_receiver.h"
#include "common/backoff.h"
#include "common/digest.h"
#include "common/metrics.h"
#include "store/store.h"

namespace lockstep::cluster {
namespace {

namespace fs = std::filesystem;

using namespace std::chrono_literals;

// One connection to S3 carries less than 100 MB/s.
constexpr size_t kStoreStreamCount = 4;
constexpr size_t kJoinedStoreStreamCount = 2;
// One stream from a saturated peer carries about 10 MB/s.
constexpr uint32_t kConnectionsPerPeer = 4;
constexpr Duration kStorePause = 1min;
// Peers continue the range of a store that has joined them, and sends nothing for this long.
constexpr Duration kJoinedStoreStallTimeout = 1s;
// Beyond the timeout and the retries of an S3 request. The next attempt asks the peers again.
constexpr Duration kStoreStallTimeout = 30s;

RangeReader CountBytes(const std::string& source, RangeReader read_range) {
  prometheus::Counter& received_bytes = GetCounter(
      "lockstep_blob_received_bytes_total", "Blob bytes read, by source.", {{"source", source}});
  return [&received_bytes, read_range = std::move(read_range)](
             store::ByteRange range, const store::ChunkConsumer& consume) {
    return read_range(range, [&](std::string_view chunk) {
      received_bytes.Increment(static_cast<double>(chunk.size()));
      return consume(chunk);
    });
  };
}

absl::Status ReceiveFromSource(const std::string& source, const std::vector<RangeReader>& streams,
                               BlobReceiver& receiver) {
  const absl::Status status = receiver.ReceiveBlob(streams);
  if (receiver.GetCancellation().ok()) {
    GetCounter("lockstep_blob_loads_total", "Attempts to load a blob, by source and result.",
               {{"source", source}, {"result", absl::StatusCodeToString(status.code())}})
        .Increment();
  }
  return status;
}

// Writes a cache file from consecutive chunks, and verifies them.
class CacheFileWriter {
 public:
  CacheFileWriter(const BlobRequest& request, fs::path directory, AtomicFile file)
      : request_(request), directory_(std::move(directory)), file_(std::move(file)) {}

  // Continues where the last source failed.
  absl::Status ReadSource(const RangeReader& read_range) {
    return read_range({.offset = size_bytes_}, [this](std::string_view chunk) {
      chunk_ += chunk;
      size_bytes_ += chunk.size();
      if (chunk_.size() >= store::kMaxChunkBytes) status_ = WriteChunk();
      return status_;
    });
  }
  // An error that no other source can remedy.
  const absl::Status& GetStatus() const { return status_; }

  absl::Status CommitFile() {
    LOCKSTEP_RETURN_IF_ERROR(WriteChunk());
    if (const std::string digest = digester_.FinishDigest(); digest != request_.blob.digest()) {
      return absl::DataLossError(
          fmt::format("blob {} is corrupt: its checksum is {}", request_.blob.digest(), digest));
    }
    const absl::Status status = file_.CommitIfAbsent();
    file_.DropCachedPages();
    return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
  }

 private:
  absl::Status WriteChunk() {
    const uint64_t blob_bytes = request_.blob.size_bytes();
    if (size_bytes_ > blob_bytes) {
      return absl::DataLossError(fmt::format("blob {} is corrupt: it is longer than {} bytes",
                                             request_.blob.digest(), blob_bytes));
    }
    LOCKSTEP_RETURN_IF_ERROR(
        CheckDiskReserve(directory_, blob_bytes - size_bytes_ + chunk_.size()));
    digester_.AddBytes(chunk_);
    LOCKSTEP_RETURN_IF_ERROR(file_.AppendBytes(chunk_));
    file_.DropCachedPages();
    const size_t chunk_bytes = chunk_.size();
    chunk_.clear();
    return request_.on_chunk ? request_.on_chunk(chunk_bytes) : absl::OkStatus();
  }

  const BlobRequest& request_;
  const fs::path directory_;
  AtomicFile file_;
  Digester digester_;
  // The last of the `size_bytes_` received bytes, which the file lacks.
  std::string chunk_;
  uint64_t size_bytes_ = 0;
  absl::Status status_;
};

// Returns whether `read_peer` has succeeded for one of the request's peers. Asks those that lack
// the blob again until the request's `store_delay` has passed.
bool PollPeers(const BlobRequest& request, absl::FunctionRef<bool()> is_cancelled,
               absl::FunctionRef<absl::Status(const std::string& address)> read_peer) {
  const TimePoint deadline = Clock::now() + request.store_delay;
  Backoff backoff(5ms, 100ms);
  for (std::vector<std::string> addresses = request.peer_addresses; !addresses.empty();) {
    for (const std::string& address : std::exchange(addresses, {})) {
      if (is_cancelled()) return false;
      const absl::Status status = read_peer(address);
      if (status.ok()) return true;
      if (absl::IsNotFound(status) && Clock::now() < deadline) addresses.push_back(address);
    }
    if (!addresses.empty()) std::this_thread::sleep_for(backoff.TakeDelay());
  }
  return false;
}

}  // namespace

absl::Status ReadCachedFile(const File& file, uint64_t offset, uint64_t chunk_bytes,
                            const std::function<absl::Status(std::string_view)>& consume) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes, file.GetSize());
  for (std::string chunk; offset < size_bytes; offset += chunk.size()) {
    chunk.resize(std::min(chunk_bytes, size_bytes - offset));
    LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(offset, std::as_writable_bytes(std::span(chunk))));
    file.DropCachedPages(offset + chunk.size());
    LOCKSTEP_RETURN_IF_ERROR(consume(chunk));
  }
  return absl::OkStatus();
}

BlobCache::BlobCache(fs::path directory, store::Store& store, Security security)
    : directory_(std::move(directory)), store_(store), peer_reader_(std::move(security)) {
  RemoveTemporaryFiles(directory_);
}

absl::StatusOr<LoadedBlob> BlobCache::LoadBlob(const BlobRequest& request) {
  const std::string& digest = request.blob.digest();
  if (!IsDigest(digest)) return absl::DataLossError(fmt::format("invalid digest {:?}", digest));
  LoadedBlob blob;
  LOCKSTEP_ASSIGN_OR_RETURN(blob.buffer, request.allocate_buffer(request.blob.size_bytes()));
  if (request.offers_memory) blob.offer = OfferMemory(digest, blob.buffer.GetBytes());
  LOCKSTEP_RETURN_IF_ERROR(FillBuffer(request, blob));
  return blob;
}

absl::Status BlobCache::CacheBlob(const BlobRequest& request) {
  const std::string& digest = request.blob.digest();
  if (!IsDigest(digest)) return absl::DataLossError(fmt::format("invalid digest {:?}", digest));
  if (OpenCachedBlob(digest).ok()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(AtomicFile file, AtomicFile::Create(directory_ / digest));
  CacheFileWriter writer(request, directory_, std::move(file));
  absl::Status status;
  const auto is_cancelled = [&] {
    status = writer.GetStatus();
    if (status.ok() && request.on_chunk) status = request.on_chunk(0);
    return !status.ok();
  };
  const auto read_peer = [&](const std::string& address) {
    return writer.ReadSource(MakePeerStream(address, request.blob));
  };
  if (!PollPeers(request, is_cancelled, read_peer)) {
    if (!status.ok() || is_cancelled()) return status;
    LOCKSTEP_RETURN_IF_ERROR(writer.ReadSource(MakeStoreStream(request, kStoreStallTimeout)));
  }
  return writer.CommitFile();
}

std::unique_ptr<BlobOffer> BlobCache::OfferMemory(const std::string& digest,
                                                  std::span<const std::byte> bytes) {
  const auto resident = std::make_shared<ResidentBlob>(bytes);
  const absl::MutexLock lock(&mutex_);
  std::erase_if(resident_blobs_, [](const auto& entry) { return entry.second.expired(); });
  resident_blobs_[digest] = resident;
  return std::make_unique<BlobOffer>(resident);
}

// Two loads that have no bytes yet must not wait for each other.
std::shared_ptr<const ResidentBlob> BlobCache::FindResidentBlob(const std::string& digest) const {
  const absl::MutexLock lock(&mutex_);
  const auto found = resident_blobs_.find(digest);
  auto resident = found == resident_blobs_.end() ? nullptr : found->second.lock();
  return resident != nullptr && resident->HasReadableBytes() ? resident : nullptr;
}

absl::Status BlobCache::FillBuffer(const BlobRequest& request, LoadedBlob& blob) {
  const std::string& digest = request.blob.digest();
  ResidentBlob* const resident = blob.offer ? &blob.offer->GetBlob() : nullptr;
  const auto check_cancellation = [&](const BlobReceiver& receiver) {
    const absl::Status cancellation = receiver.GetCancellation();
    if (!cancellation.ok() && request.release_buffer) {
      blob.offer.reset();
      request.release_buffer(std::move(blob.buffer));
    }
    return cancellation;
  };
  if (const absl::StatusOr<File> file = OpenCachedBlob(digest); file.ok()) {
    BlobReceiver receiver(request, blob.buffer.GetBytes(), /*cache_path=*/std::nullopt, resident);
    const auto read_file = [&](store::ByteRange range, const store::ChunkConsumer& consume) {
      return ReadCachedFile(*file, range.offset, store::kMaxChunkBytes, consume);
    };
    const absl::Status status =
        ReceiveFromSource("disk", {CountBytes("disk", read_file)}, receiver);
    LOCKSTEP_RETURN_IF_ERROR(check_cancellation(receiver));
    // The modification time orders the files for TrimCache.
    futimens(file->GetDescriptor(), nullptr);
    if (status.ok()) return absl::OkStatus();
    spdlog::warn("discarding the cached file {}: {}", file->GetPath().string(), status);
    unlink(file->GetPath().c_str());
  }

  blob.fetched = true;
  BlobReceiver receiver(request, blob.buffer.GetBytes(), directory_ / digest, resident);
  absl::Status status;
  if (!FetchFromAllSources(request, receiver) && !FetchFromPeers(request, receiver) &&
      receiver.GetCancellation().ok()) {
    status = FetchFromStore(request, receiver);
  }
  LOCKSTEP_RETURN_IF_ERROR(check_cancellation(receiver));
  if (status.ok()) receiver.CommitCacheFile();
  return status;
}

RangeReader BlobCache::MakePeerStream(const std::string& address,
                                      const internal::BlobReference& blob) {
  const uint32_t connection_index = blob.size_bytes() > BlobReceiver::kRangeBytes
                                        ? peer_stream_count_++ % kConnectionsPerPeer
                                        : 0;
  return CountBytes("peer", [=, this](store::ByteRange range, const store::ChunkConsumer& consume) {
    return peer_reader_.ReadBlob(address, blob.digest(), range, consume, connection_index);
  });
}

RangeReader BlobCache::MakeStoreStream(const BlobRequest& request, Duration stall_timeout) {
  return CountBytes("store", [&request, stall_timeout, this](store::ByteRange range,
                                                             const store::ChunkConsumer& consume) {
    const auto wait_for_turn = [&] {
      return request.on_store_read ? request.on_store_read() : absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(wait_for_turn());
    absl::Status status = store_reader_.ReadObject(store::GetBlobKey(request.blob.digest()), range,
                                                   stall_timeout, [&](std::string_view chunk) {
                                                     LOCKSTEP_RETURN_IF_ERROR(wait_for_turn());
                                                     return consume(chunk);
                                                   });
    if (absl::IsUnavailable(status)) store_pause_end_ = Clock::now() + kStorePause;
    return status;
  });
}

// Reads from several hosts at once, because one path is often slower than the network interface.
bool BlobCache::FetchFromAllSources(const BlobRequest& request, BlobReceiver& receiver) {
  if (request.complete_peer_count == 0 || request.blob.size_bytes() <= BlobReceiver::kRangeBytes) {
    return false;
  }
  std::vector<RangeReader> streams(request.complete_peer_count);
  for (size_t index = 0; index < streams.size(); ++index) {
    streams[index] = MakePeerStream(request.peer_addresses[index], request.blob);
  }
  if (request.adds_store_to_peers && Clock::now() >= store_pause_end_.load()) {
    streams.insert(streams.end(), kJoinedStoreStreamCount,
                   MakeStoreStream(request, kJoinedStoreStallTimeout));
  }
  return ReceiveFromSource("peer", streams, receiver).ok();
}

// Each source resumes where the one before it failed.
bool BlobCache::FetchFromPeers(const BlobRequest& request, BlobReceiver& receiver) {
  const auto is_cancelled = [&] { return !receiver.GetCancellation().ok(); };
  return PollPeers(request, is_cancelled, [&](const std::string& address) {
    std::vector<RangeReader> streams(kConnectionsPerPeer);
    std::ranges::generate(streams, [&] { return MakePeerStream(address, request.blob); });
    return ReceiveFromSource("peer", streams, receiver);
  });
}

absl::Status BlobCache::FetchFromStore(const BlobRequest& request, BlobReceiver& receiver) {
  const std::vector<RangeReader> streams(kStoreStreamCount,
                                         MakeStoreStream(request, kStoreStallTimeout));
  const bool has_peer_bytes = receiver.HasBytes();
  absl::Status status = ReceiveFromSource("store", streams, receiver);
  // The store's copy is at fault only if all the bytes came from it.
  if (absl::IsDataLoss(status) && has_peer_bytes) {
    status = ReceiveFromSource("store", streams, receiver);
  }
  if (absl::IsNotFound(status)) {
    status = absl::DataLossError(fmt::format("blob {} is missing", request.blob.digest()));
  }
  return AddContext(status, "store " + store_.GetUri());
}

absl::StatusOr<File> BlobCache::OpenCachedBlob(const std::string& digest) const {
  if (!IsDigest(digest)) return absl::NotFoundError(fmt::format("invalid digest {:?}", digest));
  return File::Open(directory_ / digest, O_RDONLY);
}

void BlobCache::TrimCache(const std::set<std::string>& kept_digests, uint64_t spare_bytes) {
  struct SpareFile {
    fs::file_time_type load_time;
    uint64_t size_bytes;
    fs::path path;
  };
  std::vector<SpareFile> files;
  // Errors are ignored: the directory may not exist yet, and a load may discard a file meanwhile.
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_, error)) {
    const std::string name = entry.path().filename();
    if (!IsDigest(name) || kept_digests.contains(name)) continue;
    SpareFile file{entry.last_write_time(error), entry.file_size(error), entry.path()};
    if (!error) files.push_back(std::move(file));
  }
  std::ranges::sort(files, std::greater(), &SpareFile::load_time);
  uint64_t total_bytes = 0;
  for (const SpareFile& file : files) {
    total_bytes += file.size_bytes;
    if (total_bytes > spare_bytes) fs::remove(file.path, error);
  }
}

}  // namespace lockstep::cluster
