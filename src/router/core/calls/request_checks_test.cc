// The limits of a request, and which error a call reports.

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

TEST(RequestChecksTest, OnlyL2AcceptsATinyVector) {
  FakeCluster cluster;
  v1::SearchRequest request = MakeRequest(1);
  request.mutable_vectors(0)->set_values(0, 1e-20F);
  for (const std::string metric : {"dot", "cosine", "l2"}) {
    cluster.table.mutable_active()->set_metric(metric);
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

}  // namespace
}  // namespace lockstep::router
