#include "net/grpc_server/session.h"

#include <gtest/gtest-spi.h>
#include <nghttp2/nghttp2.h>

#include "common/testing/assertions.h"
#include "lockstep/v1/search.pb.h"
#include "net/testing/fake_session_host.h"
#include "net/testing/http2_frames.h"

namespace lockstep::rpc {
namespace {

using namespace std::chrono_literals;
using Headers = std::map<std::string, std::string>;
using testing::Contains;
using testing::IsSupersetOf;
using testing::Pair;

constexpr size_t kBudgetBytes = 3 << 20;
const std::string kEmptyMessage(kMessagePrefixBytes, '\0');

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    const auto keep_call = [this](const Request& request) {
      calls_.push_back(request.call);
      return absl::OkStatus();
    };
    const MethodTable methods = {{"/query", {"", MethodKind::kQuery, keep_call, 64 << 20}},
                                 {"/private", {"secret", MethodKind::kUnary, keep_call}},
                                 {"/watch", {"", MethodKind::kServerStreaming, keep_call}},
                                 {"/write", {.handler = keep_call, .is_write = true}},
                                 {"/public", {.handler = keep_call, .is_public = true}}};
    session_ = std::make_shared<Session>(std::make_shared<MethodTable>(methods), host_, budget_);
    EXPECT_OK(session_->ReceiveBytes(MakeHttp2Preface(), {}));
    nghttp2_hd_inflate_new(&inflater_);
  }
  ~SessionTest() override { nghttp2_hd_inflate_del(inflater_); }

  // Returns the response's headers and trailers, if the session has sent any.
  Headers StartCall(Headers headers, const std::string& body = kEmptyMessage, bool ends = true) {
    stream_id_ += 2;
    EXPECT_OK(session_->ReceiveBytes(
        MakeCallHeaders(stream_id_, std::move(headers)) +
            MakeHttp2Frame(NGHTTP2_DATA, ends ? NGHTTP2_FLAG_END_STREAM : 0, stream_id_, body),
        {}));
    return TakeHeaders();
  }

  Headers TakeHeaders() {
    std::string output;
    EXPECT_OK(session_->TakeOutput(output, SIZE_MAX));
    Headers headers;
    for (std::string_view rest = output; !rest.empty();) {
      const auto* frame = reinterpret_cast<const uint8_t*>(rest.data());
      std::span block(frame + 9, frame[1] << 8 | frame[2]);
      rest.remove_prefix(9 + block.size());
      if (frame[3] == NGHTTP2_RST_STREAM) reset_stream_ids_.push_back(frame[8]);
      if (frame[3] != NGHTTP2_HEADERS) continue;
      for (int flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
        nghttp2_nv field;
        block = block.subspan(
            nghttp2_hd_inflate_hd2(inflater_, &field, &flags, block.data(), block.size(), 1));
        if ((flags & NGHTTP2_HD_INFLATE_EMIT) == 0) continue;
        headers[{field.name, field.name + field.namelen}].assign(field.value,
                                                                 field.value + field.valuelen);
      }
      nghttp2_hd_inflate_end_headers(inflater_);
    }
    return headers;
  }

  MemoryBudget budget_{kBudgetBytes};
  FakeSessionHost host_;
  std::vector<Call> calls_;
  std::shared_ptr<Session> session_;
  nghttp2_hd_inflater* inflater_ = nullptr;
  int stream_id_ = -1;
  std::vector<int> reset_stream_ids_;
};

TEST_F(SessionTest, WriteWhoseResponseExceedsTheBudgetMayHaveBeenApplied) {
  StartCall({{":path", "/write"}});
  calls_.at(0).SendEncodedResponse(std::string(kBudgetBytes, 'x'));
  const Headers headers = TakeHeaders();
  EXPECT_EQ(headers.at("grpc-status"), "14");
  EXPECT_THAT(headers.at("grpc-message"), testing::HasSubstr("may have been applied"));
}

TEST_F(SessionTest, RequestThatIsNotGrpcGetsAnHttpError) {
  for (const char* type : {"application/json", "application/grpc-web", "application/grpc+json"}) {
    EXPECT_THAT(StartCall({{":path", "/query"}, {"content-type", type}}),
                Contains(Pair(":status", "415")));
  }
  EXPECT_THAT(StartCall({{":path", "/query"}, {":method", "PUT"}}),
              Contains(Pair(":status", "405")));
  EXPECT_TRUE(calls_.empty());
  StartCall({{":path", "/query"}, {"content-type", "application/grpc+proto"}});
  EXPECT_EQ(calls_.size(), 1);
}

TEST_F(SessionTest, OnlyTheLastRequestWithAnHttpErrorMayFinishItsUpload) {
  const Headers headers = {{":path", "/query"}, {"content-type", "text/plain"}};
  StartCall(headers, "", false);
  EXPECT_TRUE(reset_stream_ids_.empty());
  StartCall(headers, "", false);
  StartCall({{":path", "/private"}}, "", false);
  EXPECT_THAT(reset_stream_ids_, testing::ElementsAre(1, 5));
}

