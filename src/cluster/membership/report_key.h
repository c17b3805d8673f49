#pragma once

#include <span>
#include <string>

#include "cluster/etcd/coordinator.h"

namespace lockstep::cluster {

// Returns the current entry, with revision 0 if it is absent, of the key at which a process writes
// `report` under `lease_id`. `key` is the prefix of its role and its name, and `entries` are those
// that start with `key`.
//
// A key under another lease is taken over only from a router with the same address, or from a node
// that must have exited (see IsSameOrLaterProcess). Otherwise a router appends its address to the
// key, so that activations and takedowns wait for both routers. A node gets an empty key and must
// wait, because assignments are by name.
EtcdEntry ChooseReportKey(const std::string& key, const std::string& report, int64_t lease_id,
                          std::span<const EtcdEntry> entries);

}  // namespace lockstep::cluster
