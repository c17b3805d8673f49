#include "router/core/queries/attempt_tree.h"

#include <numeric>

#include "common/status.h"

namespace lockstep::router {

void AttemptTree::ResetTree(uint32_t shard_count) {
  shards_.resize(shard_count);
  std::iota(shards_.begin(), shards_.end(), 0);
  attempts_.assign(1, {.shards = {0, shard_count}});
}

std::span<const uint32_t> AttemptTree::GetShards(AttemptIndex index) const {
  return std::span(shards_).subspan(attempts_[index].shards.offset, attempts_[index].shards.count);
}

Slice AttemptTree::SplitLeaf(AttemptIndex leaf, const ReplicaChoice& choice) {
  LOCKSTEP_CHECK(attempts_[leaf].IsOpenLeaf());
  LOCKSTEP_CHECK(choice.shards.size() == attempts_[leaf].shards.count);
  const Slice children = {GetAttemptCount(), static_cast<uint32_t>(choice.groups.size())};
  attempts_[leaf].children = children;
  attempts_[leaf].unsettled_child_count = children.count;

  Attempt child = {.parent = leaf,
                   .shards = {static_cast<uint32_t>(shards_.size()), 0},
                   .round = attempts_[leaf].round,
                   .minimum_score = attempts_[leaf].minimum_score};
  shards_.insert(shards_.end(), choice.shards.begin(), choice.shards.end());
  for (const ReplicaChoice::Group& group : choice.groups) {
    child.shards = {child.shards.offset + child.shards.count, group.shard_count};
    child.node = group.node;
    attempts_.push_back(child);
  }
  return children;
}

void AttemptTree::SettleAttempt(AttemptIndex index, Attempt::State state,
                                std::vector<AttemptIndex>& redundant) {
  LOCKSTEP_CHECK(!attempts_[index].is_settled);
  attempts_[index].state = state;
  attempts_[index].is_settled = true;
  SettleDescendants(index, redundant);
  while (index != kRoot) {
    index = attempts_[index].parent;
    Attempt& ancestor = attempts_[index];
    if (--ancestor.unsettled_child_count > 0) return;
    ancestor.is_settled = true;
    if (ancestor.state == Attempt::State::kInFlight) redundant.push_back(index);
  }
}

void AttemptTree::SkipLeaf(AttemptIndex leaf) {
  std::vector<AttemptIndex> redundant;
  SettleAttempt(leaf, Attempt::State::kSkipped, redundant);
  LOCKSTEP_CHECK(!attempts_[attempts_[leaf].parent].is_settled);
}

void AttemptTree::SettleDescendants(AttemptIndex index, std::vector<AttemptIndex>& redundant) {
  const Slice children = attempts_[index].children;
  for (AttemptIndex child = children.offset; child < children.offset + children.count; ++child) {
    attempts_[child].is_settled = true;
    if (attempts_[child].state == Attempt::State::kInFlight) redundant.push_back(child);
    SettleDescendants(child, redundant);
  }
}

void AttemptTree::ReopenAttempt(AttemptIndex index, float minimum_score) {
  Attempt& attempt = attempts_[index];
  attempt = {.parent = attempt.parent,
             .shards = attempt.shards,
             .round = attempt.round + 1,
             .minimum_score = minimum_score};
  while (index != kRoot) {
    index = attempts_[index].parent;
    attempts_[index].is_settled = false;
    if (attempts_[index].unsettled_child_count++ > 0) return;
  }
}

void AttemptTree::CollectCover(std::vector<AttemptIndex>& cover, AttemptIndex index) const {
  const Attempt& attempt = attempts_[index];
  LOCKSTEP_CHECK(attempt.is_settled);
  if (attempt.state == Attempt::State::kAnswered || attempt.state == Attempt::State::kMissing ||
      attempt.state == Attempt::State::kSkipped) {
    cover.push_back(index);
    return;
  }
  for (uint32_t child = 0; child < attempt.children.count; ++child) {
    CollectCover(cover, attempt.children.offset + child);
  }
}

void AttemptTree::CollectPendingNodes(AttemptIndex index, std::vector<NodeIndex>& nodes) const {
  for (; index != kRoot; index = attempts_[index].parent) {
    if (attempts_[index].state == Attempt::State::kInFlight) nodes.push_back(attempts_[index].node);
  }
}

}  // namespace lockstep::router
