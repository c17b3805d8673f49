#include "cluster/etcd/etcd_client.h"

#include <spdlog/spdlog.h>

#include <set>
#include <thread>

#include "absl/random/random.h"
#include "cluster/etcd/keys.h"
#include "cluster/peer_service.h"
#include "common/metrics.h"
#include "common/process.h"
#include "etcd/rpc.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep::cluster {
namespace {

namespace etcd = etcdserverpb;
using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 1s;
constexpr Duration kProgressInterval = 500ms;
constexpr Duration kWatchSilenceTimeout = 2s;
// A watch that lasts this long resets the backoff.
constexpr Duration kStableWatchDuration = 10s;
constexpr Duration kFailbackInterval = 10s;
constexpr Duration kRefusalLogInterval = 10s;

// Makes a member that has lost its leader fail the call, and end a watch, instead of waiting.
void RequireLeader(grpc::ClientContext& context) { context.AddMetadata("hasleader", "true"); }

// The least key above every key that starts with `prefix`, which ends in an ASCII character.
std::string GetRangeEnd(std::string prefix) {
  ++prefix.back();
  return prefix;
}

EtcdEntry TakeEntry(etcd::KeyValue& pair) {
  return {.key = std::move(*pair.mutable_key()),
          .value = std::move(*pair.mutable_value()),
          .revision = pair.mod_revision(),
          .lease_id = pair.lease()};
}

// Returns whether etcd decided the request, so that another member would give the same answer.
bool IsDecided(const grpc::Status& status) {
  return status.ok() || status.error_code() == grpc::StatusCode::NOT_FOUND ||
         status.error_code() == grpc::StatusCode::INVALID_ARGUMENT ||
         status.error_code() == grpc::StatusCode::OUT_OF_RANGE;
}

// Callers treat the error as an outage and retry silently, but only an operator can free etcd's
// space.
void LogRefusal(const grpc::Status& status) {
  static std::atomic<TimePoint> next_log_time = TimePoint::min();
  if (Clock::now() < next_log_time.load()) return;
  next_log_time = Clock::now() + kRefusalLogInterval;
  spdlog::error("etcd refuses a request: {}", status.error_message());
}

size_t ChooseMember(EtcdPriority priority, size_t member_count) {
  if (priority == EtcdPriority::kHigh || member_count < 2) return 0;
  const size_t first_index = priority == EtcdPriority::kLow ? 1 : 0;
  return absl::Uniform<size_t>(absl::BitGen(), first_index, member_count);
}

// Delivers the changes after `listed_revision`. Returns when the stream breaks or stays silent, or
// when `stop_token` is stopped.
void FollowChanges(etcd::Watch::Stub& stub, const std::string& prefix, int64_t listed_revision,
                   const std::stop_token& stop_token,
                   const std::function<void(EtcdEntry)>& on_change) {
  grpc::ClientContext context;
  RequireLeader(context);
  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  const auto stream = stub.Watch(&context);
  etcd::WatchRequest request;
  request.mutable_create_request()->set_key(prefix);
  request.mutable_create_request()->set_range_end(GetRangeEnd(prefix));
  // etcd ignores the progress requests of a watch whose start revision it has not reached
  // (https://github.com/etcd-io/etcd/pull/20229), so the watch repeats `listed_revision`.
  request.mutable_create_request()->set_start_revision(listed_revision);
  stream->Write(request);

  // A paused or partitioned member keeps its connection open. Progress requests reveal that in
  // 2 s, whereas etcd permits keepalive pings only every 5 s.
  std::atomic<TimePoint> last_response_time = Clock::now();
  std::jthread prober([&](const std::stop_token& prober_token) {
    request.mutable_progress_request();
    while (SleepFor(kProgressInterval, prober_token) &&
           Clock::now() - last_response_time.load() < kWatchSilenceTimeout &&
           stream->Write(request)) {
    }
    context.TryCancel();
  });
  for (etcd::WatchResponse response; stream->Read(&response) && !response.canceled();) {
    for (etcd::Event& event : *response.mutable_events()) {
      if (event.kv().mod_revision() <= listed_revision) continue;
      EtcdEntry entry = TakeEntry(*event.mutable_kv());
      entry.deleted = event.type() == etcd::Event::DELETE;
      on_change(std::move(entry));
    }
    last_response_time = Clock::now();
  }
  context.TryCancel();
  prober = {};
  stream->Finish();
}

}  // namespace