TEST_F(SessionTest, CompressedMessageNeedsASupportedEncoding) {
  const std::string message("\1\0\0\0\1x", 6);
  EXPECT_THAT(StartCall({{":path", "/query"}}, message), Contains(Pair("grpc-status", "13")));
  EXPECT_THAT(StartCall({{":path", "/query"}, {"grpc-encoding", "snappy"}}, message),
              IsSupersetOf(Headers{{"grpc-status", "12"},
                                   {"grpc-accept-encoding", "identity,deflate,gzip"}}));
}

TEST_F(SessionTest, CallWithoutExactlyOneMessageIsUnimplemented) {
  for (const char* path : {"/query", "/watch"}) {
    for (const std::string& body : {std::string(), kEmptyMessage + kEmptyMessage}) {
      EXPECT_THAT(StartCall({{":path", path}}, body), Contains(Pair("grpc-status", "12")));
    }
  }
  EXPECT_THAT(StartCall({{":path", "/query"}}, kEmptyMessage.substr(1)),
              Contains(Pair("grpc-status", "3")));
  EXPECT_TRUE(calls_.empty());
}

TEST_F(SessionTest, SecondMessageInALaterFrameEndsTheCall) {
  EXPECT_TRUE(StartCall({{":path", "/query"}}, kEmptyMessage, false).empty());
  ASSERT_OK(session_->ReceiveBytes(MakeHttp2Frame(NGHTTP2_DATA, 0, stream_id_, kEmptyMessage), {}));
  EXPECT_THAT(TakeHeaders(), Contains(Pair("grpc-status", "12")));
  EXPECT_EQ(calls_.size(), 1);
}

TEST_F(SessionTest, EmptyFrameMayEndTheRequest) {
  StartCall({{":path", "/query"}}, kEmptyMessage, false);
  ASSERT_OK(session_->ReceiveBytes(
      MakeHttp2Frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream_id_, ""), {}));
  EXPECT_TRUE(TakeHeaders().empty());
}

TEST_F(SessionTest, TokenOfOneCallDoesNotAuthorizeTheNext) {
  EXPECT_TRUE(StartCall({{":path", "/private"}, {"authorization", "Bearer secret"}}).empty());
  EXPECT_THAT(StartCall({{":path", "/private"}}), Contains(Pair("grpc-status", "16")));
  EXPECT_EQ(calls_.size(), 1);
}

TEST_F(SessionTest, RefusesAMessageByItsPrefix) {
  const std::string prefix("\0\0\x10\0\0", kMessagePrefixBytes);
  EXPECT_THAT(StartCall({{":path", "/watch"}}, prefix, false), Contains(Pair("grpc-status", "8")));
  EXPECT_TRUE(StartCall({{":path", "/query"}}, prefix, false).empty());
  EXPECT_EQ(budget_.GetUsedBytes(), 1 << 20);
  EXPECT_TRUE(StartCall({{":path", "/query"}}, prefix, false).empty());
  EXPECT_THAT(StartCall({{":path", "/query"}}, prefix, false), Contains(Pair("grpc-status", "8")));
  session_.reset();
  EXPECT_EQ(budget_.GetUsedBytes(), 0);
}

class SessionWindowTest : public SessionTest {
 protected:
  static constexpr size_t kFrameBytes = 1024;

  SessionWindowTest() {
    const std::string prefix("\0\0\x20\0\0", kMessagePrefixBytes);
    stream_id_ = 1;
    ReceiveInput(MakeCallHeaders(stream_id_, {{":path", "/query"}}) +
                     MakeHttp2Frame(NGHTTP2_DATA, 0, stream_id_, prefix),
                 {});
    credit_bytes_ -= prefix.size();
  }

  void ReceiveInput(const std::string& input, Duration time) {
    ASSERT_OK(session_->ReceiveBytes(input, TimePoint() + time));
    std::string output;
    ASSERT_OK(session_->TakeOutput(output, SIZE_MAX));
    for (std::string_view rest = output; !rest.empty();) {
      const auto* frame = reinterpret_cast<const uint8_t*>(rest.data());
      if (frame[3] == NGHTTP2_WINDOW_UPDATE && frame[8] == 0) {
        credit_bytes_ += frame[10] << 16 | frame[11] << 8 | frame[12];
      }
      rest.remove_prefix(9 + (frame[1] << 8 | frame[2]));
    }
  }

  // Sends `size_bytes`, rounded down to whole frames, which all arrive at `time`.
  void SendData(size_t size_bytes, Duration time) {
    for (size_t count = size_bytes / kFrameBytes; count > 0; --count) {
      ASSERT_GE(credit_bytes_, kFrameBytes);
      credit_bytes_ -= kFrameBytes;
      ReceiveInput(MakeHttp2Frame(NGHTTP2_DATA, 0, stream_id_, std::string(kFrameBytes, 'x')),
                   time);
    }
  }

