#include "builder/segment_writer.h"

#include <algorithm>

#include "builder/cell_sharding.h"
#include "builder/upsert/string_id_resolver.h"
#include "builder/vector_storage.h"
#include "index/kernels/score.h"
#include "index/merged_lists.h"
#include "index/segment/segment_builder.h"
#include "manifest/byte_view.h"
#include "manifest/delta.h"
#include "manifest/fingerprint.h"
#include "manifest/row_digests.h"

namespace lockstep::builder {
namespace {

// Scores every row, so that the answers do not depend on the index that they later test.
internal::SegmentAnswers ComputeExpectedAnswers(const index::Segment& segment,
                                                const ManifestBuilder& builder) {
  const index::MatrixView queries = builder.GetQueries();
  const index::ScoreFunction compute_score = index::GetScoreFunction(
      segment.GetSchema().metric, index::GetInstructionSet(), segment.GetVectorType());
  std::vector<std::vector<index::Hit>> best_hits(
      std::min(kAnsweredQueryCount, queries.GetRowCount()));
  for (size_t row = 0; row < segment.GetRowCount(); ++row) {
    for (size_t query = 0; query < best_hits.size(); ++query) {
      const index::Hit hit{segment.GetIds()[row],
                           compute_score(queries.GetRow(query).data(),
                                         segment.GetVectorBytes(row).data(), queries.dimension)};
      std::vector<index::Hit>& hits = best_hits[query];
      if (hits.size() == builder.samples.answer_k()) {
        if (!index::RanksBefore(hit, hits.back())) continue;
        hits.pop_back();
      }
      hits.insert(std::ranges::upper_bound(hits, hit, index::RanksBefore), hit);
    }
  }
  internal::SegmentAnswers answers;
  for (const std::vector<index::Hit>& hits : best_hits) {
    internal::ExpectedAnswer& answer = *answers.add_answers();
    for (const index::Hit& hit : hits) {
      answer.add_ids(hit.id);
      answer.add_scores(hit.score);
    }
  }
  return answers;
}

template <typename Reference>
absl::Status PutIdChecks(store::Store& store, const index::Segment& segment, Reference& reference) {
  if (!segment.GetStringIds().IsPresent()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_id_checks(),
                            store::PutBlob(store, manifest::ViewBytes(ComputeIdChecks(segment))));
  return absl::OkStatus();
}

}  // namespace

std::span<float> ViewFloats(PageBuffer& buffer) {
  return {reinterpret_cast<float*>(buffer.GetBytes().data()),
          buffer.GetBytes().size() / sizeof(float)};
}

absl::StatusOr<EncodedSegment> EncodeSegment(const ManifestBuilder& builder, uint32_t shard,
                                             const RowMetadata& rows, PageBuffer vectors,
                                             std::span<const uint32_t> known_cells) {
  LOCKSTEP_ASSIGN_OR_RETURN(const index::VectorType vector_type,
                            RoundToVectorType(builder.manifest, rows.ids, ViewFloats(vectors)));
  EncodedSegment encoded;
  LOCKSTEP_ASSIGN_OR_RETURN(
      encoded.bytes,
      index::BuildSegment(
          {.schema = manifest::GetSchema(builder.manifest),
           .shard = shard,
           .ids = rows.ids,
           .vectors = {ViewFloats(vectors), builder.manifest.dimension()},
           .vector_type = vector_type,
           .tags = &rows.tags,
           .quantizer = builder.quantizer.get(),
           .columns = &rows.columns,
           .has_vector_checksums = !rows.tags.names.empty() || !rows.columns.attributes.empty(),
           .known_cells = known_cells}));
  LOCKSTEP_ASSIGN_OR_RETURN(encoded.segment, index::Segment::Open(encoded.bytes.GetBytes()));
  return encoded;
}

absl::Status PutBaseSegment(store::Store& store, const EncodedSegment& encoded,
                            ManifestBuilder& builder) {
  const index::Segment& segment = *encoded.segment;
  internal::SegmentReference reference;
  reference.set_row_count(segment.GetRowCount());
  reference.set_cells(DescribeSegmentCells(builder, segment));
  LOCKSTEP_RETURN_IF_ERROR(PutIdChecks(store, segment, reference));
  reference.set_merged_size_bytes(
      index::MergedLists::EstimateSizeBytes(segment, builder.quantizer.get()));
  LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_blob(),
                            store::PutBlob(store, encoded.bytes.GetStringView()));
  LOCKSTEP_RETURN_IF_ERROR(
      manifest::PutLayerDigests(store, reference.blob(), manifest::ComputeLayerDigests(segment)));
  LOCKSTEP_ASSIGN_OR_RETURN(
      *reference.mutable_ids(),
      store::PutBlob(store, manifest::ViewBytes(manifest::ListSortedIds(segment))));
  const internal::SegmentAnswers answers = ComputeExpectedAnswers(segment, builder);
  LOCKSTEP_ASSIGN_OR_RETURN(
      *reference.mutable_fingerprint(),
      store::PutBlob(store, manifest::ComputeFingerprint(segment, answers).SerializeAsString()));
  *builder.samples.mutable_segment_answers(segment.GetShard()) = answers;
  *builder.manifest.mutable_segments(segment.GetShard()) = std::move(reference);
  return absl::OkStatus();
}

absl::Status PutDelta(store::Store& store, const EncodedSegment& encoded,
                      std::span<const uint64_t> deleted_ids, ManifestBuilder& builder) {
  const index::Segment& segment = *encoded.segment;
  internal::SegmentReference& reference = *builder.manifest.mutable_segments(segment.GetShard());
  std::string cells = DescribeSegmentCells(builder, segment, reference);
  internal::DeltaReference& delta = *reference.mutable_changes()->add_deltas();
  delta.set_row_count(segment.GetRowCount());
  delta.set_cells(std::move(cells));
  delta.set_merged_size_bytes(
      index::MergedLists::EstimateSizeBytes(segment, builder.quantizer.get()));
  delta.set_deleted_id_count(deleted_ids.size());
  LOCKSTEP_RETURN_IF_ERROR(PutIdChecks(store, segment, delta));
  internal::DeltaTrailer trailer;
  trailer.mutable_deleted_ids()->Add(deleted_ids.begin(), deleted_ids.end());
  *trailer.mutable_answers() = ComputeExpectedAnswers(segment, builder);
  LOCKSTEP_ASSIGN_OR_RETURN(
      *delta.mutable_blob(),
      store::PutBlob(store, manifest::SerializeDelta(encoded.bytes.GetStringView(), trailer)));
  LOCKSTEP_RETURN_IF_ERROR(
      manifest::PutLayerDigests(store, delta.blob(), manifest::ComputeLayerDigests(segment)));
  std::vector<uint64_t> ids = manifest::ListSortedIds(segment);
  ids.insert(ids.end(), deleted_ids.begin(), deleted_ids.end());
  LOCKSTEP_ASSIGN_OR_RETURN(*delta.mutable_ids(), store::PutBlob(store, manifest::ViewBytes(ids)));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Fingerprint fingerprint,
                            manifest::ComputeDeltaFingerprint(store, builder.manifest, segment,
                                                              trailer.answers(), deleted_ids));
  LOCKSTEP_ASSIGN_OR_RETURN(*delta.mutable_fingerprint(),
                            store::PutBlob(store, fingerprint.SerializeAsString()));
  return absl::OkStatus();
}

}  // namespace lockstep::builder
