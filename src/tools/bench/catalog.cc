#include "tools/bench/catalog.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "builder/input/attribute_file.h"
#include "builder/input/id_file.h"
#include "builder/input/tag_file.h"
#include "builder/input/vector_file.h"
#include "common/file.h"
#include "tools/generator/generator.h"

namespace lockstep::bench {
namespace {

absl::StatusOr<std::vector<uint64_t>> ReadIntegers(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(builder::IdList list, builder::ReadIntegerIdFile(path));
  return std::move(list.ids);
}

using nlohmann::json;
using SharedIntegers = std::shared_ptr<const std::vector<uint64_t>>;

absl::StatusOr<generator::GeneratorOptions> ParseGeneratorOptions(const json& generator) {
  generator::GeneratorOptions options;
  LOCKSTEP_ASSIGN_OR_RETURN(options.distribution,
                            generator::ParseDistribution(generator.value("distribution", "easy")));
  options.dimension = generator.value("dimension", options.dimension);
  options.seed = generator.value("seed", options.seed);
  options.space_seed = generator.value("space_seed", options.space_seed);
  options.change_seed = generator.value("change_seed", options.change_seed);
  options.change_count = generator.value("change_count", options.change_count);
  options.change_fraction = generator.value("change_fraction", options.change_fraction);
  return options;
}

absl::StatusOr<std::unique_ptr<builder::RowSource>> OpenVectors(
    const json& entry, const std::filesystem::path& directory) {
  if (!entry.contains("generator")) {
    return builder::OpenVectorFile(directory / entry.at("vectors").get<std::string>());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto options, ParseGeneratorOptions(entry["generator"]));
  return generator::CreateGenerator(options, generator::RowKind::kItem,
                                    entry["generator"].at("items"));
}

absl::StatusOr<TagPredicate> ReadTags(const json& entry, uint64_t row_count,
                                      const std::filesystem::path& directory) {
  if (entry.contains("generator") && entry["generator"].value("tags", false)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto options, ParseGeneratorOptions(entry["generator"]));
    return [options](uint64_t row, std::string_view tag) {
      return std::ranges::count(generator::ListRowTags(options, row), tag) > 0;
    };
  }
  if (!entry.contains("tags")) return [](uint64_t, std::string_view) { return false; };
  LOCKSTEP_ASSIGN_OR_RETURN(index::RowTags file_tags,
                            builder::ReadTagFile(directory / entry["tags"].get<std::string>()));
  if (file_tags.offsets.size() != row_count + 1) {
    return absl::InvalidArgumentError(fmt::format("tags has {} rows, but the vectors have {}",
                                                  file_tags.offsets.size() - 1, row_count));
  }
  const auto tags = std::make_shared<const index::RowTags>(std::move(file_tags));
  return [tags](uint64_t row, std::string_view tag) {
    return std::any_of(tags->name_indexes.begin() + tags->offsets[row],
                       tags->name_indexes.begin() + tags->offsets[row + 1],
                       [&](uint32_t name_index) { return tags->names[name_index] == tag; });
  };
}

absl::StatusOr<SharedIntegers> ReadColumn(const json& entry, const char* key, uint64_t row_count,
                                          const std::filesystem::path& directory) {
  if (!entry.contains(key)) return SharedIntegers();
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint64_t> values,
                            ReadIntegers(directory / entry[key].get<std::string>()));
  if (values.size() != row_count) {
    return absl::InvalidArgumentError(
        fmt::format("{} has {} rows, but the vectors have {}", key, values.size(), row_count));
  }
  return std::make_shared<const std::vector<uint64_t>>(std::move(values));
}

