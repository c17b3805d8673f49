// The text and JSON forms in which commands print the controller's messages.

#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "lockstep/v1/admin.pb.h"

namespace lockstep::cli {

using Table = std::vector<std::vector<std::string>>;

// Aligns the columns and escapes the cells. Every row has the same number of cells.
std::string FormatTable(Table rows);

// Unlike protobuf's JSON mapping, writes 64-bit integers as numbers, an absent field as null, and
// an enum value as its lowercase name without the prefix.
nlohmann::ordered_json ConvertToJson(const google::protobuf::Message& message);

// Returns one line without a newline.
std::string FormatRollout(const v1::Rollout& rollout);

std::string FormatClusterStatus(const v1::ClusterStatus& status);
std::string FormatAliases(const v1::ClusterStatus& status);
std::string FormatHistory(const v1::ClusterStatus& status);
std::string FormatRolloutPlan(const v1::RolloutPlan& plan);

}  // namespace lockstep::cli
