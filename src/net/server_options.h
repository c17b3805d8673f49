#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/security.h"

namespace lockstep {

// The settings that nodes, routers and controllers share.
struct ServerOptions {
  // Unique among the processes of one role.
  std::string name;
  std::filesystem::path data_directory;
  std::string store_uri;
  // With the store, it identifies the cluster.
  std::string cluster_name = "default";
  // host:port of each etcd member.
  std::vector<std::string> etcd_endpoints;
  // Keeps one etcd member for routers and controllers, which halves the time of an activation with
  // 1,000 nodes. Off, because node leases expired more often when etcd and the nodes were short of
  // CPU. Set it on every process of a cluster of hundreds of nodes whose etcd has spare capacity
  // (journal/control-plane.md).
  bool reserves_etcd_member = false;
  std::string listen_host = "127.0.0.1";
  // The host by which other processes reach this one.
  std::string advertise_host;
  uint16_t grpc_port = 0;
  uint16_t http_port = 0;
  Security security;

  Address GetListenAddress(uint16_t port) const { return {listen_host, port}; }
  std::string GetAdvertisedAddress(uint16_t port) const {
    return FormatAddress({advertise_host, port});
  }
};

}  // namespace lockstep
