// Faults that a real server cannot produce on demand. tests/test_s3.py runs against MinIO.

#include "store/s3/s3_store.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>

#include "absl/strings/str_replace.h"
#include "common/metrics.h"
#include "common/testing/assertions.h"

namespace lockstep::store {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;
using Request = http::request<http::string_body>;

// A `missing_bytes` above zero cuts the connection inside the body.
std::string FormatResponse(int status, std::string_view body, size_t missing_bytes = 0) {
  return fmt::format(
      "HTTP/1.1 {} X\r\nConnection: close\r\nETag: \"tag\"\r\nContent-Length: {}\r\n\r\n{}", status,
      body.size() + missing_bytes, body);
}

std::string FormatPart(std::string_view content_range, std::string_view body) {
  return absl::StrReplaceAll(
      FormatResponse(206, body),
      {{"ETag", fmt::format("Content-Range: bytes {}\r\nETag", content_range)}});
}

std::string FormatError(int status, std::string_view code) {
  return FormatResponse(status, fmt::format("<Error><Code>{}</Code></Error>", code));
}

std::string FormatPage(std::string_view key, std::string_view next_token) {
  const std::string entry = key.empty()
                                ? ""
                                : fmt::format(
                                      "<Contents><Key>prefix/{}</Key><Size>3</Size><LastModified>"
                                      "2024-01-02T03:04:05.678Z</LastModified></Contents>",
                                      key);
  return FormatResponse(
      200, fmt::format("<ListBucketResult>{}<IsTruncated>{}</IsTruncated><NextContinuationToken>{}"
                       "</NextContinuationToken></ListBucketResult>",
                       entry, !next_token.empty(), next_token));
}

class S3StoreTest : public ::testing::Test {
 protected:
  ~S3StoreTest() override { context_.stop(); }

  // Answers one connection with each response, and refuses later connections.
  Store& StartServer(std::vector<std::string> responses) {
    const std::string url = fmt::format("http://127.0.0.1:{}", acceptor_.local_endpoint().port());
    responses_ = std::move(responses);
    AcceptConnection();
    server_ = std::async(std::launch::async, [this] { context_.run(); });
    store_ = OpenS3Store(
                 "s3://bucket/prefix",
                 {.config = {url, "region", [] { return Credentials{"key", "secret", "token"}; }},
                  .retry_period = std::chrono::seconds(2),
                  .part_bytes = 4})
                 .value();
    return *store_;
  }

  const std::vector<Request>& StopServer() {
    context_.stop();
    server_.get();
    EXPECT_EQ(requests_.size(), responses_.size());
    requests_.resize(responses_.size());
    return requests_;
  }

