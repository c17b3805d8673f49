// After a restore of both etcd and the store, the cluster's blocklist lacks later takedowns, which
// only the saved lists of nodes and routers have. Such a process keeps its list, and reports the
// missing entries in etcd until the leader has added them. No I/O.

#pragma once

#include "cluster/blocklist/blocklist.h"

namespace lockstep::cluster {

// A report must fit in one value of etcd. The remaining entries follow once these are merged.
inline constexpr size_t kMaxLostTakedownBytes = 256 << 10;

// Returns the id of a term that continues `history`. It follows the terms of `history` whatever
// `wall_time_ms` is, and other terms in the order of their times.
uint64_t MakeTermId(const internal::BlocklistHistory& history, int64_t wall_time_ms,
                    uint64_t random_bits);
// Returns whether `term_id` precedes `other_id`. False if either is an unordered id, which earlier
// releases drew at random.
bool IsEarlierTerm(uint64_t term_id, uint64_t other_id);

// Adds the change `sequence`, which the term `term_id` has made, as the latest one.
void RecordBlocklistChange(uint64_t term_id, uint64_t sequence,
                           internal::BlocklistHistory& history);
// Adds the changes of `other`. A call of RecordBlocklistChange must follow.
void MergeBlocklistHistory(const internal::BlocklistHistory& other,
                           internal::BlocklistHistory& history);

// Returns whether `current` lacks the latest change of `held`. Returns false if either history is
// too short to tell.
bool LacksLatestChange(const internal::BlocklistHistory& current,
                       const internal::BlocklistHistory& held);

// Returns whether the cluster's list `current` must get each entry of the list `held` that it
// lacks, because it does not derive from `held` through a removal.
bool MustIncludeEntries(const internal::BlocklistRecord& current,
                        const internal::BlocklistRecord& held);

// Returns, as additions, entries that `held` has and `current` lacks.
internal::BlocklistDelta ListMissingEntries(const Blocklist& current, const Blocklist& held);

}  // namespace lockstep::cluster
