#include "tools/launcher/process_spec.h"

#include <array>

namespace lockstep::launcher {

std::string_view GetRoleName(Role role) {
  constexpr std::array<std::string_view, 5> kNames = {"etcd", "controller", "router", "node",
                                                      "server"};
  return kNames.at(static_cast<size_t>(role));
}

bool HasRole(const ProcessSpec& spec, Role role) {
  return spec.role == role ||
         (spec.role == Role::kServer && (role == Role::kRouter || role == Role::kNode));
}

std::vector<std::string> ListGrpcAddresses(const std::vector<ProcessSpec>& specs, Role role) {
  std::vector<std::string> addresses;
  for (const ProcessSpec& spec : specs) {
    if (HasRole(spec, role)) addresses.push_back(spec.grpc_address);
  }
  return addresses;
}

}  // namespace lockstep::launcher
