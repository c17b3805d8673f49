// The saved routing table: the SHA-256 digest of a serialized RoutingTable, then those bytes.

#pragma once

#include <filesystem>

#include "common/status.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

absl::Status SaveTable(const std::filesystem::path& data_directory,
                       const internal::RoutingTable& table);

// Fails with NOT_FOUND if there is no saved table, and with DATA_LOSS if it is corrupt.
absl::StatusOr<internal::RoutingTable> LoadSavedTable(const std::filesystem::path& data_directory);

}  // namespace lockstep::cluster