 private:
  void AcceptConnection() {
    if (requests_.size() == responses_.size()) return acceptor_.close();
    acceptor_.async_accept([this](boost::system::error_code, asio::ip::tcp::socket socket) {
      boost::beast::flat_buffer buffer;
      http::read(socket, buffer, requests_.emplace_back());
      asio::write(socket, asio::buffer(responses_[requests_.size() - 1]));
      AcceptConnection();
    });
  }

  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::vector<std::string> responses_;
  std::vector<Request> requests_;
  std::future<void> server_;
  std::unique_ptr<Store> store_;
};

TEST(S3ShutdownTest, EndsTheRetriesForCredentials) {
  const auto fail = []() -> absl::StatusOr<Credentials> { return absl::UnavailableError("down"); };
  const auto store = OpenS3Store("s3://bucket", {.config = {"http://127.0.0.1:1", "region", fail},
                                                 .retry_period = std::chrono::hours(1)})
                         .value();
  store->BeginShutdown();
  EXPECT_THAT(store->PutObject("key", "value", PutMode::kReplace),
              HasError(StatusCode::kUnavailable, ""));
  EXPECT_THAT(store->DeleteObject("key"), HasError(StatusCode::kUnavailable, "is stopping"));
}

TEST_F(S3StoreTest, ResumesAReadOfTheSameObject) {
  Store& store = StartServer(
      {FormatResponse(200, "abc", 3), FormatError(503, "SlowDown"), FormatResponse(206, "def")});
  EXPECT_EQ(ReadWholeObject(store, "a b", 100).value(), "abcdef");
  const Request& resumed = StopServer()[2];
  EXPECT_EQ(resumed.target(), "/bucket/prefix/a%20b");
  EXPECT_EQ(resumed["Range"], "bytes=3-");
  EXPECT_EQ(resumed["If-Match"], "\"tag\"");
  EXPECT_EQ(resumed["x-amz-security-token"], "token");
  EXPECT_THAT(SerializeMetrics(), HasSubstr("lockstep_store_retries_total"));
}

TEST_F(S3StoreTest, RepeatsAListingWhoseXmlIsInvalid) {
  Store& store =
      StartServer({FormatResponse(200, "<ListBucketResult><Conte"), FormatPage("a", "")});
  const auto objects = store.ListObjects("");
  ASSERT_OK(objects);
  EXPECT_THAT(*objects, ElementsAre(Field(&ObjectInfo::key, "a")));
}

TEST_F(S3StoreTest, NeverJoinsBytesThatDoNotBelongTogether) {
  Store& store = StartServer({FormatResponse(200, "abc", 3), FormatError(412, "PreconditionFailed"),
                              FormatResponse(200, "abc", 3), FormatResponse(200, "abcdef")});
  EXPECT_THAT(ReadWholeObject(store, "key", 100), HasError(StatusCode::kUnavailable, "changed"));
  EXPECT_THAT(ReadWholeObject(store, "key", 100), HasError(StatusCode::kUnknown, "ignores Range"));
}

TEST_F(S3StoreTest, ReadsBoundedRangesAndStopsAtAConsumerError) {
  Store& store = StartServer({FormatResponse(206, "cd", 1), FormatResponse(206, "e"),
                              FormatError(416, "InvalidRange"), FormatResponse(200, "abc")});
  const ChunkConsumer accept_chunk = [](std::string_view) { return absl::OkStatus(); };
  EXPECT_OK(store.ReadObject("key", {.offset = 2, .size_bytes = 3}, accept_chunk));
  EXPECT_OK(store.ReadObject("key", {.offset = 99}, accept_chunk));
  EXPECT_EQ(
      store.ReadObject("key", {}, [](std::string_view) { return absl::UnavailableError("own"); }),
      absl::UnavailableError("own"));
  EXPECT_EQ(StopServer()[1]["Range"], "bytes=4-4");
}

TEST_F(S3StoreTest, DeliversExactlyTheRequestedRange) {
  Store& store = StartServer({FormatPart("2-3/6", "cd"), FormatPart("4-4/6", "e"),
                              FormatPart("0-4/6", "abc"), FormatPart("2-5/6", "cdef"),
                              FormatPart("0-3/6", "abcd"), FormatPart("4-5/6", "ef")});
  std::string received;
  const auto read_range = [&] {
    return store.ReadObject("key", {.offset = 2, .size_bytes = 3}, [&](std::string_view chunk) {
      received += chunk;
      return absl::OkStatus();
    });
  };
  EXPECT_OK(read_range());
  EXPECT_THAT(read_range(), HasError(StatusCode::kUnknown, "bytes 0-4/6"));
  EXPECT_THAT(read_range(), HasError(StatusCode::kUnknown, "bytes 2-5/6"));
  EXPECT_EQ(received, "cde");
  EXPECT_EQ(ReadWholeObject(store, "key", 100).value(), "abcdef");
  StopServer();
}

TEST_F(S3StoreTest, OnlyAMissingKeyIsNotFound) {
  Store& store = StartServer({FormatError(404, "NoSuchKey"), FormatError(404, "NoSuchBucket"),
                              FormatResponse(404, "<html>"), FormatError(403, "AccessDenied"),
                              FormatPage("key-with-suffix", "")});
  EXPECT_THAT(ReadWholeObject(store, "key", 1), HasError(StatusCode::kNotFound, "NoSuchKey"));
  EXPECT_THAT(store.GetObjectInfo("key"), HasError(StatusCode::kUnavailable, "NoSuchBucket"));
  EXPECT_THAT(store.GetObjectInfo("key"), HasError(StatusCode::kUnavailable, "404"));
  EXPECT_THAT(store.GetObjectInfo("key"), HasError(StatusCode::kPermissionDenied, "AccessDenied"));
  EXPECT_THAT(store.GetObjectInfo("key"), HasError(StatusCode::kNotFound, "key"));
}

TEST_F(S3StoreTest, FollowsPagesIncludingEmptyOnes) {
  Store& store =
      StartServer({FormatPage("a/1", "x+/="), FormatPage("", "y"), FormatPage("a/2", "")});
  EXPECT_THAT(store.ListObjects("a/").value(),
              ElementsAre(Field(&ObjectInfo::key, "a/1"), Field(&ObjectInfo::key, "a/2")));
  EXPECT_EQ(
      StopServer()[1].target(),
      "/bucket/?continuation-token=x%2B%2F%3D&list-type=2&max-keys=1000&prefix=prefix%2Fa%2F");
}

TEST_F(S3StoreTest, ConditionalPutIsRepeatedAfterAConflict) {
  Store& store = StartServer({FormatError(412, "PreconditionFailed"),
                              FormatError(409, "ConditionalRequestConflict"),
                              FormatError(412, "PreconditionFailed"), FormatResponse(200, "xyz")});
  EXPECT_THAT(store.PutObject("key", "abc", PutMode::kIfAbsent),
              HasError(StatusCode::kAlreadyExists, "412"));
  EXPECT_EQ(StopServer()[2]["If-None-Match"], "*");
}

TEST_F(S3StoreTest, ConditionalPutWhoseResponseWasLostReportsItsOutcome) {
  const std::string exists = FormatError(412, "PreconditionFailed");
  const std::string lost = FormatError(504, "GatewayTimeout");
  Store& store = StartServer({exists, lost, exists, FormatResponse(200, "abc"), lost, exists,
                              FormatResponse(200, "abcd"), exists, FormatError(404, "NoSuchKey")});
  EXPECT_OK(store.PutObject("key", "abc", PutMode::kIfAbsent));
  EXPECT_THAT(store.PutObject("key", "abc", PutMode::kIfAbsent),
              HasError(StatusCode::kAlreadyExists, "412"));
  EXPECT_THAT(store.PutObject("key", "abc", PutMode::kIfAbsent),
              HasError(StatusCode::kUnavailable, "cannot tell"));
}

TEST_F(S3StoreTest, RestartsAnUploadWhoseCompletionFailsInsideAnOkResponse) {
  const std::string initiated = FormatResponse(
      200, "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>");
  const std::string empty = FormatResponse(200, "");
  Store& store =
      StartServer({initiated, empty, empty, FormatError(200, "InternalError"), empty, initiated,
                   empty, empty, FormatResponse(200, " <CompleteMultipartUploadResult/>")});
  EXPECT_OK(store.PutObject("key", "abcdef", PutMode::kReplace));
  const std::vector<Request>& requests = StopServer();
  EXPECT_EQ(requests[4].method(), http::verb::delete_);
  // The two parts are uploaded concurrently.
  const Request& second_part = requests[requests[6].target() > requests[7].target() ? 6 : 7];
  EXPECT_EQ(second_part.target(), "/bucket/prefix/key?partNumber=2&uploadId=7");
  EXPECT_EQ(second_part.body(), "ef");
  EXPECT_THAT(requests[8].body(), HasSubstr("<PartNumber>2</PartNumber><ETag>\"tag\"</ETag>"));
}

}  // namespace
}  // namespace lockstep::store
