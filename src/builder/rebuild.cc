#include "builder/rebuild.h"

#include "builder/progress_bar.h"
#include "builder/stored_rows.h"
#include "version/rebuild_source.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

absl::StatusOr<BuildInput> ReadAllRows(store::Store& store, const internal::Manifest& source) {
  LOCKSTEP_ASSIGN_OR_RETURN(StoredRows rows, StoredRows::Create(source));
  ProgressBar progress("reading segments", source.segments_size());
  for (int shard = 0; shard < source.segments_size(); ++shard) {
    version::StoredShard stored(store, source.segments(shard));
    LOCKSTEP_ASSIGN_OR_RETURN(const index::Segment* const segment, stored.LoadSegment());
    LOCKSTEP_RETURN_IF_ERROR(rows.AppendRows(*segment, segment->GetRowsById(), shard));
    progress.AddWork(1);
  }
  return std::move(rows).TakeInput();
}

void CopyExportPositions(const internal::Manifest& source, internal::Manifest& target) {
  target.set_has_log_position(source.has_log_position());
  target.set_log_cluster_id(source.log_cluster_id());
  if (source.has_log_point()) *target.mutable_log_point() = source.log_point();
  for (int shard = 0; shard < source.segments_size(); ++shard) {
    const internal::SegmentReference& source_segment = source.segments(shard);
    internal::SegmentReference& segment = *target.mutable_segments(shard);
    segment.set_log_position(source_segment.log_position());
    segment.set_absent_log_position(source_segment.absent_log_position());
    if (source_segment.has_dropped_log_position())
      segment.set_dropped_log_position(source_segment.dropped_log_position());
    if (source_segment.has_id_overrides())
      *segment.mutable_id_overrides() = source_segment.id_overrides();
    if (source_segment.has_pending_items())
      *segment.mutable_pending_items() = source_segment.pending_items();
  }
}

}  // namespace

absl::StatusOr<ManifestBuilder> RebuildSegments(store::Store& store, BuildOptions options,
                                                const internal::Manifest& source,
                                                const internal::SampleQueries& samples,
                                                BuildInput input) {
  VersionOptions& version = options.version;
  version.is_copy = true;
  version.space = source.space();
  version.metric = version::GetSchema(source).metric;
  version.index_type = version::GetSchema(source).type;
  version.target_recall = source.recall().target();
  if (source.vector_type() == "float16") version.vector_type = index::VectorType::kFloat16;
  if (source.vector_type().empty()) version.vector_type = index::VectorType::kFloat32;
  version.fallback_reason = source.fallback_reason();
  version.tag_fields.assign(samples.tag_fields().begin(), samples.tag_fields().end());
  version.derived_tag_fields.assign(source.derived_tag_fields().begin(),
                                    source.derived_tag_fields().end());
  version.tags_keep_selectors = samples.tags_keep_selectors();
  input.default_queries.assign(samples.query_values().begin(), samples.query_values().end());
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder, BuildSegments(store, options, input));
  if (source.has_columns()) *builder.manifest.mutable_columns() = source.columns();
  builder.manifest.set_probes(source.probes());
  return builder;
}

absl::StatusOr<version::StoredManifest> RebuildVersion(store::Store& store, BuildOptions options,
                                                       const version::StoredManifest& source) {
  LOCKSTEP_ASSIGN_OR_RETURN(options.version.rebuild_source,
                            version::ResolveRebuildSource(store, source));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleQueries samples,
                            version::ReadSampleQueries(store, source.manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, ReadAllRows(store, source.manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(
      ManifestBuilder builder,
      RebuildSegments(store, std::move(options), source.manifest, samples, std::move(input)));
  CopyExportPositions(source.manifest, builder.manifest);
  return PublishVersion(store, builder);
}

}  // namespace lockstep::builder
