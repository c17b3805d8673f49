#include "cluster/blob_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "cluster/blob_receiver.h"
#include "cluster/peer_service.h"
#include "common/digest.h"
#include "common/metrics.h"
#include "store/store.h"

namespace lockstep::cluster {
namespace {

namespace fs = std::filesystem;

void CountLoad(const std::string& source, const absl::Status& status) {
  GetCounter("lockstep_blob_loads_total", "Attempts to load a blob, by source and result.",
             {{"source", source}, {"result", absl::StatusCodeToString(status.code())}})
      .Increment();
}

absl::Status ReadCachedFile(const File& file, BlobReceiver& receiver) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes, file.GetSize());
  std::string chunk;
  for (uint64_t offset = 0; offset < size_bytes; offset += chunk.size()) {
    chunk.resize(std::min<uint64_t>(store::kMaxChunkBytes, size_bytes - offset));
    LOCKSTEP_RETURN_IF_ERROR(file.ReadAt(offset, std::as_writable_bytes(std::span(chunk))));
    file.DropCachedPages(offset + chunk.size());
    LOCKSTEP_RETURN_IF_ERROR(receiver.ReceiveChunk(chunk));
  }
  // The modification time orders the files for TrimCache.
  futimens(file.GetDescriptor(), nullptr);
  return receiver.VerifyDigest();
}

}  // namespace

BlobCache::BlobCache(fs::path directory, store::Store& store, Security security)
    : directory_(std::move(directory)), store_(store), security_(std::move(security)) {
  RemoveTemporaryFiles(directory_);
}

absl::StatusOr<LoadedBlob> BlobCache::LoadBlob(const BlobRequest& request) {
  const std::string& digest = request.blob.digest();
  if (!IsDigest(digest)) return absl::DataLossError(fmt::format("invalid digest {:?}", digest));
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer, request.allocate_buffer(request.blob.size_bytes()));

  if (const absl::StatusOr<File> file = OpenCachedBlob(digest); file.ok()) {
    BlobReceiver receiver(request, buffer.GetBytes(), /*cache_path=*/std::nullopt);
    const absl::Status status = ReadCachedFile(*file, receiver);
    LOCKSTEP_RETURN_IF_ERROR(receiver.GetCancellation());
    CountLoad("disk", status);
    if (status.ok()) return LoadedBlob{std::move(buffer), /*fetched=*/false};
    spdlog::warn("discarding the cached file {}: {}", file->GetPath().string(), status);
    unlink(file->GetPath().c_str());
  }

  BlobReceiver receiver(request, buffer.GetBytes(), directory_ / digest);
  LOCKSTEP_RETURN_IF_ERROR(FetchBlob(request, receiver));
  receiver.CommitCacheFile();
  return LoadedBlob{std::move(buffer), /*fetched=*/true};
}

// Each source resumes where the one before it failed.
absl::Status BlobCache::FetchBlob(const BlobRequest& request, BlobReceiver& receiver) {
  const std::string& digest = request.blob.digest();
  const auto consume = [&](std::string_view chunk) { return receiver.ReceiveChunk(chunk); };
  const auto finish_attempt = [&](const char* source, absl::Status status) {
    if (status.ok()) status = receiver.VerifyDigest();
    if (absl::IsDataLoss(status)) receiver.DiscardBytes();
    if (receiver.GetCancellation().ok()) CountLoad(source, status);
    return status;
  };
  for (const std::string& address : request.peer_addresses) {
    const absl::Status status = finish_attempt(
        "peer", ReadPeerBlob(address, security_, digest, receiver.GetOffset(), consume));
    LOCKSTEP_RETURN_IF_ERROR(receiver.GetCancellation());
    if (status.ok()) return absl::OkStatus();
  }

  const auto read_store = [&] {
    return finish_attempt("store", store_.ReadObject(store::GetBlobKey(digest),
                                                     {.offset = receiver.GetOffset()}, consume));
  };
  const bool has_peer_bytes = receiver.GetOffset() > 0;
  absl::Status status = read_store();
  // The store's copy is at fault only if all the bytes came from it.
  if (absl::IsDataLoss(status) && has_peer_bytes) status = read_store();
  LOCKSTEP_RETURN_IF_ERROR(receiver.GetCancellation());
  if (absl::IsNotFound(status))
    status = absl::DataLossError(fmt::format("blob {} is missing", digest));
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
