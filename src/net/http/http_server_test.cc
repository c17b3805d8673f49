#include "net/http/http_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <future>
#include <list>

#include "common/testing/assertions.h"
#include "net/listener/memory_budget.h"

namespace lockstep {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using Connection = boost::asio::ip::tcp::iostream;

class HttpServerTest : public testing::Test {
 protected:
  HttpServerTest() {
    const auto echo_body = [](const std::string& body, const HttpResponder& respond) {
      respond({.body = body});
    };
    const auto defer_response = [this](const std::string&, HttpResponder respond) {
      deferred_responder_.set_value(std::move(respond));
    };
    server_ =
        *HttpServer::Start({.routes = {{"POST", "/echo", "", echo_body},
                                       {"POST", "/private", "secret", echo_body},
                                       {"POST", "/write", "", defer_response, 0, /*is_write=*/true},
                                       {"GET", "/deferred", "", defer_response}},
                            .check_readiness = [] { return absl::UnknownError("loading"); },
                            .max_connection_count = 4});
  }

  Connection SendRequest(const std::string& request) const {
    Connection connection("127.0.0.1", std::to_string(server_->GetPort()));
    connection << request << std::flush;
    return connection;
  }

  static std::string ReadToEnd(Connection connection) {
    return {std::istreambuf_iterator<char>(connection), {}};
  }

  std::string ExchangeMessages(const std::string& request) const {
    return ReadToEnd(SendRequest(request));
  }

  std::promise<HttpResponder> deferred_responder_;
  std::unique_ptr<HttpServer> server_;
};

TEST_F(HttpServerTest, ServesBuiltInRoutesOnOneConnection) {
  EXPECT_THAT(
      ExchangeMessages("GET /healthz HTTP/1.1\r\n\r\nGET /metrics?x=1 HTTP/1.1\r\n\r\n"
                       "GET /readyz HTTP/1.0\r\n\r\n"),
      AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("lockstep_process_resident_bytes"),
            HasSubstr("HTTP/1.1 503"), EndsWith(R"({"code":"UNAVAILABLE","message":"loading"})")));
}

