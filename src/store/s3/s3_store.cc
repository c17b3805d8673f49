#include "store/s3/s3_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <pugixml.hpp>
#include <span>
#include <sstream>
#include <thread>

#include "absl/random/random.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "absl/time/time.h"
#include "common/backoff.h"
#include "common/metrics.h"
#include "common/parallel.h"

namespace lockstep::store {
namespace {

constexpr size_t kMaxPartCount = 10'000;
constexpr size_t kMaxConcurrentPartCount = 5;
constexpr Duration kMinStallTimeout = std::chrono::seconds(10);
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(5);
constexpr const char* kListingRootName = "ListBucketResult";
// An empty object on which a writer tests whether the server honours If-None-Match.
constexpr const char* kPreconditionProbeKey = "precondition-probe";

// Exponential backoff with jitter, for `period` after the first failure.
class RetrySchedule {
 public:
  RetrySchedule(const S3Client& client, Duration period) : client_(&client), period_(period) {}

  // Returns whether to repeat the request that gave `status`, after sleeping if so.
  bool WaitForRetry(const absl::Status& status) {
    if (!absl::IsUnavailable(status) || client_->IsShutDown()) return false;
    if (!deadline_.has_value()) deadline_ = Clock::now() + period_;
    const Duration delay = backoff_.TakeDelay();
    if (Clock::now() + delay > *deadline_) return false;
    GetCounter("lockstep_store_retries_total", "S3 requests repeated after a transient error")
        .Increment();
    spdlog::warn("retrying: {}", status);
    std::this_thread::sleep_for(delay * absl::Uniform(absl::BitGen(), 0.5, 1.0));
    return true;
  }

 private:
  const S3Client* client_;
  Duration period_;
  Backoff backoff_{kFirstRetryDelay, kMaxRetryDelay};
  std::optional<TimePoint> deadline_;
};

absl::StatusOr<pugi::xml_node> ParseXml(const S3Response& response, const char* root_name,
                                        pugi::xml_document& document) {
  const bool parsed = document.load_buffer(response.body.data(), response.body.size());
  if (parsed && !document.child(root_name).empty()) return document.child(root_name);
  return absl::UnavailableError(fmt::format("the S3 server's response is not a {}", root_name));
}

class S3Store final : public Store {
 public:
  S3Store(std::string uri, std::string bucket, std::string prefix, S3StoreOptions options)
      : uri_(std::move(uri)),
        prefix_(std::move(prefix)),
        retry_period_(options.retry_period),
        part_bytes_(options.part_bytes),
        client_(std::move(options.config), std::move(bucket),
                std::max(kMinStallTimeout, options.retry_period / 2)) {}

  const std::string& GetUri() const override { return uri_; }

  absl::Status CreateIfAbsent() override { return CheckPreconditionSupport(); }