  // What the connection's window permits the client to send.
  size_t credit_bytes_ = NGHTTP2_INITIAL_CONNECTION_WINDOW_SIZE;
};

TEST_F(SessionWindowTest, WindowGrowsWithinTwoLongRoundTrips) {
  for (int round = 1; round <= 2; ++round) SendData(credit_bytes_, round * 300ms);
  EXPECT_GT(credit_bytes_, 512 << 10);
}

TEST_F(SessionWindowTest, WindowGrowsWithALongRoundTripAndALimitedRate) {
  for (int round = 1; round <= 5; ++round) {
    const size_t part_bytes = credit_bytes_ / 4;
    for (int part = 0; part < 4; ++part) SendData(part_bytes, round * 300ms + part * 60ms);
  }
  EXPECT_GT(credit_bytes_, 512 << 10);
}

TEST_F(SessionWindowTest, WindowOfASlowLinkHoldsLessThanOneSecondOfData) {
  constexpr size_t kFramesPerSecond = 200;
  // A rate limiter passes a burst first.
  SendData(32 << 10, 1s);
  for (size_t index = 0; index < 5 * kFramesPerSecond; ++index) {
    SendData(kFrameBytes, 1s + index * Duration(1s) / kFramesPerSecond);
    ASSERT_LT(credit_bytes_, kFramesPerSecond * kFrameBytes);
  }
  EXPECT_GT(credit_bytes_, NGHTTP2_INITIAL_CONNECTION_WINDOW_SIZE);
}

// An expected failure; see docs/known-issues.md.
TEST_F(SessionWindowTest, NewConnectionAcceptsALargeUploadInOneRoundTrip) {
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(credit_bytes_, 1 << 20), "credit_bytes_");
}

TEST_F(SessionTest, UnreadResponsesAreBoundedAndCloseTheConnection) {
  v1::SearchResponse response;
  response.mutable_ids()->Resize(100'000, 0);
  for (int index = 0; index < 10; ++index) {
    StartCall({{":path", "/query"}});
    calls_.back().SendResponse(response);
  }
  EXPECT_THAT(TakeHeaders(), Contains(Pair("grpc-status", "8")));
  EXPECT_LT(budget_.GetUsedBytes(), kBudgetBytes);
  for (int tick = 0; tick < 4; ++tick) EXPECT_TRUE(session_->CheckProgress(true));
  EXPECT_FALSE(session_->CheckProgress(true));
}

TEST_F(SessionTest, PublicCallsCannotUseTheBudget) {
  for (int index = 0; index < 50; ++index) StartCall({{":path", "/public"}});
  EXPECT_EQ(calls_.size(), 31);
  EXPECT_EQ(budget_.GetUsedBytes(), 0);
  calls_.back().FinishCall(absl::OkStatus());
  TakeHeaders();
  EXPECT_TRUE(StartCall({{":path", "/public"}}).empty());
  EXPECT_TRUE(StartCall({{":path", "/query"}}).empty());
}

TEST_F(SessionTest, EndsEachStreamAtItsDeadline) {
  StartCall({{":path", "/watch"}, {"grpc-timeout", "2S"}});
  StartCall({{":path", "/watch"}, {"grpc-timeout", "1S"}});
  StartCall({{":path", "/watch"}});
  ASSERT_EQ(host_.wake_time, TimePoint(1s));
  session_->HandleTimer(host_.wake_time);
  EXPECT_THAT(TakeHeaders(), Contains(Pair("grpc-status", "4")));
  EXPECT_EQ(host_.wake_time, TimePoint(2s));
  EXPECT_TRUE(calls_[0].IsOpen() && !calls_[1].IsOpen() && calls_[2].IsOpen());
}

TEST_F(SessionTest, ResetAndDisconnectCancelCalls) {
  StartCall({{":path", "/query"}});
  StartCall({{":path", "/query"}});
  const std::array flags = {calls_[0].WatchCancellation(), calls_[1].WatchCancellation()};
  ASSERT_OK(session_->ReceiveBytes(
      MakeHttp2Frame(NGHTTP2_RST_STREAM, 0, 1, {0, 0, 0, NGHTTP2_CANCEL}), {}));
  EXPECT_TRUE(*flags[0] && !*flags[1]);
  session_.reset();
  EXPECT_TRUE(*flags[1]);
}

TEST_F(SessionTest, OnlyValidQueriesEarnReadingTime) {
  StartCall({{":path", "/query"}});
  EXPECT_EQ(session_->TakeQuerySurplus(), 1);
  StartCall({{":path", "/watch"}});
  StartCall({{":path", "/query"}});
  calls_.back().FinishCall(absl::InvalidArgumentError(""));
  EXPECT_EQ(session_->TakeQuerySurplus(), -2);
}

}  // namespace
}  // namespace lockstep::rpc
