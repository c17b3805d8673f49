#include "net/grpc.h"

#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <grpcpp/health_check_service_interface.h>

#include <cstdlib>

namespace lockstep {
namespace {

constexpr int kMaxRequestBytes = 4 << 20;
constexpr int kMaxStreamCount = 128;
// Each running call has a thread. Further calls fail with RESOURCE_EXHAUSTED.
constexpr int kMaxThreadCount = 256;
constexpr size_t kMaxBufferBytes = 256 << 20;
constexpr int kKeepaliveIntervalMs = 10'000;
constexpr int kKeepaliveTimeoutMs = 10'000;

// gRPC takes these settings from the environment only, and reads them when it initializes.
[[maybe_unused]] const bool kIsEnvironmentSet = [] {
  // While no call is in progress, only the backup poller completes a reconnection (default: 5 s).
  setenv("GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS", "100", /*overwrite=*/0);
  // The default resolver queries DNS even for a name in /etc/hosts, and waits 10 s for an answer.
  setenv("GRPC_DNS_RESOLVER", "native", /*overwrite=*/0);
  return true;
}();

std::shared_ptr<grpc::ServerCredentials> MakeServerCredentials(const Security& security,
                                                               Audience audience) {
  if (security.certificate.empty()) return grpc::InsecureServerCredentials();
  grpc::SslServerCredentialsOptions options(
      audience == Audience::kCluster ? GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY
                                     : GRPC_SSL_DONT_REQUEST_CLIENT_CERTIFICATE);
  options.pem_root_certs = security.certificate_authority;
  options.pem_key_cert_pairs.push_back({security.private_key, security.certificate});
  return grpc::SslServerCredentials(options);
}

}  // namespace

absl::StatusOr<GrpcServer> StartGrpcServer(
    const Address& address, const Security& security, Audience audience,
    const std::function<void(grpc::ServerBuilder&)>& configure) {
  grpc::EnableDefaultHealthCheckService(true);
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  grpc::ServerBuilder builder;
  int port = 0;
  builder.AddListeningPort(FormatAddress(address), MakeServerCredentials(security, audience),
                           &port);
  builder.SetMaxReceiveMessageSize(kMaxRequestBytes);
  // The library applies the size limit only after it has decompressed the whole message.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder.SetResourceQuota(
      grpc::ResourceQuota().SetMaxThreads(kMaxThreadCount).Resize(kMaxBufferBytes));
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, kMaxStreamCount);
  // gRPC's default lets a second process bind the port and take part of the connections.
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  // gRPC's default closes a connection that pings more often than every 5 minutes.
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  configure(builder);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (server == nullptr) {
    return absl::UnavailableError(fmt::format("cannot serve gRPC on {}", FormatAddress(address)));
  }
  return GrpcServer{std::move(server), static_cast<uint16_t>(port)};
}

void StopGrpcServer(grpc::Server& server, Duration grace_period) {
  server.Shutdown(std::chrono::system_clock::now() + grace_period);
}

std::shared_ptr<grpc::Channel> CreateChannel(const std::string& address, const Security& security,
                                             grpc::ChannelArguments arguments,
                                             KeepaliveOptions keepalive) {
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  // Callers retry on another server, which gRPC's transparent retry on one channel cannot do.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 800);
  // Despite its name, this is the timeout of one connection attempt (default: 20 s).
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 3000);
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, keepalive.interval_ms);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, keepalive.timeout_ms);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  const auto credentials = security.certificate_authority.empty()
                               ? grpc::InsecureChannelCredentials()
                               : grpc::SslCredentials({security.certificate_authority,
                                                       security.private_key, security.certificate});
  return grpc::CreateCustomChannel(address, credentials, arguments);
}

void PrepareCall(grpc::ClientContext& context, Duration timeout, const std::string& token) {
  // A monotonic deadline is unaffected by a step of the wall clock.
  context.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                    gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN)));
  if (!token.empty()) context.AddMetadata("authorization", "Bearer " + token);
}

grpc::Status ToGrpcStatus(const absl::Status& status) {
  // The message travels percent-encoded in a header, and clients refuse headers above 8 KiB.
  constexpr size_t kMaxStatusMessageBytes = 2048;
  return {static_cast<grpc::StatusCode>(status.code()),
          std::string(status.message().substr(0, kMaxStatusMessageBytes))};
}

absl::Status FromGrpcStatus(const grpc::Status& status) {
  return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
}

}  // namespace lockstep
