// The limits of a request, and which error a call reports.

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "router/core/calls/call_cost.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using absl::StatusCode;

v1::SearchRequest MakeItemRequest(uint64_t item_id) {
  v1::SearchRequest request;
  request.set_k(1);
  request.set_item_id(item_id);
  return request;
}

TEST(RequestChecksTest, EveryStringHasALengthLimit) {
  const std::string text(kMaxRequestStringBytes + 1, ' ');
  std::vector requests(5, MakeItemRequest(1));
  requests[0].clear_item_id();
  requests[0].set_string_item_id(text);
  requests[1].add_exclude_string_ids(text);
  requests[2].add_return_attributes(text);
  requests[3].mutable_filter()->add_ranges()->set_attribute(text);
  requests[4].mutable_group_limit()->set_attribute(text);
  requests[4].mutable_group_limit()->set_max_count(1);
  for (const v1::SearchRequest& request : requests) {
    EXPECT_THAT(ValidateRequest(request), HasError(StatusCode::kInvalidArgument, "1025 bytes"));
  }
}

TEST(RequestChecksTest, LongTagsMakeABulkCall) {
  v1::SearchRequest request = MakeRequest(1);
  for (int tag = 0; tag < 100; ++tag) request.mutable_filter()->add_any_of("short");
  EXPECT_LE(EstimateRequestCost(request), kMaxOrdinaryCallCost);
  for (std::string& tag : *request.mutable_filter()->mutable_any_of()) tag.resize(kMaxTagBytes);
  EXPECT_GT(EstimateRequestCost(request), kMaxOrdinaryCallCost);
}

TEST(RequestChecksTest, RefusesAnEmptyTagGroup) {
  FakeCluster cluster;
  v1::SearchRequest request = MakeRequest(1);
  request.mutable_filter()->add_any_of_groups()->add_tags("a");
  request.mutable_filter()->add_any_of_groups();
  EXPECT_THAT(cluster.RunSearch(request), HasError(StatusCode::kInvalidArgument, "without tags"));
}

TEST(RequestChecksTest, OnlyL2AcceptsATinyVector) {
  FakeCluster cluster;
  v1::SearchRequest request = MakeRequest(1);
  request.mutable_vectors(0)->set_values(0, 1e-20F);
  for (const std::string metric : {"dot", "cosine", "l2"}) {
    EditActive(cluster.table).set_metric(metric);
    cluster.PublishTable();
    EXPECT_EQ(cluster.RunSearch(request).status().code(),
              metric == "l2" ? StatusCode::kOk : StatusCode::kInvalidArgument);
  }
}

TEST(RequestChecksTest, BatchNamesItsFirstFailedRequestThoughALaterOneFailsSooner) {
  for (const size_t request_count : {3, 300}) {
    FakeCluster cluster;
    std::vector requests(request_count, MakeRequest(1));
    requests[1] = MakeItemRequest(7);
    requests[2].add_return_attributes("absent");
    EXPECT_THAT(cluster.WaitForCall(cluster.StartCall(requests)).status,
                HasError(StatusCode::kNotFound, "requests[1]"));
  }
}

TEST(RequestChecksTest, BatchWithoutATimeoutEndsAfterFiveMinutes) {
  FakeCluster cluster;
  cluster.transmit_frame = [](NodeIndex, bool, TimePoint now) {
    return now + std::chrono::milliseconds(400);
  };
  // The batches share a window of 7 such requests.
  const std::vector requests(400, MakeRequest(10'000));
  for (int count = 0; count < 8; ++count) cluster.StartCall(requests);
  const CallResult& result = cluster.WaitForCall(cluster.StartCall(requests));
  EXPECT_THAT(result.status, HasError(StatusCode::kDeadlineExceeded, ""));
  EXPECT_EQ(result.latency, std::chrono::minutes(5));
}

// Requests that fail in different stages: validation, the choice of a version, the start of the
// query, its lookup and its timeout.
std::vector<std::pair<v1::SearchRequest, StatusCode>> ListFailingRequests() {
  std::vector requests(4, MakeRequest(1));
  requests[0].mutable_vectors(0)->add_values(1);
  requests[1].set_min_epoch(9);
  requests[2].add_return_attributes("absent");
  requests[3].set_timeout_ms(1);
  return {{MakeRequest(0), StatusCode::kInvalidArgument},
          {MakeRequest(1, "unknown"), StatusCode::kFailedPrecondition},
          {requests[0], StatusCode::kInvalidArgument},
          {requests[1], StatusCode::kUnavailable},
          {requests[2], StatusCode::kInvalidArgument},
          {MakeItemRequest(7), StatusCode::kNotFound},
          {requests[3], StatusCode::kDeadlineExceeded}};
}

TEST(RequestChecksTest, BatchNamesItsFirstFailedRequestForEveryPairOfErrors) {
  for (const size_t request_count : {4, 300}) {
    for (const auto& [first_request, first_code] : ListFailingRequests()) {
      for (const auto& [second_request, second_code] : ListFailingRequests()) {
        FakeCluster cluster;
        std::vector requests(request_count, MakeRequest(1));
        requests[1] = first_request;
        requests[request_count - 1] = second_request;
        EXPECT_THAT(cluster.WaitForCall(cluster.StartCall(requests)).status,
                    HasError(first_code, "requests[1]"))
            << request_count << " requests, the last with code " << second_code;
      }
    }
  }
}

}  // namespace
}  // namespace lockstep::router
