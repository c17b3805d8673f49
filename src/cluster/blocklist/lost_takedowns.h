// After a restore of both etcd and the store, the cluster's blocklist lacks later takedowns, which
// only the saved lists of nodes and routers have. Such a process keeps its list, and reports the
// missing entries in etcd until the leader has added them. No I/O.

#pragma once

#include "cluster/blocklist/blocklist.h"

namespace lockstep::cluster {

// A report must fit in one value of etcd. The remaining entries follow once these are merged.
inline constexpr size_t kMaxLostTakedownBytes = 256 << 10;

// Returns whether the entries of the list `held` that the cluster's list `current` lacks cannot
// have been removed since.
bool MustIncludeEntries(const internal::BlocklistRecord& current,
                        const internal::BlocklistRecord& held);

// Returns, as additions, entries that `held` has and `current` lacks.
internal::BlocklistDelta ListMissingEntries(const Blocklist& current, const Blocklist& held);

}  // namespace lockstep::cluster