struct EtcdClient::Endpoint {
  std::string address;
  std::shared_ptr<grpc::Channel> channel;
  etcd::KV::Stub keys{channel};
  etcd::Lease::Stub leases{channel};
  etcd::Watch::Stub watches{channel};
  etcd::Maintenance::Stub maintenance{channel};
};

EtcdClient::EtcdClient(const std::vector<std::string>& endpoints, const Security& security,
                       EtcdPriority priority)
    : security_(security),
      priority_(priority),
      preferred_index_(ChooseMember(priority, endpoints.size())),
      current_index_(preferred_index_) {
  LOCKSTEP_CHECK(!endpoints.empty());
  for (const std::string& address : std::multiset(endpoints.begin(), endpoints.end())) {
    endpoints_.push_back(std::make_unique<Endpoint>(address, CreateChannel(address, security)));
  }
}

EtcdClient::~EtcdClient() = default;

template <typename Call>
absl::Status EtcdClient::CallAnyMember(const Call& call) {
  const size_t first_index = current_index_;
  std::vector<std::string> errors;
  for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
    const size_t index = (first_index + attempt) % endpoints_.size();
    grpc::ClientContext context;
    PrepareCall(context, kCallTimeout);
    RequireLeader(context);
    const grpc::Status status = call(*endpoints_[index], context);
    if (IsDecided(status)) {
      current_index_ = index;
      return AddContext(FromGrpcStatus(status), "etcd");
    }
    if (status.error_code() == grpc::StatusCode::RESOURCE_EXHAUSTED) LogRefusal(status);
    errors.push_back(fmt::format("{}: {}", endpoints_[index]->address, status.error_message()));
  }
  GetCounter("lockstep_etcd_failed_calls_total", "Calls that no etcd member answered.").Increment();
  return absl::UnavailableError(fmt::format("etcd is unavailable ({})", fmt::join(errors, "; ")));
}

absl::StatusOr<EtcdListing> EtcdClient::ListPrefix(const std::string& prefix) {
  return ReadRange(prefix, GetRangeEnd(prefix));
}

absl::StatusOr<EtcdEntry> EtcdClient::ReadKey(const std::string& key) {
  LOCKSTEP_ASSIGN_OR_RETURN(EtcdListing listing, ReadRange(key, ""));
  if (listing.entries.empty()) return absl::NotFoundError("etcd has no key " + key);
  return std::move(listing.entries.front());
}

absl::StatusOr<EtcdListing> EtcdClient::ReadRange(const std::string& key,
                                                  const std::string& range_end) {
  etcd::RangeRequest request;
  request.set_key(key);
  request.set_range_end(range_end);
  etcd::RangeResponse response;
  LOCKSTEP_RETURN_IF_ERROR(CallAnyMember([&](Endpoint& endpoint, grpc::ClientContext& context) {
    return endpoint.keys.Range(&context, request, &response);
  }));
  EtcdListing listing{.revision = response.header().revision()};
  for (etcd::KeyValue& pair : *response.mutable_kvs()) listing.entries.push_back(TakeEntry(pair));
  return listing;
}

absl::StatusOr<int64_t> EtcdClient::PutAllIf(const std::vector<EtcdCondition>& conditions,
                                             std::span<const EtcdEntry> entries) {
  etcd::TxnRequest request;
  for (const EtcdCondition& condition : conditions) {
    etcd::Compare& compare = *request.add_compare();
    compare.set_target(etcd::Compare::MOD);
    compare.set_key(condition.key);
    compare.set_mod_revision(condition.revision);
  }
  for (const EtcdEntry& entry : entries) {
    etcd::PutRequest& put = *request.add_success()->mutable_request_put();
    put.set_key(entry.key);
    put.set_value(entry.value);
    put.set_lease(entry.lease_id);
  }
  etcd::TxnResponse response;
  LOCKSTEP_RETURN_IF_ERROR(CallAnyMember([&](Endpoint& endpoint, grpc::ClientContext& context) {
    return endpoint.keys.Txn(&context, request, &response);
  }));
  if (!response.succeeded()) {
    return absl::FailedPreconditionError(
        fmt::format("etcd: a condition of the write of {} does not hold", entries.front().key));
  }
  return response.header().revision();
}

