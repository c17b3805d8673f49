#include "net/frames/frame_connection.h"

#include <google/protobuf/wrappers.pb.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <optional>

#include "common/testing/assertions.h"
#include "net/socket.h"

namespace lockstep::frames {
namespace {

using namespace std::chrono_literals;
using google::protobuf::BytesValue;

BytesValue MakeMessage(std::string text) {
  BytesValue message;
  message.set_value(std::move(text));
  return message;
}

std::string TakeText(BIO* bio) {
  char* text = nullptr;
  const size_t size_bytes = BIO_get_mem_data(bio, &text);
  std::string copy(text, size_bytes);
  BIO_free(bio);
  return copy;
}

// Returns a self-signed certificate for `ip_address` that is also its own authority.
Security MakeSecurity(const std::string& ip_address) {
  EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
  X509* certificate = X509_new();
  X509_set_version(certificate, X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("test"), -1,
                             -1, 0);
  X509_set_issuer_name(certificate, name);
  X509_set_pubkey(certificate, key);
  X509_EXTENSION* extension =
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, ("IP:" + ip_address).c_str());
  X509_add_ext(certificate, extension, -1);
  X509_sign(certificate, key, nullptr);
  BIO* certificate_text = BIO_new(BIO_s_mem());
  BIO* key_text = BIO_new(BIO_s_mem());
  PEM_write_bio_X509(certificate_text, certificate);
  PEM_write_bio_PrivateKey(key_text, key, nullptr, nullptr, 0, nullptr, nullptr);
  X509_EXTENSION_free(extension);
  X509_free(certificate);
  EVP_PKEY_free(key);
  const std::string pem = TakeText(certificate_text);
  return {.certificate = pem, .private_key = TakeText(key_text), .certificate_authority = pem};
}

// One end of a connection, and what its handlers have seen.
struct Endpoint {
  ConnectionOptions options;
  std::shared_ptr<FrameConnection> connection;
  std::vector<std::string> texts;
  std::optional<absl::Status> close_status;
  bool echoes = false;
  int flush_count = 0;

  ConnectionHandlers MakeHandlers() {
    return {
        .on_frame =
            [this](std::string_view payload) {
              BytesValue message;
              EXPECT_TRUE(message.ParseFromString(std::string(payload)));
              texts.push_back(message.value());
              if (echoes) connection->SendFrame(message);
            },
        .on_flush = [this] { connection->SendFrame(MakeMessage(std::to_string(++flush_count))); },
        .on_close = [this](const absl::Status& status) { close_status = status; }};
  }
};

class FrameConnectionTest : public testing::Test {
 protected:
  void ConnectClient(const std::string& host = "127.0.0.1") {
    client_.connection =
        FrameConnection::Connect(context_, {host, port_}, client_.options, client_.MakeHandlers());
  }

  void ConnectBoth(const std::string& host = "127.0.0.1") {
    acceptor_.async_accept([this](boost::system::error_code, boost::asio::ip::tcp::socket socket) {
      server_.connection =
          FrameConnection::Accept(std::move(socket), server_.options, server_.MakeHandlers());
    });
    ConnectClient(host);
  }

  void UseTls(const Security& server_security, const Security& client_security) {
    server_.options.tls_context = MakeServerTlsContext(server_security, Audience::kCluster).value();
    client_.options.tls_context = MakeClientTlsContext(client_security).value();
  }

  template <typename Condition>
  bool RunUntil(Condition condition) {
    return WaitUntil([&] {
      context_.restart();
      context_.poll();
      return static_cast<bool>(condition());
    });
  }

  void ExpectEcho() {
    const std::vector<std::string> texts = {"first", std::string(3 << 20, 'x'), "", "last"};
    for (const std::string& text : texts) client_.connection->SendFrame(MakeMessage(text));
    ASSERT_TRUE(RunUntil([&] { return client_.texts.size() == texts.size(); }));
    EXPECT_EQ(client_.texts, texts);
    EXPECT_EQ(client_.connection->GetBufferedBytes(), 0);
  }

