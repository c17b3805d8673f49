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
  // host:port of each etcd member.
  std::vector<std::string> etcd_endpoints;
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
