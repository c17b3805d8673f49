// Short digests of the vector, the tags and the attributes of each row, so that an upsert and the
// controller can compare rows without reading their segments.
//
// Those of a base segment or a delta are in the object digests/<digest of its blob>: per row, in
// ascending order of id, the digests of its fields and a 2-byte checksum. The object is a cache.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/segment/segment.h"
#include "manifest/id_list.h"
#include "store/store.h"

namespace lockstep::manifest {

inline constexpr std::string_view kRowDigestsPrefix = "digests/";

// Its digest is the norm and 8 random projections. That of the tags or an attribute is the first 4
// bytes of a SHA-256 digest, or zeros if the row has no value. That of a number does not depend on
// the type of its attribute, which each full build infers anew.
inline constexpr std::string_view kVectorField = "vector";
// 8 sums of the vector's values, as bfloat16. Only for the comparison with sampled changes.
inline constexpr std::string_view kVectorSumsField = "vector sums";
inline constexpr std::string_view kTagsField = "tags";
// These two occur only in upsert logs: the digest of the vector that an item had last, after the
// upsert, and a TagFieldDigest.
inline constexpr std::string_view kLastVectorField = "last vector";
inline constexpr std::string_view kTagFieldsField = "tag fields";

inline bool IsVectorField(std::string_view field) {
  return field == kVectorField || field == kVectorSumsField;
}
size_t GetDigestSize(std::string_view field);
// Returns the digest for kVectorSumsField.
std::string DigestVectorSums(std::span<const float> vector);
// Both estimate their value from the digests of vectors. An empty digest is the zero vector.
float MeasureNorm(std::string_view digest);
float MeasureDistance(std::string_view left, std::string_view right);

// The digests of some rows of one version. Different rows may be set concurrently.
class RowDigests {
 public:
  RowDigests() = default;
  // All digests are zeros.
  RowDigests(const internal::Manifest& manifest, size_t row_count);

  // The two vector fields, "tags", and "attribute NAME" for each attribute.
  const std::vector<std::string>& GetFields() const { return fields_; }
  // Returns zeros for a field that the version does not have.
  std::string_view GetDigest(size_t row, std::string_view field) const;
  // Also true if `digest` is of the stored bytes of an attribute's value, as in a sampled change.
  bool HasDigest(size_t row, std::string_view field, std::string_view digest) const;

  // The digests of all fields, followed by the checksum.
  size_t GetRowSize() const { return row_size_; }
  // `layer_digests` is the result of ComputeLayerDigests.
  void CopyRow(size_t row, std::string_view layer_digests, size_t id_rank);

 private:
  // Returns the digest, which for an attribute is followed by a second one.
  std::string_view GetFieldBytes(size_t row, std::string_view field) const;

  std::vector<std::string> fields_;
  size_t row_size_ = 0;
  std::string bytes_;
};

// Returns the content of the object of `segment`.
std::string ComputeLayerDigests(const index::Segment& segment);
// Writes the object of the base segment or delta `blob`.
absl::Status PutLayerDigests(store::Store& store, const internal::BlobReference& blob,
                             std::string_view digests);

// `locations` are those of `ids` in `manifest`. An id without one has digests of zeros.
absl::StatusOr<RowDigests> ReadRowDigests(store::Store& store, const internal::Manifest& manifest,
                                          std::span<const uint64_t> ids,
                                          const RowLocations& locations);

}  // namespace lockstep::manifest