  boost::asio::io_context context_{1};
  boost::asio::ip::tcp::acceptor acceptor_ = OpenAcceptor(context_, {}).value();
  uint16_t port_ = acceptor_.local_endpoint().port();
  Endpoint client_;
  Endpoint server_{.echoes = true};
};

TEST_F(FrameConnectionTest, FramesSentBeforeOpeningArriveInOrder) {
  ConnectBoth("localhost");
  ExpectEcho();
}

TEST_F(FrameConnectionTest, FlushRequestsOfOneTurnCoalesce) {
  ConnectBoth();
  for (size_t turn = 1; turn <= 2; ++turn) {
    for (int i = 0; i < 5; ++i) client_.connection->RequestFlush();
    ASSERT_TRUE(RunUntil([&] { return client_.texts.size() >= turn; }));
  }
  EXPECT_THAT(client_.texts, testing::ElementsAre("1", "2"));
}

TEST_F(FrameConnectionTest, RefusedConnectionIsReported) {
  acceptor_.close();
  ConnectClient();
  ASSERT_TRUE(RunUntil([&] { return client_.close_status; }));
  EXPECT_THAT(*client_.close_status, HasError(absl::StatusCode::kUnavailable, "connect"));
}

TEST_F(FrameConnectionTest, CloseNotifiesOnlyThePeer) {
  ConnectBoth();
  ASSERT_TRUE(RunUntil([&] { return server_.connection; }));
  server_.connection->Close();
  ASSERT_TRUE(RunUntil([&] { return client_.close_status; }));
  EXPECT_FALSE(server_.close_status);
  const std::weak_ptr<FrameConnection> released = std::exchange(server_.connection, nullptr);
  EXPECT_TRUE(released.expired());
}

TEST_F(FrameConnectionTest, OversizedFrameClosesTheReceiver) {
  server_.options.max_frame_bytes = 100;
  ConnectBoth();
  client_.connection->SendFrame(MakeMessage(std::string(200, 'x')));
  ASSERT_TRUE(RunUntil([&] { return server_.close_status; }));
  EXPECT_THAT(*server_.close_status, HasError(absl::StatusCode::kResourceExhausted, "100 bytes"));
}

TEST_F(FrameConnectionTest, PeerThatDoesNotReadIsDropped) {
  client_.options.max_output_bytes = 1 << 20;
  ConnectClient();
  ASSERT_TRUE(RunUntil([&] {
    client_.connection->SendFrame(MakeMessage(std::string(256 << 10, 'x')));
    return client_.close_status;
  }));
  EXPECT_THAT(*client_.close_status, HasError(absl::StatusCode::kResourceExhausted, "not read"));
}

TEST_F(FrameConnectionTest, PausedPeerIsDetected) {
  client_.options.silence_timeout = 50ms;
  ConnectClient();
  ASSERT_TRUE(RunUntil([&] { return client_.close_status; }));
  EXPECT_THAT(*client_.close_status, HasError(absl::StatusCode::kDeadlineExceeded, "50ms"));
}

TEST_F(FrameConnectionTest, PingsKeepAnIdleConnectionOpenAcrossALocalPause) {
  client_.options.silence_timeout = server_.options.silence_timeout = 50ms;
  ConnectBoth();
  ASSERT_TRUE(RunUntil([&] { return !client_.texts.empty(); }));
  std::this_thread::sleep_for(200ms);
  ASSERT_TRUE(RunUntil([&] { return client_.texts.size() >= 10 || client_.close_status; }));
  EXPECT_FALSE(client_.close_status);
}

TEST_F(FrameConnectionTest, MutualTlsCarriesFrames) {
  const Security security = MakeSecurity("127.0.0.1");
  UseTls(security, security);
  ConnectBoth();
  ExpectEcho();
}

TEST_F(FrameConnectionTest, CertificateOfAnotherHostIsRefused) {
  const Security security = MakeSecurity("127.0.0.2");
  UseTls(security, security);
  ConnectBoth();
  ASSERT_TRUE(RunUntil([&] { return client_.close_status; }));
  EXPECT_THAT(*client_.close_status, HasError(absl::StatusCode::kUnavailable, "verify failed"));
}

TEST_F(FrameConnectionTest, ClientWithoutCertificateIsRefused) {
  const Security security = MakeSecurity("127.0.0.1");
  UseTls(security, {.certificate_authority = security.certificate_authority});
  ConnectBoth();
  client_.connection->SendFrame(MakeMessage("unauthenticated"));
  ASSERT_TRUE(RunUntil([&] { return server_.close_status; }));
  EXPECT_TRUE(server_.texts.empty());
}

}  // namespace
}  // namespace lockstep::frames
