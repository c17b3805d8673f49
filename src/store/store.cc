#include "store/store.h"

#include <algorithm>

#include "common/digest.h"
#include "common/parallel.h"
#include "store/directory_store.h"
#include "store/s3/s3_store.h"

namespace lockstep::store {

absl::StatusOr<std::unique_ptr<Store>> OpenStore(const std::string& uri, Duration retry_period) {
  if (uri.starts_with(kS3Scheme)) {
    LOCKSTEP_ASSIGN_OR_RETURN(S3Config config, ReadS3ConfigFromEnvironment());
    return OpenS3Store(uri, {.config = std::move(config), .retry_period = retry_period});
  }
  if (uri.empty() || uri.find("://") != std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("store \"{}\" is neither a directory nor s3://bucket/prefix", uri));
  }
  return OpenDirectoryStore(uri);
}

absl::StatusOr<std::vector<ObjectInfo>> Store::ListObjectsAfter(const std::string& prefix,
                                                                const std::string& start_key) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, ListObjects(prefix));
  std::erase_if(objects, [&](const ObjectInfo& object) { return object.key <= start_key; });
  return objects;
}

absl::StatusOr<std::string> ReadWholeObject(Store& store, const std::string& key,
                                            uint64_t max_size_bytes) {
  std::string bytes;
  LOCKSTEP_RETURN_IF_ERROR(store.ReadObject(key, {}, [&](std::string_view chunk) {
    if (chunk.size() > max_size_bytes - bytes.size()) {
      return absl::OutOfRangeError(fmt::format("{} in store {} is larger than {} bytes", key,
                                               store.GetUri(), max_size_bytes));
    }
    bytes.append(chunk);
    return absl::OkStatus();
  }));
  return bytes;
}

std::string GetBlobKey(const std::string& digest) {
  LOCKSTEP_CHECK(IsDigest(digest));
  return fmt::format("{}{}", kBlobPrefix, digest);
}

internal::BlobReference MakeBlobReference(std::string_view bytes) {
  internal::BlobReference blob;
  blob.set_digest(ComputeDigest(bytes));
  blob.set_size_bytes(bytes.size());
  return blob;
}

absl::StatusOr<internal::BlobReference> PutBlob(Store& store, std::string_view bytes) {
  internal::BlobReference blob = MakeBlobReference(bytes);
  LOCKSTEP_RETURN_IF_ERROR(store.PutObject(GetBlobKey(blob.digest()), bytes, PutMode::kReplace));
  return blob;
}

absl::Status StreamBlob(Store& store, const internal::BlobReference& blob,
                        const ChunkConsumer& consumer) {
  if (!IsDigest(blob.digest())) {
    return absl::DataLossError(fmt::format("\"{}\" is not a blob digest", blob.digest()));
  }
  const auto make_error = [&](std::string_view cause) {
    return absl::DataLossError(
        fmt::format("blob {} in store {} is {}", blob.digest(), store.GetUri(), cause));
  };
  Digester digester;
  uint64_t remaining_bytes = blob.size_bytes();
  absl::Status consumer_status;
  const absl::Status status =
      store.ReadObject(GetBlobKey(blob.digest()), {}, [&](std::string_view chunk) {
        if (chunk.size() > remaining_bytes) {
          return make_error(fmt::format("corrupt: it exceeds {} bytes", blob.size_bytes()));
        }
        remaining_bytes -= chunk.size();
        digester.AddBytes(chunk);
        consumer_status = consumer(chunk);
        return consumer_status;
      });
  LOCKSTEP_RETURN_IF_ERROR(consumer_status);
  if (absl::IsNotFound(status)) return make_error("missing");
  LOCKSTEP_RETURN_IF_ERROR(status);
  if (remaining_bytes != 0) {
    return make_error(fmt::format("corrupt: it is truncated by {} bytes", remaining_bytes));
  }
  if (digester.FinishDigest() != blob.digest()) return make_error("corrupt: checksum mismatch");
  return absl::OkStatus();
}

absl::StatusOr<std::string> ReadBlob(Store& store, const internal::BlobReference& blob) {
  std::string bytes;
  LOCKSTEP_RETURN_IF_ERROR(StreamBlob(store, blob, [&](std::string_view chunk) {
    bytes.append(chunk);
    return absl::OkStatus();
  }));
  return bytes;
}

absl::Status ReadBlobRange(Store& store, const std::string& digest, uint64_t offset,
                           std::span<std::byte> output) {
  if (output.empty()) return absl::OkStatus();
  absl::Status status =
      store.ReadObject(GetBlobKey(digest), {offset, output.size()}, [&](std::string_view chunk) {
        std::ranges::copy(std::as_bytes(std::span(chunk)), output.begin());
        output = output.subspan(chunk.size());
        return absl::OkStatus();
      });
  if (!absl::IsNotFound(status) && (!status.ok() || output.empty())) return status;
  return absl::DataLossError(
      fmt::format("blob {} in store {} is missing or truncated", digest, store.GetUri()));
}

absl::Status ReadBlobInto(Store& store, const internal::BlobReference& blob,
                          std::span<std::byte> output) {
  constexpr size_t kRangeBytes = 16 << 20;
  constexpr size_t kMaxConcurrentRangeCount = 8;
  LOCKSTEP_CHECK(output.size() == blob.size_bytes());
  if (output.size() <= kRangeBytes || !IsDigest(blob.digest())) {
    return StreamBlob(store, blob, [&](std::string_view chunk) {
      std::ranges::copy(std::as_bytes(std::span(chunk)), output.begin());
      output = output.subspan(chunk.size());
      return absl::OkStatus();
    });
  }
  const auto read_range = [&](size_t index) {
    const size_t offset = index * kRangeBytes;
    return ReadBlobRange(store, blob.digest(), offset,
                         output.subspan(offset, std::min(kRangeBytes, output.size() - offset)));
  };
  LOCKSTEP_RETURN_IF_ERROR(RunOnThreads((output.size() + kRangeBytes - 1) / kRangeBytes, read_range,
                                        kMaxConcurrentRangeCount));
  if (ComputeDigest({reinterpret_cast<const char*>(output.data()), output.size()}) == blob.digest())
    return absl::OkStatus();
  return absl::DataLossError(fmt::format("blob {} in store {} is corrupt: checksum mismatch",
                                         blob.digest(), store.GetUri()));
}

}  // namespace lockstep::store
