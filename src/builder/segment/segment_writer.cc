#include "builder/segment/segment_writer.h"

#include <algorithm>

#include "builder/segment/string_id_resolver.h"
#include "builder/segment/vector_storage.h"
#include "common/byte_view.h"
#include "index/kernels/score.h"
#include "index/merged_lists.h"
#include "index/segment/segment_builder.h"
#include "version/vector_sample.h"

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

std::vector<uint64_t> ListAscendingIds(const index::Segment& segment) {
  std::vector<uint64_t> ids(segment.GetRowCount());
  std::ranges::transform(segment.GetRowsById(), ids.begin(),
                         [&](uint32_t row) { return segment.GetIds()[row]; });
  return ids;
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
          {.schema = version::GetSchema(builder.manifest),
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

absl::Status PutSegment(store::Store& store, const EncodedSegment& encoded,
                        ManifestBuilder& builder) {
  const index::Segment& segment = *encoded.segment;
  internal::SegmentReference reference;
  reference.set_row_count(segment.GetRowCount());
  reference.set_log_position(builder.log_position);
  if (segment.GetStringIds().IsPresent()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_id_checks(),
                              store::PutBlob(store, ViewBytes(ComputeIdChecks(segment))));
  }
  reference.set_merged_size_bytes(
      index::MergedLists::EstimateSizeBytes(segment, builder.quantizer.get()));
  LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_blob(),
                            store::PutBlob(store, encoded.bytes.GetStringView()));
  LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_ids(),
                            store::PutBlob(store, ViewBytes(ListAscendingIds(segment))));
  const internal::SegmentAnswers answers = ComputeExpectedAnswers(segment, builder);
  LOCKSTEP_ASSIGN_OR_RETURN(
      *reference.mutable_fingerprint(),
      store::PutBlob(store, version::ComputeVectorSample(segment, answers).SerializeAsString()));
  *builder.samples.mutable_segment_answers(segment.GetShard()) = answers;
  *builder.manifest.mutable_segments(segment.GetShard()) = std::move(reference);
  return absl::OkStatus();
}

}  // namespace lockstep::builder
