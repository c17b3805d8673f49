// What a change of the log means to one version. No I/O.

#pragma once

#include <forward_list>
#include <optional>
#include <string>

#include "index/live/item_change.h"
#include "index/live/live_shard.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::node {

// Returns `change` without its id and its time, or nothing if it affects only other spaces than
// `space`. The result refers to the arguments; `values` receives the encoded attribute values.
std::optional<index::ItemChange> ConvertChange(
    const v1::Change& change, const std::string& space,
    std::span<const index::LiveShardOptions::Attribute> attributes,
    std::forward_list<std::string>& values);

// Returns whether `change` gives one of `attributes` a value that its type cannot hold.
bool HasUnfitValue(const v1::Change& change,
                   std::span<const index::LiveShardOptions::Attribute> attributes);

}  // namespace lockstep::node
