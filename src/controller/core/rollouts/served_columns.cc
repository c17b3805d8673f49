#include "controller/core/rollouts/served_columns.h"

#include <algorithm>

#include "change_log/schema/cluster_schema.h"

namespace lockstep::controller {

void WidenColumns(TableUpdate& update) {
  internal::RoutingTable& table = update.table;
  for (auto* versions : {table.mutable_active_versions(), table.mutable_previous_versions(),
                         table.mutable_staged_versions()}) {
    for (internal::VersionEntry& version : *versions) {
      if (!version.has_columns()) continue;
      for (internal::AttributeSchema& attribute :
           *version.mutable_columns()->mutable_attributes()) {
        const auto is_other_type = [&](index::ValueType type) {
          return index::GetValueTypeName(type) != attribute.type();
        };
        if (index::ParseValueType(attribute.type()) != index::ValueType::kString &&
            std::ranges::any_of(
                change_log::ListWritableTypes(update.log.schema(), attribute.name()),
                is_other_type)) {
          attribute.set_holds_any_number(true);
        }
      }
    }
  }
}

}  // namespace lockstep::controller
