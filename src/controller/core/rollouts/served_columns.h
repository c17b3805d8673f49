#pragma once

#include "controller/core/table_update.h"

namespace lockstep::controller {

// Tells the routers which numeric attributes of the table's versions may have written numbers of
// another type, because the cluster's schema has that type.
void WidenColumns(TableUpdate& update);

}  // namespace lockstep::controller