TEST_F(HttpServerTest, AcceptsATargetInAbsoluteForm) {
  const auto get_target = [&](const std::string& target) {
    return ExchangeMessages("GET " + target + " HTTP/1.0\r\n\r\n");
  };
  EXPECT_THAT(get_target("http://127.0.0.1:80/healthz"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(get_target("HTTPS://localhost/healthz?next=/a"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(get_target("http://localhost?next=/healthz"), HasSubstr(R"(no route for GET /")"));
  EXPECT_THAT(get_target("/http://localhost/healthz"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(ExchangeMessages("POST http://localhost/private HTTP/1.0\r\n\r\n"),
              StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpServerTest, AnswersExpectContinue) {
  EXPECT_THAT(ExchangeMessages(
                  "POST /echo HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nab"),
              AllOf(StartsWith("HTTP/1.1 100"), EndsWith("ab")));
}

TEST_F(HttpServerTest, ChecksTheTokenBeforeReadingTheBody) {
  EXPECT_THAT(ExchangeMessages("POST /private HTTP/1.1\r\nContent-Length: 9\r\n\r\n"),
              StartsWith("HTTP/1.1 401"));
  EXPECT_THAT(ExchangeMessages("POST /private HTTP/1.0\r\nAuthorization: Bearer secret\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, RefusesBadRequestsWhileASlowClientWaits) {
  const Connection slow_client = SendRequest("POST /echo HTTP/1.1\r\nContent-Le");
  EXPECT_THAT(ExchangeMessages("\x01\x02 junk\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ExchangeMessages("GET /\xff HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(ExchangeMessages("POST /echo HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, AnswersHeadWithoutABody) {
  EXPECT_THAT(ExchangeMessages("HEAD /healthz HTTP/1.0\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Content-Length: 3\r\n"),
                    HasSubstr("Date: "), EndsWith("\r\n\r\n")));
}

TEST_F(HttpServerTest, NamesTheAllowedMethodAndEncoding) {
  EXPECT_THAT(ExchangeMessages("GET /echo HTTP/1.0\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 405"), HasSubstr("Allow: POST\r\n")));
  EXPECT_THAT(ExchangeMessages("POST /echo HTTP/1.0\r\nContent-Encoding: gzip\r\n\r\n"),
              StartsWith("HTTP/1.1 415"));
}

TEST_F(HttpServerTest, LimitsAChunkedBody) {
  const std::string head =
      "POST /echo HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(ExchangeMessages(head + "1\r\na\r\n2\r\nbc\r\n0\r\n\r\n"), EndsWith("\r\n\r\nabc"));
  EXPECT_THAT(ExchangeMessages(head + "20000\r\n" + std::string(0x20000, 'a')),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, NewConnectionReplacesAnIdleOneAtTheLimit) {
  Connection waiting = SendRequest("GET /deferred HTTP/1.0\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  std::vector<Connection> idle_connections;
  idle_connections.reserve(10);
  for (int index = 0; index < 10; ++index) idle_connections.push_back(SendRequest(""));
  EXPECT_THAT(ExchangeMessages("GET /healthz HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(ReadToEnd(std::move(idle_connections.front())), "");
  respond({.body = "late"});
  EXPECT_THAT(ReadToEnd(std::move(waiting)), EndsWith("late"));
}

TEST_F(HttpServerTest, HalfClosedClientGetsTheResponseWithoutCancellation) {
  Connection connection = SendRequest("GET /deferred HTTP/1.1\r\ntraceparent: abc\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  EXPECT_EQ(respond.traceparent, "abc");
  connection.socket().shutdown(boost::asio::socket_base::shutdown_send);
  // The server sends this byte once it has read the end of the input.
  connection.expires_after(std::chrono::seconds(30));
  EXPECT_EQ(connection.peek(), 'H');
  EXPECT_FALSE(*respond.is_cancelled);
  respond({.body = "late"});
  EXPECT_THAT(ReadToEnd(std::move(connection)),
              AllOf(StartsWith("HTTP/1.1 200 OK\r\n"), EndsWith("late")));
}

TEST_F(HttpServerTest, ClosedClientCancelsTheCall) {
  Connection connection = SendRequest("GET /deferred HTTP/1.1\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  EXPECT_FALSE(*respond.is_cancelled);
  connection.close();
  EXPECT_TRUE(WaitUntil([&] { return respond.is_cancelled->load(); }));
  respond({.body = "late"});
}

TEST_F(HttpServerTest, WriteWhoseResponseExceedsTheBudgetMayHaveBeenApplied) {
  Connection connection = SendRequest("POST /write HTTP/1.0\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  std::list<MemoryReservation> reservations;
  for (size_t size_bytes = MemoryBudget::GetProcessBudget().GetLimitBytes();
       size_bytes >= MemoryReservation::kUnitBytes; size_bytes /= 2) {
    reservations.emplace_back().Resize(size_bytes).IgnoreError();
  }
  respond({.body = std::string(1 << 20, 'x')});
  EXPECT_THAT(ReadToEnd(std::move(connection)),
              AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("may have been applied")));
}

TEST_F(HttpServerTest, RespondsFromAnotherThread) {
  Connection connection = SendRequest("GET /deferred HTTP/1.0\r\n\r\n");
  deferred_responder_.get_future().get()({.body = "late"});
  EXPECT_THAT(ReadToEnd(std::move(connection)), EndsWith("late"));
}

TEST_F(HttpServerTest, ResponderOutlivesTheServer) {
  Connection connection = SendRequest("GET /deferred HTTP/1.0\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  server_.reset();
  respond({.body = "late"});
  EXPECT_EQ(ReadToEnd(std::move(connection)), "");
}

}  // namespace
}  // namespace lockstep
