#include "controller/leader/retained_exports.h"

#include <algorithm>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "change_log/change_values.h"
#include "controller/core/rollouts/versions.h"
#include "controller/leader/table_refill.h"
#include "index/columns/string_ids.h"
#include "version/id_hash.h"
#include "version/id_list.h"
#include "version/id_overrides.h"
#include "version/manifest.h"

namespace lockstep::controller {
namespace {

// The export positions of the items of one version.
class VersionExports {
 public:
  // For a version whose items all have `position`.
  explicit VersionExports(uint64_t position) : absent_positions_{position} {}

  // Reads ids only if a refresh has replaced assigned shards.
  static absl::StatusOr<VersionExports> Read(store::Store& store,
                                             const internal::Manifest& manifest) {
    const std::set<uint64_t> positions = ListExportPositions(manifest);
    VersionExports exports(positions.empty() ? 0 : *positions.begin());
    if (positions.size() < 2) return exports;
    exports.id_type_ = manifest.columns().id_type();
    exports.absent_positions_.clear();
    const bool has_overrides =
        std::ranges::any_of(manifest.segments(), &internal::SegmentReference::has_id_overrides);
    for (const internal::SegmentReference& segment : manifest.segments()) {
      exports.absent_positions_.push_back(segment.absent_log_position());
      LOCKSTEP_ASSIGN_OR_RETURN(const auto overrides, version::ReadIdOverrides(store, segment));
      for (const auto& dropped : overrides.dropped_ids()) {
        for (const uint64_t id : dropped.ids())
          exports.id_positions_.emplace_back(id, dropped.log_position());
      }
      if (segment.log_position() ==
          (has_overrides ? *positions.begin() : segment.absent_log_position())) {
        continue;
      }
      LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, version::ReadSegmentIds(store, segment));
      for (const uint64_t id : ids) {
        exports.id_positions_.emplace_back(
            exports.id_type_ == v1::ID_TYPE_STRING ? index::GetStringHash(id) : id,
            segment.log_position());
      }
    }
    std::ranges::sort(exports.id_positions_);
    return exports;
  }

  uint64_t FindPosition(const std::string& text_id) const {
    if (absent_positions_.size() == 1 && id_positions_.empty()) return absent_positions_[0];
    const std::optional<uint64_t> id = change_log::ConvertId(text_id, id_type_);
    if (!id) return 0;
    const auto found = std::ranges::lower_bound(id_positions_, std::pair(*id, uint64_t{0}));
    if (found != id_positions_.end() && found->first == *id) return found->second;
    return absent_positions_[version::GetDefaultShard(*id, absent_positions_.size())];
  }

 private:
  v1::IdType id_type_ = v1::ID_TYPE_STRING;
  // By hash shard.
  std::vector<uint64_t> absent_positions_;
  // The ids that may have another position, ascending, each with that position.
  std::vector<std::pair<uint64_t, uint64_t>> id_positions_;
};

}  // namespace

absl::StatusOr<change_log::RetainedExports> ReadRetainedExports(const internal::LogState& log,
                                                                store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedTable logged, ParseLoggedTable(log));
  change_log::RetainedExports result;
  const auto versions = std::make_shared<std::vector<VersionExports>>();
  for (const internal::VersionEntry* version : cluster::ListRetainedVersions(logged.table)) {
    uint64_t newest_position = version->export_log_position();
    const auto manifest = version::ReadManifestBlob(store, version->manifest());
    absl::StatusOr<VersionExports> exports =
        manifest.status().ok() ? VersionExports::Read(store, *manifest) : manifest.status();
    if (manifest.ok()) {
      for (const uint64_t position : ListExportPositions(*manifest))
        newest_position = std::max(newest_position, position);
    }
    if (!change_log::IsDamage(exports.status())) LOCKSTEP_RETURN_IF_ERROR(exports.status());
    versions->push_back(std::move(exports).value_or(VersionExports(newest_position)));
    result.newest_position = std::max(result.newest_position, newest_position);
  }
  result.find_position = [versions](const std::string& id) {
    uint64_t position = 0;
    for (const VersionExports& exports : *versions)
      position = std::max(position, exports.FindPosition(id));
    return position;
  };
  return result;
}

}  // namespace lockstep::controller
