// The files of `lockstep write` as changes.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "builder/input/build_input.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::cli {

struct WriteInput {
  builder::InputFiles files;
  std::string deleted_id_file;
  // Of `files.vectors`.
  std::string space;
  std::vector<std::string> probe_files;
  // If not empty, `files.tags` has only these fields, and the others are kept.
  std::vector<std::string> tag_fields;
  // Each line lists those of `tag_fields` that its row replaces. Without it, a row replaces the
  // fields of its tags.
  std::string row_tag_field_file;
  bool clears_missing = false;
  bool adds_vectors = false;
  std::optional<uint64_t> if_unchanged_since;
};

// Returns one change per row, and then one per deleted id.
absl::StatusOr<v1::WriteRequest> ReadWriteInput(const WriteInput& input,
                                                const v1::CatalogSchema& schema);

// Appends the rows of each file, which must have `dimension`.
absl::Status ReadProbeFiles(const std::vector<std::string>& paths, uint32_t dimension,
                            google::protobuf::RepeatedField<float>& values);

}  // namespace lockstep::cli