absl::StatusOr<int64_t> EtcdClient::GrantLease(std::chrono::seconds time_to_live) {
  etcd::LeaseGrantRequest request;
  request.set_ttl(time_to_live.count());
  etcd::LeaseResponse response;
  LOCKSTEP_RETURN_IF_ERROR(CallAnyMember([&](Endpoint& endpoint, grpc::ClientContext& context) {
    return endpoint.leases.LeaseGrant(&context, request, &response);
  }));
  return response.id();
}

absl::Status EtcdClient::RenewLease(int64_t lease_id) {
  etcd::LeaseRequest request;
  request.set_id(lease_id);
  etcd::LeaseResponse response;
  LOCKSTEP_RETURN_IF_ERROR(CallAnyMember([&](Endpoint& endpoint, grpc::ClientContext& context) {
    const auto stream = endpoint.leases.LeaseKeepAlive(&context);
    stream->Write(request);
    // etcd may end the stream without a response if the client closes its side first.
    if (!stream->Read(&response)) {
      const grpc::Status status = stream->Finish();
      return grpc::Status(grpc::StatusCode::UNAVAILABLE, status.error_message());
    }
    stream->WritesDone();
    stream->Finish();
    return grpc::Status::OK;
  }));
  if (response.ttl() > 0) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("etcd: lease {:x} has expired", lease_id));
}

absl::Status EtcdClient::RevokeLease(int64_t lease_id) {
  etcd::LeaseRequest request;
  request.set_id(lease_id);
  etcd::LeaseResponse response;
  const absl::Status status = CallAnyMember([&](Endpoint& endpoint, grpc::ClientContext& context) {
    return endpoint.leases.LeaseRevoke(&context, request, &response);
  });
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

std::vector<EtcdMemberStatus> EtcdClient::CheckMembers() {
  std::vector<EtcdMemberStatus> members;
  for (const std::unique_ptr<Endpoint>& endpoint : endpoints_) {
    grpc::ClientContext context;
    PrepareCall(context, kCallTimeout);
    etcd::StatusResponse response;
    const bool has_answered = endpoint->maintenance.Status(&context, {}, &response).ok();
    members.push_back({endpoint->address, has_answered
                                              ? fmt::to_string(fmt::join(response.errors(), "; "))
                                              : "no answer"});
  }
  return members;
}

bool EtcdClient::IsPreferredMemberAvailable() {
  grpc::ClientContext context;
  PrepareCall(context, kCallTimeout);
  RequireLeader(context);
  etcd::RangeRequest request;
  request.set_key(kKeyPrefix);
  etcd::RangeResponse response;
  return endpoints_[preferred_index_]->keys.Range(&context, request, &response).ok();
}

absl::StatusOr<internal::RoutingTable> EtcdClient::FetchPeerTable(const std::string& peer_address) {
  return cluster::FetchPeerTable(peer_address, security_);
}

void EtcdClient::WatchPrefix(const std::string& prefix, const std::stop_token& stop_token,
                             const std::function<void(EtcdListing)>& on_listing,
                             const std::function<void(EtcdEntry)>& on_change) {
  bool was_reachable = true;
  Backoff backoff = MakeBackoff();
  do {
    absl::StatusOr<EtcdListing> listing = ListPrefix(prefix);
    if (was_reachable && !listing.ok()) spdlog::warn("watch of {}: {}", prefix, listing.status());
    if (!was_reachable && listing.ok()) spdlog::info("watch of {}: etcd is available", prefix);
    was_reachable = listing.ok();
    if (!listing.ok()) continue;
    const int64_t listed_revision = listing->revision;
    on_listing(*std::move(listing));
    const size_t index = current_index_;
    std::stop_source end_of_watch;
    const std::stop_callback end_on_stop(stop_token, [&] { end_of_watch.request_stop(); });
    const auto fail_back = [&](const std::stop_token& failback_token) {
      while (SleepFor(kFailbackInterval, failback_token)) {
        if (!IsPreferredMemberAvailable()) continue;
        current_index_ = preferred_index_;
        end_of_watch.request_stop();
        return;
      }
    };
    const std::jthread failback = priority_ == EtcdPriority::kNone || index == preferred_index_
                                      ? std::jthread()
                                      : std::jthread(fail_back);
    const TimePoint start_time = Clock::now();
    FollowChanges(endpoints_[index]->watches, prefix, listed_revision, end_of_watch.get_token(),
                  on_change);
    if (Clock::now() - start_time >= kStableWatchDuration) backoff.Reset();
  } while (SleepFor(ChooseRetryDelay(backoff), stop_token));
}

}  // namespace lockstep::cluster
