// The node's side of the batches in frames.proto.

#pragma once

#include "lockstep/internal/frames.pb.h"

namespace lockstep::query {

// Replaces `query` with the sub-query at `index` of `frame`, without its manifest, shards and log
// position. Returns false if that is malformed.
inline bool DecodeSubQuery(const internal::RequestFrame& frame, int index,
                           internal::SubQuery& query) {
  if (index >= frame.limits_size() || !query.ParseFromString(frame.queries(index))) return false;
  query.set_is_bulk(frame.is_bulk());
  query.set_limit(frame.limits(index));
  return true;
}

// Returns a frame without replies, for a model of a node that searches what `request` names.
inline internal::ReplyFrame MakeReplyFrame(const internal::RequestFrame& request) {
  internal::ReplyFrame reply;
  reply.set_request_id(request.request_id());
  reply.set_manifest_digest(request.manifest_digest());
  *reply.mutable_shards() = request.shards();
  reply.set_log_position(request.log_position());
  reply.set_log_term(request.log_term());
  return reply;
}

}  // namespace lockstep::query
