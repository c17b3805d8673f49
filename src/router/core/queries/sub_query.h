// The messages between a query and the nodes.

#pragma once

#include "lockstep/internal/frames.pb.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// Returns the fraction of the version's rows that is in `shards`.
double EstimateHitShare(const VersionRoutes& version, std::span<const uint32_t> shards);

// Returns how many hits to request from shards that hold `share` of the rows: their expected part
// of the top `k`, plus at least `margin` standard deviations.
uint32_t ComputeLimit(uint32_t k, double share, double margin);

// Makes `frame` an empty batch for queries like `query`.
void WriteBatchHeader(const Query& query, internal::RequestFrame& frame);

// Replaces `message` with what the query's leaf sends to all its nodes.
void WriteSubQuery(const Query& query, AttemptIndex leaf, TimePoint now,
                   internal::SubQuery& message);

// Returns whether a successful `reply` of `frame` is for the query's manifest and log entry and for
// exactly the attempt's shards, and is well formed.
bool IsValidReply(const Query& query, AttemptIndex index, const internal::ReplyFrame& frame,
                  const internal::SubReply& reply);

// Stores the hits of a valid reply, except those that the router's blocklist has and the node's did
// not. Later sub-queries exclude those. Returns their number.
size_t StoreHits(Query& query, AttemptIndex index, const internal::SubReply& reply);

}  // namespace lockstep::router