  absl::Status ReadObject(const std::string& key, ByteRange range,
                          const ChunkConsumer& consumer) override {
    RetrySchedule schedule(client_, retry_period_);
    S3Response response;
    std::string etag;
    absl::Status consumer_status;
    uint64_t requested_offset = 0;
    bool expects_part = false;
    const ChunkConsumer track_progress = [&](std::string_view chunk) {
      if (expects_part && response.http_status != 206) {
        return absl::UnknownError(fmt::format("the server of {} ignores Range headers", uri_));
      }
      const bool has_requested_start =
          response.content_range.empty() ||
          absl::StartsWithIgnoreCase(response.content_range,
                                     fmt::format("bytes {}-", requested_offset));
      if (!has_requested_start || chunk.size() > range.size_bytes) {
        return absl::UnknownError(fmt::format(
            "the server of {} sent Content-Range {:?}, which is outside the requested range", uri_,
            response.content_range));
      }
      etag = response.etag;
      range.offset += chunk.size();
      if (range.size_bytes != ByteRange().size_bytes) range.size_bytes -= chunk.size();
      schedule = RetrySchedule(client_, retry_period_);
      return consumer_status = consumer(chunk);
    };
    while (range.size_bytes > 0) {
      S3Request request{.method = "GET", .key = prefix_ + key, .consumer = &track_progress};
      const bool reads_to_end = range.size_bytes >= ByteRange().size_bytes - range.offset;
      requested_offset = range.offset;
      expects_part = range.offset > 0 || !reads_to_end;
      if (expects_part) {
        request.headers.push_back(
            fmt::format("Range: bytes={}-{}", range.offset,
                        reads_to_end ? "" : std::to_string(range.offset + range.size_bytes - 1)));
      }
      // A resumed read must not continue in an object that was replaced in the meantime.
      if (!etag.empty()) request.headers.push_back("If-Match: " + etag);
      absl::Status status = client_.SendRequest(request, response);
      LOCKSTEP_RETURN_IF_ERROR(consumer_status);
      if (absl::IsOutOfRange(status)) break;
      if (absl::IsAlreadyExists(status)) {
        return absl::UnavailableError(fmt::format("{} in {} changed during the read", key, uri_));
      }
      // A server may send only the start of a range. After the slash is the size of the object.
      if (status.ok() && !response.content_range.empty() &&
          !response.content_range.ends_with(fmt::format("/{}", range.offset))) {
        if (range.offset > requested_offset) continue;
        status = absl::UnavailableError(fmt::format("the server of {} sent an empty range", uri_));
      }
      if (!schedule.WaitForRetry(status)) return status;
    }
    return absl::OkStatus();
  }

  absl::Status PutObject(const std::string& key, std::string_view bytes, PutMode mode) override {
    if (mode == PutMode::kIfAbsent) {
      LOCKSTEP_RETURN_IF_ERROR(CheckPreconditionSupport());
      return PutIfAbsent(key, bytes);
    }
    if (bytes.size() <= part_bytes_) {
      return SendWithRetries({.method = "PUT", .key = prefix_ + key, .body = bytes}).status();
    }
    // A completion that failed, or whose response was lost, may have ended the upload.
    RetrySchedule schedule(client_, retry_period_);
    while (true) {
      absl::Status status = PutMultipartObject(prefix_ + key, bytes);
      if (!schedule.WaitForRetry(status)) return status;
    }
  }

  // The response to HEAD has no body, so it could not tell a missing key from a missing bucket.
  absl::StatusOr<ObjectInfo> GetObjectInfo(const std::string& key) override {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, ListFirstObjects(key, 1));
    if (!objects.empty() && objects.front().key == key) return objects.front();
    return absl::NotFoundError(fmt::format("{} does not exist in {}", key, uri_));
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& prefix) override {
    return ListObjectsAfter(prefix, "");
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListObjectsAfter(const std::string& prefix,
                                                           const std::string& start_key) override {
    return ListFirstObjects(prefix, std::numeric_limits<size_t>::max(), start_key);
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListPage(const std::string& prefix,
                                                   const std::string& start_key) override {
    LOCKSTEP_ASSIGN_OR_RETURN(auto objects, ListFirstObjects(prefix, kPageKeyCount, start_key));
    if (objects.size() > kPageKeyCount) objects.resize(kPageKeyCount);
    // A server that ignores the start key would return its first page each time.
    if (objects.size() == kPageKeyCount && objects.front().key <= start_key)
      return Store::ListObjectsAfter(prefix, start_key);
    return objects;
  }

  absl::Status DeleteObject(const std::string& key) override {
    const absl::Status status =
        SendWithRetries({.method = "DELETE", .key = prefix_ + key}).status();
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }

  // The bucket's lifecycle rule aborts unfinished multipart uploads.
  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point /*time*/) override {
    return absl::OkStatus();
  }

  void BeginShutdown() override { client_.BeginShutdown(); }

 private:
  // With a `root_name`, a response that is not such an XML document is a transient error.
  absl::StatusOr<S3Response> SendWithRetries(const S3Request& request,
                                             const char* root_name = nullptr) {
    RetrySchedule schedule(client_, retry_period_);
    S3Response response;
    while (true) {
      absl::Status status = client_.SendRequest(request, response);
      if (pugi::xml_document document; status.ok() && root_name != nullptr) {
        status = ParseXml(response, root_name, document).status();
      }
      if (status.ok()) return response;
      // Only an operator can create a missing bucket.
      if (response.http_status == 404 || !schedule.WaitForRetry(status)) return status;
    }
  }

  // One request, of up to 5 GiB: servers honour the header on fewer multipart uploads.
  S3Request MakeConditionalPut(const std::string& key, std::string_view bytes) const {
    return {.method = "PUT", .key = prefix_ + key, .headers = {"If-None-Match: *"}, .body = bytes};
  }

  // A server that ignores the header reports nothing, so only a test reveals it.
  absl::Status CheckPreconditionSupport() {
    for (int attempt = 0; attempt < 2 && !has_preconditions_; ++attempt) {
      absl::Status status = SendWithRetries(MakeConditionalPut(kPreconditionProbeKey, "")).status();
      if (absl::IsUnimplemented(status)) break;
      if (!status.ok() && !absl::IsAlreadyExists(status)) return status;
      if (!status.ok()) has_preconditions_ = true;
    }
    if (has_preconditions_) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "the server of {} does not honour If-None-Match on PUT, without which two writers could "
        "overwrite each other's log entries and versions; upgrade it, or use another store",
        uri_));
  }

