#include "router/testing/fake_cluster.h"

#include <algorithm>
#include <numeric>

#include "cluster/testing/default_alias.h"
#include "query/batch_frames.h"

namespace lockstep::router {

FakeCluster::FakeCluster(const Layout& layout, const EngineOptions& options)
    : engine(options, *this),
      nodes(layout.zone_count * layout.nodes_per_zone),
      random(options.seed),
      layout_(layout) {
  for (size_t node = 0; node < nodes.size(); ++node) {
    internal::NodeEntry& entry = *table.add_nodes();
    entry.set_name(fmt::format("node-{}", node));
    entry.set_query_address(entry.name());
    entry.set_zone(fmt::to_string(node / layout.nodes_per_zone));
  }
  if (layout.is_server) engine.SetLocalAddress(table.nodes(layout.local_node).query_address());
  ActivateVersion(AddVersion("v1", "a"));
  AdvanceTime(kRoundTrip);
}

internal::VersionEntry FakeCluster::AddVersion(const std::string& name, const std::string& space) {
  internal::VersionEntry version;
  version.set_name(name);
  version.set_space(space);
  version.set_dimension(1);
  version.mutable_manifest()->set_digest(name);
  items[name].resize(layout_.shard_count);
  for (uint32_t shard = 0; shard < layout_.shard_count; ++shard) {
    version.add_segments()->set_digest(fmt::format("{}/{}", name, shard));
    for (uint32_t row = 0; row < layout_.rows_per_shard; ++row) {
      // Few distinct scores, so that ties cross shards.
      items[name][shard].push_back({random(), static_cast<float>(random() % 100)});
    }
  }
  prepared_versions[name] = std::make_shared<PreparedVersion>(
      std::vector<uint64_t>(layout_.shard_count, layout_.rows_per_shard));

  std::vector<int> shards(layout_.shard_count);
  std::iota(shards.begin(), shards.end(), 0);
  for (uint32_t zone = 0; zone < layout_.zone_count; ++zone) {
    std::ranges::shuffle(shards, random);
    for (size_t position = 0; position < shards.size(); ++position) {
      const size_t node = zone * layout_.nodes_per_zone + position % layout_.nodes_per_zone;
      internal::Assignment& assignment = *table.mutable_nodes(node)->add_assignments();
      assignment.set_segment_digest(version.segments(shards[position]).digest());
      assignment.set_routable(true);
    }
  }
  return version;
}

void FakeCluster::ActivateVersion(internal::VersionEntry version) {
  table.set_epoch(table.epoch() + 1);
  version.set_activation_epoch(table.epoch());
  if (HasActive(table)) EditPrevious(table) = GetActive(table);
  EditActive(table) = std::move(version);
  table.clear_staged_versions();
  PublishTable();
}

void FakeCluster::PublishTable() {
  table.set_number(table.number() + 1);
  internal::Takedown takedown;
  takedown.mutable_added_ids()->Add(blocked_ids.begin(), blocked_ids.end());
  routes_ = BuildRoutes(
      std::make_shared<internal::RoutingTable>(table), prepared_versions,
      cluster::Blocklist().ApplyTakedown(takedown, blocked_ids.empty() ? 0 : blocklist_position),
      routes_.get(), now_);
  engine.SetRoutes(routes_, now_);
  engine.RunDueWork(now_);
}

void FakeCluster::ReportLogPosition(NodeIndex node, std::optional<uint64_t> position) {
  nodes[node].log_position = position;
  SendReply(node, {});
}

void FakeCluster::KillNode(NodeIndex node) {
  nodes[node].state = FakeNode::State::kKilled;
  ScheduleEvent(kRoundTrip / 2, [this, node] { engine.HandleDisconnect(node, now_); });
}

const CallResult& FakeCluster::StartCall(const std::vector<v1::SearchRequest>& requests,
                                         std::shared_ptr<const std::atomic<bool>> is_cancelled) {
  const CallResult& result = SubmitCall(requests, std::move(is_cancelled));
  engine.RunDueWork(now_);
  return result;
}

std::vector<const CallResult*> FakeCluster::StartCalls(const v1::SearchRequest& request,
                                                       int count) {
  std::vector<const CallResult*> results(count);
  for (const CallResult*& result : results) result = &SubmitCall({request}, nullptr);
  engine.RunDueWork(now_);
  return results;
}

const CallResult& FakeCluster::SubmitCall(const std::vector<v1::SearchRequest>& requests,
                                          std::shared_ptr<const std::atomic<bool>> is_cancelled) {
  CallResult& result = results_.emplace_back();
  SearchCall call = {.is_batch = requests.size() != 1,
                     .arrival_time = now_,
                     .is_cancelled = std::move(is_cancelled)};
  call.batch.mutable_requests()->Add(requests.begin(), requests.end());
  call.on_finish = [this, &result, start = now_](const absl::Status& status,
                                                 v1::BatchSearchResponse& batch) {
    LOCKSTEP_CHECK(!result.is_finished);
    result = {true, status, std::move(batch), now_ - start};
  };
  engine.StartCall(std::move(call), now_);
  return result;
}

const CallResult& FakeCluster::WaitForCall(const CallResult& result) {
  const TimePoint limit = now_ + std::chrono::minutes(10);
  while (!result.is_finished) LOCKSTEP_CHECK(RunStep(limit));
  return result;  // NOLINT(bugprone-return-const-ref-from-parameter): `results_` owns it.
}

absl::StatusOr<v1::SearchResponse> FakeCluster::RunSearch(const v1::SearchRequest& request) {
  const CallResult& result = WaitForCall(StartCall({request}));
  LOCKSTEP_RETURN_IF_ERROR(result.status);
  return result.batch.responses(0);
}

std::vector<const CallResult*> FakeCluster::RunLoad(const v1::SearchRequest& request, double qps,
                                                    Duration duration) {
  std::vector<const CallResult*> results;
  for (const TimePoint end = now_ + duration; now_ < end;) {
    results.push_back(&StartCall({request}));
    AdvanceTime(FromSeconds(std::exponential_distribution<double>(qps)(random)));
  }
  for (const CallResult* result : results) WaitForCall(*result);
  return results;
}

void FakeCluster::AdvanceTime(Duration duration) {
  const TimePoint end = now_ + duration;
  while (RunStep(end)) {
  }
  now_ = end;
}

void FakeCluster::ScheduleEvent(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

bool FakeCluster::RunStep(TimePoint limit) {
  const TimePoint event_time = events_.empty() ? TimePoint::max() : events_.begin()->first;
  const TimePoint time = std::min(event_time, engine.GetWakeTime());
  if (time > limit) return false;
  now_ = std::max(now_, time);
  if (event_time == time) events_.extract(events_.begin()).mapped()();
  engine.RunDueWork(now_);
  return true;
}

void FakeCluster::SendFrame(NodeIndex node, const internal::RequestFrame& frame) {
  ScheduleEvent(transmit_frame(node, false, now_) - now_,
                [this, node, frame] { ReceiveFrame(node, frame); });
}

void FakeCluster::ReceiveFrame(NodeIndex node, const internal::RequestFrame& frame) {
  if (!frame.requested_manifest_digest().empty()) {
    nodes[node].requested_manifest_digests.insert(frame.requested_manifest_digest());
  }
  FakeNode& state = nodes[node];
  if (state.state == FakeNode::State::kKilled) return KillNode(node);
  if (frame.queries().empty() && frame.cancelled_request_ids().empty()) SendReply(node, {});
  state.oldest_pinned_log_position.reset();
  if (frame.has_oldest_pinned_log_position()) {
    state.oldest_pinned_log_position = frame.oldest_pinned_log_position();
  }
  state.cancelled_request_ids.insert(frame.cancelled_request_ids().begin(),
                                     frame.cancelled_request_ids().end());
  if (state.cancel_batch) std::ranges::for_each(frame.cancelled_request_ids(), state.cancel_batch);
  if (!frame.queries().empty()) AnswerBatch(node, frame);
}

void FakeCluster::AnswerBatch(NodeIndex node, const internal::RequestFrame& frame) {
  constexpr std::chrono::microseconds kUnit(1);
  FakeNode& state = nodes[node];
  state.received_request_ids.push_back(frame.request_id());
  const Duration queue_delay = std::max(state.busy_until, now_) - now_;
  internal::SubReplyCode code = internal::SUB_REPLY_CODE_OK;
  if (frame.log_position() > state.log_position || frame.log_term() != state.log_term ||
      frame.log_position() < state.oldest_log_position) {
    code = internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE;
  } else if (queue_delay > state.max_queue_delay) {
    code = internal::SUB_REPLY_CODE_OVERLOADED;
  }
  internal::ReplyFrame reply = query::MakeReplyFrame(frame);
  internal::ReplyFrame costly_reply = reply;
  for (int index = 0; index < frame.queries_size(); ++index) {
    internal::SubQuery& query = state.received_queries.emplace_back();
    LOCKSTEP_CHECK(query::DecodeSubQuery(frame, index, query));
    query.set_manifest_digest(frame.manifest_digest());
    *query.mutable_shards() = frame.shards();
    query.set_log_position(frame.log_position());
    query.set_log_term(frame.log_term());
    const bool is_costly = !query.vector().empty() && query.vector(0) < 0;
    if (is_costly) reply.add_costly_query_indexes(index);
    internal::SubReply& sub_reply = *(is_costly ? costly_reply : reply).add_replies();
    if (code == internal::SUB_REPLY_CODE_OK) sub_reply = SearchShards(query);
    sub_reply.set_query_index(index);
    sub_reply.set_code(code);
    if (code == internal::SUB_REPLY_CODE_OK && state.edit_reply) state.edit_reply(query, sub_reply);
  }
  if (!costly_reply.replies().empty()) {
    costly_reply.set_queue_microseconds(kCostlyDelay / kUnit);
    ScheduleEvent(kCostlyDelay, [=, this] { SendReply(node, costly_reply); });
  }
  if (code != internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE) {
    reply.set_queue_delay_microseconds(queue_delay / kUnit);
  }
  if (code != internal::SUB_REPLY_CODE_OK || reply.replies().empty()) return SendReply(node, reply);

  const Duration search_time =
      state.scan_batch
          ? state.scan_batch(frame)
          : state.shard_time * (kOverheadShardCount + frame.shards_size()) * reply.replies_size();
  if (!state.scan_batch) state.busy_until = now_ + queue_delay + search_time;
  reply.set_queue_microseconds(queue_delay / kUnit);
  reply.set_search_microseconds(search_time / kUnit);
  if (state.edit_frame) state.edit_frame(frame, reply);
  const bool is_straggler = std::bernoulli_distribution(state.straggler_probability)(random);
  ScheduleEvent(queue_delay + search_time + (is_straggler ? kStragglerDelay : Duration::zero()),
                [this, node, reply = std::move(reply)] { SendReply(node, reply); });
}

void FakeCluster::SendReply(NodeIndex node, internal::ReplyFrame frame) {
  if (nodes[node].state != FakeNode::State::kRunning) return;
  frame.set_table_number(nodes[node].table_number);
  frame.set_cluster_hash(nodes[node].cluster_hash);
  if (const std::optional<uint64_t> position = nodes[node].log_position) {
    frame.mutable_log_end()->set_position(*position);
    frame.mutable_log_end()->set_term(nodes[node].log_term);
    frame.set_oldest_log_position(nodes[node].oldest_log_position);
  }
  frame.set_stopping(nodes[node].stopping);
  ScheduleEvent(transmit_frame(node, true, now_) - now_, [this, node, frame] {
    if (nodes[node].state != FakeNode::State::kKilled) engine.HandleFrame(node, frame, now_);
  });
}

internal::SubReply FakeCluster::SearchShards(const internal::SubQuery& query) const {
  internal::SubReply reply;
  std::vector<index::Hit> hits;
  for (const uint32_t shard : query.shards()) {
    for (const index::Hit& item : items.at(query.manifest_digest())[shard]) {
      if (query.has_lookup_id()) {
        if (item.id == query.lookup_id()) {
          reply.add_item_vector(item.score);
          reply.set_item_id(item.id);
        }
        continue;
      }
      const float score = item.score * query.vector(0);
      if (!std::ranges::binary_search(query.exclude_ids(), item.id) &&
          (!query.has_minimum_score() || score >= query.minimum_score())) {
        hits.push_back({item.id, score});
      }
    }
  }
  std::ranges::sort(hits, index::RanksBefore);
  reply.set_truncated(hits.size() > query.limit());
  hits.resize(std::min<size_t>(hits.size(), query.limit()));
  for (const index::Hit& hit : hits) {
    reply.add_ids(hit.id);
    reply.add_scores(hit.score);
  }
  return reply;
}

std::vector<uint64_t> FakeCluster::SearchByBruteForce(const std::string& version, size_t k,
                                                      const std::set<uint32_t>& missing_shards,
                                                      float query) const {
  std::vector<index::Hit> hits;
  for (uint32_t shard = 0; shard < layout_.shard_count; ++shard) {
    if (missing_shards.contains(shard)) continue;
    for (const index::Hit& item : items.at(version)[shard]) {
      if (!blocked_ids.contains(item.id)) hits.push_back({item.id, item.score * query});
    }
  }
  std::ranges::sort(hits, index::RanksBefore);
  std::vector<uint64_t> ids(std::min(k, hits.size()));
  std::ranges::transform(std::span(hits).first(ids.size()), ids.begin(), &index::Hit::id);
  return ids;
}

v1::SearchRequest MakeRequest(int k, const std::string& space) {
  v1::SearchRequest request;
  request.set_k(k);
  request.add_vectors()->set_space(space);
  request.mutable_vectors(0)->add_values(1);
  return request;
}

std::vector<uint64_t> ListIds(const v1::SearchResponse& response) {
  return {response.ids().begin(), response.ids().end()};
}

}  // namespace lockstep::router