absl::StatusOr<CatalogPart> ReadPart(const json& entry, uint32_t shard_count,
                                     const std::filesystem::path& directory) {
  CatalogPart part;
  LOCKSTEP_ASSIGN_OR_RETURN(part.vectors, OpenVectors(entry, directory));
  const uint64_t row_count = part.vectors->GetRowCount();
  LOCKSTEP_ASSIGN_OR_RETURN(part.ids, ReadColumn(entry, "ids", row_count, directory));
  LOCKSTEP_ASSIGN_OR_RETURN(part.shard_assignment,
                            ReadColumn(entry, "shard_assignment", row_count, directory));
  if (part.shard_assignment && std::ranges::any_of(*part.shard_assignment, [&](uint64_t shard) {
        return shard >= shard_count;
      })) {
    return absl::InvalidArgumentError(
        fmt::format("shard_assignment has a value above {}", shard_count - 1));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(part.has_tag, ReadTags(entry, row_count, directory));
  index::Columns columns;
  for (const std::string argument : entry.value("attributes", json::array())) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto file, builder::ParseAttributeArgument(argument));
    file.path = directory / file.path;
    LOCKSTEP_ASSIGN_OR_RETURN(columns.attributes.emplace_back(), builder::ReadAttributeFile(file));
    if (const size_t count = columns.attributes.back().values.GetRowCount(); count != row_count) {
      return absl::InvalidArgumentError(
          fmt::format("{} has {} rows, but the vectors have {}", file.path, count, row_count));
    }
  }
  std::ranges::sort(columns.attributes, {}, &index::Attribute::name);
  part.columns = std::make_shared<const index::Columns>(std::move(columns));
  part.included_shards.assign(shard_count, !entry.contains("base"));
  return part;
}

absl::StatusOr<Catalog> ReadWholeVersion(const json& entry,
                                         const std::filesystem::path& directory) {
  Catalog catalog{.space = entry.at("space"), .shard_count = entry.value("shards", 48U)};
  if (catalog.shard_count == 0) return absl::InvalidArgumentError("shards is 0");
  LOCKSTEP_ASSIGN_OR_RETURN(catalog.metric, index::ParseMetric(entry.value("metric", "dot")));
  LOCKSTEP_ASSIGN_OR_RETURN(catalog.index_type,
                            index::ParseIndexType(entry.value("index", "exact")));
  const std::string vector_type = entry.value("vector_type", "float32");
  catalog.is_float16 = vector_type == "float16";
  if (!catalog.is_float16 && vector_type != "float32") {
    return absl::InvalidArgumentError(
        fmt::format("vector_type is \"{}\", expected float32 or float16", vector_type));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(catalog.parts.emplace_back(),
                            ReadPart(entry, catalog.shard_count, directory));
  return catalog;
}

absl::StatusOr<Catalog> ReadRefresh(const json& entry, const CatalogsByVersion& catalogs,
                                    const std::filesystem::path& directory) {
  const std::string base = entry["base"];
  if (!catalogs.contains(base)) {
    return absl::InvalidArgumentError(fmt::format("base {} is not listed before it", base));
  }
  Catalog catalog = catalogs.at(base);
  LOCKSTEP_ASSIGN_OR_RETURN(CatalogPart part, ReadPart(entry, catalog.shard_count, directory));
  if (part.vectors->GetDimension() != catalog.parts[0].vectors->GetDimension()) {
    return absl::InvalidArgumentError(fmt::format("the dimension differs from that of {}", base));
  }
  for (const uint32_t shard : entry.at("refresh_shards")) {
    if (shard >= catalog.shard_count) {
      return absl::InvalidArgumentError(fmt::format("base {} has no shard {}", base, shard));
    }
    for (CatalogPart& base_part : catalog.parts) base_part.included_shards[shard] = false;
    part.included_shards[shard] = true;
  }
  catalog.parts.push_back(std::move(part));
  return catalog;
}

}  // namespace

absl::StatusOr<CatalogsByVersion> ReadCatalogs(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  CatalogsByVersion catalogs;
  try {
    const json document = json::parse(text);
    for (const json& entry : document.at("versions")) {
      const std::string name = entry.at("version");
      absl::StatusOr<Catalog> catalog = entry.contains("base")
                                            ? ReadRefresh(entry, catalogs, path.parent_path())
                                            : ReadWholeVersion(entry, path.parent_path());
      LOCKSTEP_RETURN_IF_ERROR(
          AddContext(catalog.status(), fmt::format("{}: version {}", path.string(), name)));
      catalogs[name] = *std::move(catalog);
    }
    if (document.contains("blocked_ids")) {
      LOCKSTEP_ASSIGN_OR_RETURN(
          const std::vector<uint64_t> ids,
          ReadIntegers(path.parent_path() / document["blocked_ids"].get<std::string>()));
      for (auto& [name, catalog] : catalogs) catalog.blocked_ids.insert(ids.begin(), ids.end());
    }
  } catch (const json::exception& error) {
    return absl::InvalidArgumentError(fmt::format("{}: {}", path.string(), error.what()));
  }
  return catalogs;
}

}  // namespace lockstep::bench