  // An attempt whose response was lost may have created the object, and then makes the next one
  // fail. libcurl also repeats a request by itself if a reused connection closes.
  absl::Status PutIfAbsent(const std::string& key, std::string_view bytes) {
    absl::Status status = SendWithRetries(MakeConditionalPut(key, bytes)).status();
    if (!absl::IsAlreadyExists(status)) return status;
    const absl::StatusOr<std::string> stored = ReadWholeObject(*this, key, bytes.size());
    if (stored.ok() && *stored == bytes) return absl::OkStatus();
    if (stored.ok() || absl::IsOutOfRange(stored.status())) return status;
    return absl::UnavailableError(
        fmt::format("cannot tell whether {} was written: {}", key, stored.status()));
  }

  absl::Status PutMultipartObject(const std::string& key, std::string_view bytes) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        S3Response response,
        SendWithRetries({.method = "POST", .key = key, .query = {{"uploads", ""}}}));
    pugi::xml_document document;
    LOCKSTEP_ASSIGN_OR_RETURN(const pugi::xml_node result,
                              ParseXml(response, "InitiateMultipartUploadResult", document));
    const std::string upload_id = result.child_value("UploadId");
    absl::Status status = UploadParts(key, upload_id, bytes);
    if (!status.ok()) {
      // The bucket's lifecycle rule has to remove the parts if this fails too.
      client_
          .SendRequest({.method = "DELETE", .key = key, .query = {{"uploadId", upload_id}}},
                       response)
          .IgnoreError();
    }
    return status;
  }

  absl::Status UploadParts(const std::string& key, const std::string& upload_id,
                           std::string_view bytes) {
    const size_t part_bytes = std::max(part_bytes_, bytes.size() / kMaxPartCount + 1);
    std::vector<std::string> etags((bytes.size() + part_bytes - 1) / part_bytes);
    const auto upload_part = [&](size_t index) -> absl::Status {
      LOCKSTEP_ASSIGN_OR_RETURN(
          const S3Response response,
          SendWithRetries(
              {.method = "PUT",
               .key = key,
               .query = {{"partNumber", std::to_string(index + 1)}, {"uploadId", upload_id}},
               .body = bytes.substr(index * part_bytes, part_bytes)}));
      etags[index] = response.etag;
      return absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(RunOnThreads(etags.size(), upload_part, kMaxConcurrentPartCount));
    pugi::xml_document document;
    pugi::xml_node parts = document.append_child("CompleteMultipartUpload");
    for (size_t index = 0; index < etags.size(); ++index) {
      pugi::xml_node part = parts.append_child("Part");
      part.append_child("PartNumber").text() = std::to_string(index + 1).c_str();
      part.append_child("ETag").text() = etags[index].c_str();
    }
    std::ostringstream body;
    document.save(body, "", pugi::format_raw);
    S3Response response;
    LOCKSTEP_RETURN_IF_ERROR(client_.SendRequest(
        {.method = "POST", .key = key, .query = {{"uploadId", upload_id}}, .body = body.view()},
        response));
    return ParseXml(response, "CompleteMultipartUploadResult", document).status();
  }

  // A page may have fewer keys than requested, or none, and still not be the last.
  absl::StatusOr<std::vector<ObjectInfo>> ListFirstObjects(const std::string& prefix,
                                                           size_t max_count,
                                                           const std::string& start_key = "") {
    S3Request request{.method = "GET",
                      .query = {{"list-type", "2"},
                                {"max-keys", std::to_string(std::min(max_count, kPageKeyCount))},
                                {"prefix", prefix_ + prefix}}};
    if (!start_key.empty()) request.query["start-after"] = prefix_ + start_key;
    std::vector<ObjectInfo> objects;
    while (objects.size() < max_count) {
      LOCKSTEP_ASSIGN_OR_RETURN(const S3Response response,
                                SendWithRetries(request, kListingRootName));
      pugi::xml_document document;
      LOCKSTEP_ASSIGN_OR_RETURN(const pugi::xml_node page,
                                ParseXml(response, kListingRootName, document));
      for (const pugi::xml_node entry : page.children("Contents")) {
        // Consoles and file system gateways represent a directory by such an object.
        if (std::string_view(entry.child_value("Key")).ends_with('/')) continue;
        LOCKSTEP_ASSIGN_OR_RETURN(objects.emplace_back(), ParseListEntry(entry));
      }
      if (!page.child("IsTruncated").text().as_bool()) break;
      request.query["continuation-token"] = page.child_value("NextContinuationToken");
      request.query.erase("start-after");
      if (request.query["continuation-token"].empty()) {
        return absl::UnavailableError(fmt::format("a truncated listing of {} has no token", uri_));
      }
    }
    return objects;
  }

  absl::StatusOr<ObjectInfo> ParseListEntry(const pugi::xml_node& entry) const {
    const std::string key = entry.child_value("Key");
    absl::Time time;
    if (!key.starts_with(prefix_) ||
        !absl::ParseTime(absl::RFC3339_full, entry.child_value("LastModified"), &time, nullptr)) {
      return absl::UnavailableError(
          fmt::format("the listing of {} has a malformed entry for \"{}\"", uri_, key));
    }
    return ObjectInfo{key.substr(prefix_.size()), entry.child("Size").text().as_ullong(),
                      absl::ToChronoTime(time)};
  }

  const std::string uri_;
  // Empty, or ending in "/".
  const std::string prefix_;
  const Duration retry_period_;
  const size_t part_bytes_;
  S3Client client_;
  std::atomic<bool> has_preconditions_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> OpenS3Store(const std::string& uri, S3StoreOptions options) {
  const std::vector<std::string> components =
      absl::StrSplit(uri.substr(kS3Scheme.size()), '/', absl::SkipEmpty());
  const auto is_relative = [](const std::string& name) { return name == "." || name == ".."; };
  if (components.empty() || std::ranges::any_of(components, is_relative)) {
    return absl::InvalidArgumentError(
        fmt::format("store \"{}\" is malformed; expected s3://bucket/prefix", uri));
  }
  std::string prefix;
  for (const std::string& component : std::span(components).subspan(1)) prefix += component + "/";
  return std::make_unique<S3Store>(uri, components.front(), std::move(prefix), std::move(options));
}

}  // namespace lockstep::store
