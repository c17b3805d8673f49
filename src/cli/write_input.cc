#include "cli/write_input.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "builder/input/id_file.h"
#include "builder/input/vector_file.h"
#include "change_log/change_values.h"
#include "cli/write_tags.h"
#include "common/text.h"
#include "index/live/item_change.h"
#include "version/column_schema.h"

namespace lockstep::cli {
namespace {

constexpr uint64_t kChunkRowCount = 1024;

std::string FormatId(const std::optional<index::ValueList>& string_ids,
                     std::span<const uint64_t> ids, v1::IdType id_type, size_t row) {
  // Integer ids of a version with string ids have no strings.
  return string_ids && row < string_ids->GetRowCount()
             ? std::string(string_ids->GetValue(row))
             : version::FormatIntegerId(ids[row], id_type);
}

// The log gets a number as the file has it, because each version rounds it to its own type.
absl::StatusOr<std::string> ChooseValueType(const builder::InputFiles& files,
                                            const std::string& name,
                                            const std::string& catalog_type) {
  const auto file = std::ranges::find_if(files.attributes, [&](const auto& candidate) {
    return candidate.name == name && !candidate.is_string_alternative;
  });
  const index::ValueType type =
      index::ParseValueType(catalog_type).value_or(index::ValueType::kString);
  if (file == files.attributes.end() || type == index::ValueType::kString) return catalog_type;
  const absl::StatusOr<index::Attribute> attribute = builder::ReadAttributeFile(*file);
  if (attribute.ok() && attribute->type != index::ValueType::kString) {
    // The leader cannot tell the integers of a file of floats, which a narrow type must not round.
    if (attribute->type == index::ValueType::kFloat64 && type != index::ValueType::kInt64 &&
        type != attribute->type) {
      LOCKSTEP_RETURN_IF_ERROR(builder::ReadAttributeFile(*file, type).status());
    }
    return std::string(index::GetValueTypeName(attribute->type));
  }
  return type == index::ValueType::kInt64 ? catalog_type : "float64";
}

// Reads the files in the types of the catalog.
absl::StatusOr<builder::BuildInput> LoadRows(const WriteInput& input,
                                             const v1::CatalogSchema& schema) {
  internal::Manifest catalog;
  catalog.add_segments();
  // A write has its ids as text, and the leader compares them with the id types of the versions.
  catalog.mutable_columns()->set_id_type(input.files.has_string_ids ? v1::ID_TYPE_STRING
                                                                    : schema.id_type());
  for (const auto& [name, type] :
       std::map(schema.attributes().begin(), schema.attributes().end())) {
    internal::AttributeSchema& attribute = *catalog.mutable_columns()->add_attributes();
    attribute.set_name(name);
    LOCKSTEP_ASSIGN_OR_RETURN(*attribute.mutable_type(), ChooseValueType(input.files, name, type));
    attribute.set_has_default_type(std::ranges::count(schema.default_type_attributes(), name) > 0);
  }
  if (!input.files.vectors.empty()) {
    // The leader compares it with that of the space.
    LOCKSTEP_ASSIGN_OR_RETURN(const auto vectors, builder::OpenVectorFile(input.files.vectors));
    catalog.set_dimension(vectors->GetDimension());
  }
  return builder::LoadBuildInput(input.files, catalog);
}

void SetAttributes(const index::Columns& columns, size_t row, bool clears_missing,
                   v1::UpdateItem& update) {
  for (const index::Attribute& attribute : columns.attributes) {
    const std::string_view bytes = attribute.values.GetValue(row);
    if (bytes.empty()) {
      if (clears_missing) update.add_clear_attributes(attribute.name);
      continue;
    }
    (*update.mutable_attributes())[attribute.name] = change_log::DecodeValue(bytes, attribute.type);
  }
}

absl::Status AddRows(const WriteInput& input, const v1::CatalogSchema& schema,
                     v1::WriteRequest& request) {
  LOCKSTEP_ASSIGN_OR_RETURN(const builder::BuildInput rows, LoadRows(input, schema));
  std::optional<TagReplacer> tag_replacer;
  if (rows.tags) {
    LOCKSTEP_ASSIGN_OR_RETURN(tag_replacer, TagReplacer::Create(input, *rows.tags, schema));
  }
  const uint32_t dimension = rows.vectors ? rows.vectors->GetDimension() : 0;
  if (!input.probe_files.empty() && !rows.ids.empty()) {
    v1::Probes& probes = *request.add_probes();
    probes.set_space(input.space);
    LOCKSTEP_RETURN_IF_ERROR(
        ReadProbeFiles(input.probe_files, dimension, *probes.mutable_values()));
  }
  std::vector<float> chunk;
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    v1::UpdateItem update;
    update.set_id(FormatId(rows.columns.string_ids, rows.ids, rows.id_type, row));
    v1::ItemVector vector;
    if (rows.vectors) {
      if (row % kChunkRowCount == 0) {
        chunk.resize(std::min(kChunkRowCount, rows.ids.size() - row) * dimension);
        LOCKSTEP_RETURN_IF_ERROR(rows.vectors->ReadRows(row, chunk));
      }
      const float* const values = &chunk[row % kChunkRowCount * dimension];
      vector.set_space(input.space);
      vector.mutable_values()->Add(values, values + dimension);
    }
    if (rows.tags) {
      for (uint64_t i = rows.tags->offsets[row]; i < rows.tags->offsets[row + 1]; ++i) {
        const std::string& tag = rows.tags->names[rows.tags->name_indexes[i]];
        // The leader refuses an added vector's tag that is not derived.
        const bool follows_vector =
            input.adds_vectors ||
            std::ranges::count(schema.derived_tag_fields(), index::GetTagField(tag)) > 0;
        *(follows_vector ? vector.add_tags() : update.add_add_tags()) = tag;
      }
      LOCKSTEP_RETURN_IF_ERROR(tag_replacer->SetClearedTags(row, update));
    }
    if (input.adds_vectors) {
      v1::AddVector& addition = *request.add_changes()->mutable_add_vector();
      addition.set_id(update.id());
      *addition.mutable_vector() = std::move(vector);
      if (input.if_unchanged_since) addition.set_if_unchanged_since(*input.if_unchanged_since);
      continue;
    }
    if (rows.vectors) *update.add_vectors() = std::move(vector);
    update.set_create_if_absent(rows.vectors != nullptr);
    SetAttributes(rows.columns, row, input.clears_missing, update);
    *request.add_changes()->mutable_update() = std::move(update);
  }
  return absl::OkStatus();
}

// With vectors, the fields that their space derives follow them, whatever other versions do.
v1::CatalogSchema AddDerivedFieldsOfSpace(const WriteInput& input, v1::CatalogSchema schema) {
  for (const v1::DerivedTagFields& derived : schema.space_tag_fields()) {
    if (input.files.vectors.empty() || derived.space() != input.space) continue;
    *schema.mutable_derived_tag_fields() = derived.fields();
  }
  return schema;
}

absl::Status AddDeletions(const WriteInput& input, v1::IdType id_type, v1::WriteRequest& request) {
  const std::string& path = input.deleted_id_file;
  const bool is_text =
      id_type == v1::ID_TYPE_STRING ? !path.ends_with(".npy") : path.ends_with(".csv");
  const absl::StatusOr<builder::IdList> file =
      is_text ? builder::ReadStringIdFile(path) : builder::ReadIntegerIdFile(path);
  LOCKSTEP_RETURN_IF_ERROR(AddContext(
      file.status(), is_text ? "--delete-ids takes text with one id per line"
                             : "--delete-ids takes a .npy or .txt file for integer ids"));
  const builder::IdList& list = *file;
  if (!is_text) LOCKSTEP_RETURN_IF_ERROR(builder::CheckIdType(list, path, id_type));
  absl::flat_hash_set<std::string> written_ids;
  for (const v1::Change& change : request.changes()) written_ids.insert(change.update().id());
  for (size_t row = 0; row < list.ids.size(); ++row) {
    const std::string id = FormatId(list.string_ids, list.ids, id_type, row);
    if (written_ids.contains(id)) {
      return absl::InvalidArgumentError(
          fmt::format("{}: row {}: id {} is also in {}; a write either changes or deletes an id",
                      path, row, QuoteText(id), input.files.ids));
    }
    request.add_changes()->mutable_delete_()->set_id(id);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<v1::WriteRequest> ReadWriteInput(const WriteInput& input,
                                                const v1::CatalogSchema& schema) {
  v1::WriteRequest request;
  if (!input.files.ids.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(AddRows(input, AddDerivedFieldsOfSpace(input, schema), request));
  }
  if (!input.deleted_id_file.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(AddDeletions(input, schema.id_type(), request));
  }
  return request;
}

absl::Status ReadProbeFiles(const std::vector<std::string>& paths, uint32_t dimension,
                            google::protobuf::RepeatedField<float>& values) {
  for (const std::string& path : paths) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto file, builder::OpenVectorFile(path));
    if (file->GetDimension() != dimension) {
      return absl::InvalidArgumentError(
          fmt::format("--probes {} has dimension {}, but the vectors have dimension {}", path,
                      file->GetDimension(), dimension));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> rows, file->ReadAllRows());
    values.Add(rows.begin(), rows.end());
  }
  return absl::OkStatus();
}

}  // namespace lockstep::cli
