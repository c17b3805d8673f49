// membership/member_test.cc runs the client against the bundled etcd.

#include "cluster/etcd/etcd_client.h"

#include <grpcpp/server_builder.h>

#include <thread>

#include "cluster/etcd/keys.h"
#include "common/testing/assertions.h"
#include "etcd/rpc.grpc.pb.h"

namespace lockstep::cluster {
namespace {

namespace etcd = etcdserverpb;

constexpr int64_t kRevision = 7;

// A member whose last write has kRevision, and whose role permits only keys with kKeyPrefix. Like
// releases after the bundled one, it reports no progress to a watch that starts at a later
// revision.
class IdleMember final : public etcd::KV::Service, public etcd::Watch::Service {
 public:
  IdleMember() {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    builder.RegisterService(static_cast<etcd::KV::Service*>(this));
    builder.RegisterService(static_cast<etcd::Watch::Service*>(this));
    server_ = builder.BuildAndStart();
  }

  std::string GetAddress() const { return fmt::format("127.0.0.1:{}", port_); }

  grpc::Status Range(grpc::ServerContext*, const etcd::RangeRequest* request,
                     etcd::RangeResponse* response) override {
    if (!is_available) return {grpc::StatusCode::UNAVAILABLE, "no leader"};
    if (!request->key().starts_with(kKeyPrefix))
      return {grpc::StatusCode::PERMISSION_DENIED, "permission denied"};
    response->mutable_header()->set_revision(kRevision);
    return grpc::Status::OK;
  }

  grpc::Status Watch(
      grpc::ServerContext*,
      grpc::ServerReaderWriter<etcd::WatchResponse, etcd::WatchRequest>* stream) override {
    ++watch_count;
    etcd::WatchRequest request;
    stream->Read(&request);
    const bool has_started = request.create_request().start_revision() <= kRevision;
    etcd::WatchResponse response;
    if (has_started) response.add_events()->mutable_kv()->set_mod_revision(kRevision);
    stream->Write(response);
    while (stream->Read(&request)) {
      ++progress_request_count;
      if (has_started) stream->Write({});
    }
    return grpc::Status::OK;
  }

  std::atomic<bool> is_available = true;
  std::atomic<int> watch_count = 0;
  std::atomic<int> progress_request_count = 0;

 private:
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

std::jthread StartIdleWatch(EtcdClient& client) {
  return std::jthread([&client](const std::stop_token& stop_token) {
    client.WatchPrefix(
        kKeyPrefix, stop_token, [](const EtcdListing&) {},
        [](const EtcdEntry& entry) { ADD_FAILURE() << "repeated revision " << entry.revision; });
  });
}

TEST(EtcdClientTest, IdleWatchStaysOpenAndRepeatsNoChange) {
  IdleMember member;
  EtcdClient client({member.GetAddress()}, {});
  const std::jthread watcher = StartIdleWatch(client);
  ASSERT_TRUE(WaitUntil([&] { return member.progress_request_count >= 6; }));
  EXPECT_EQ(member.watch_count, 1);
}

TEST(EtcdClientTest, WatchReturnsToAMemberThatPermitsOnlyTheKeyPrefix) {
  IdleMember first;
  IdleMember second;
  IdleMember& preferred = first.GetAddress() < second.GetAddress() ? first : second;
  preferred.is_available = false;
  EtcdClient client({first.GetAddress(), second.GetAddress()}, {}, EtcdPriority::kHigh);
  const std::jthread watcher = StartIdleWatch(client);
  ASSERT_TRUE(WaitUntil([&] { return first.watch_count + second.watch_count == 1; }));
  preferred.is_available = true;
  EXPECT_TRUE(WaitUntil([&] { return preferred.watch_count == 1; }));
}

}  // namespace
}  // namespace lockstep::cluster
