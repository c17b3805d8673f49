#include "tools/bench/catalog.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "builder/input/vector_file.h"
#include "common/file.h"
#include "tools/generator/generator.h"

namespace lockstep::bench {
namespace {

using nlohmann::json;
using SharedIntegers = std::shared_ptr<const std::vector<uint64_t>>;

absl::StatusOr<std::unique_ptr<builder::RowSource>> OpenVectors(
    const json& entry, const std::filesystem::path& directory) {
  if (!entry.contains("generator")) {
    return builder::OpenVectorFile(directory / entry.at("vectors").get<std::string>());
  }
  const json& generator = entry["generator"];
  generator::GeneratorOptions options;
  LOCKSTEP_ASSIGN_OR_RETURN(options.distribution, generator::ParseDistribution(generator.value(
                                                      "distribution", "two-tower")));
  options.dimension = generator.value("dimension", options.dimension);
  options.seed = generator.value("seed", options.seed);
  options.space_seed = generator.value("space_seed", options.space_seed);
  options.change_seed = generator.value("change_seed", options.change_seed);
  options.change_fraction = generator.value("change_fraction", options.change_fraction);
  return generator::CreateGenerator(options, generator::RowKind::kItem, generator.at("items"));
}

absl::StatusOr<SharedIntegers> ReadColumn(const json& entry, const char* key, uint64_t row_count,
                                          const std::filesystem::path& directory) {
  if (!entry.contains(key)) return SharedIntegers();
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint64_t> values,
                            builder::ReadIntegerFile(directory / entry[key].get<std::string>()));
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
  } catch (const json::exception& error) {
    return absl::InvalidArgumentError(fmt::format("{}: {}", path.string(), error.what()));
  }
  return catalogs;
}

}  // namespace lockstep::bench
