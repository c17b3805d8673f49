// A leader of the previous release maintains neither the command guards, nor the earlier upsert
// logs, nor version_before_build, and it may lead again at any time during an upgrade. These
// functions derive that state from the rollouts and activations that it has recorded.

#pragma once

#include "controller/core/table_update.h"

namespace lockstep::controller {

// For the start of every update.
void ReplayChangesSinceCheckpoint(TableUpdate& update);

// For the end of every update.
void WriteLeaderCheckpoint(TableUpdate& update);

}  // namespace lockstep::controller
