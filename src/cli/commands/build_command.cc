#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "builder/builder.h"
#include "builder/input/shard_list.h"
#include "builder/rebuild.h"
#include "builder/split/split_build.h"
#include "cli/command.h"
#include "cli/flags/input_flags.h"
#include "cli/flags/removed_flags.h"
#include "common/text.h"
#include "common/units.h"
#include "migration/migration_check.h"
#include "store/store_lock.h"
#include "version/column_schema.h"

namespace lockstep::cli {
namespace {

struct BuildFlags {
  std::string store_uri;
  Duration retry_period = store::kBatchRetryPeriod;
  builder::BuildOptions options;
  // Optional, because a refresh takes each one that is not given from its base.
  std::optional<uint32_t> shard_count;
  std::optional<std::string> metric;
  std::optional<std::string> index_type;
  std::optional<std::string> vector_type;
  std::optional<double> target_recall;

  std::optional<std::string> base_name;
  std::vector<std::string> refresh_shards;
  bool trust_space = false;

  std::string step;
  std::optional<uint64_t> total_row_count;
  std::vector<std::string> only_shards;
};

absl::Status PrintPublished(const absl::StatusOr<version::StoredManifest>& published) {
  LOCKSTEP_RETURN_IF_ERROR(published.status());
  const internal::Manifest& manifest = published->manifest;
  uint64_t size_bytes = 0;
  for (const auto& segment : manifest.segments()) {
    size_bytes += segment.blob().size_bytes();
  }
  fmt::print(
      "published version \"{}\" in space \"{}\": {} items of dimension {}, {} shards, "
      "{} index, {} metric, {}\n",
      manifest.name(), manifest.space(), version::GetRowCount(manifest), manifest.dimension(),
      manifest.segments_size(), manifest.index_type(), manifest.metric(), FormatSize(size_bytes));
  if (manifest.has_columns()) {
    fmt::print("the items have {}\n", version::DescribeColumns(manifest.columns()));
  }
  if (!manifest.fallback_reason().empty()) {
    fmt::print("exact in place of ivf: {}\n", manifest.fallback_reason());
  }
  if (manifest.has_recall()) {
    const internal::MeasuredRecall& recall = manifest.recall();
    fmt::print(
        "recall at k={} on {} held-out queries: mean {:.3f}, first percentile {:.3f}, "
        "worst shard {:.3f}\n",
        recall.k(), recall.query_count(), recall.mean(), recall.first_percentile(),
        recall.worst_shard());
  }
  return absl::OkStatus();
}

// Fails if a flag contradicts `manifest`, from which this build takes its schema. `source`
// introduces the value of `manifest` in the message.
absl::Status CheckInheritedFlags(const BuildFlags& flags, const internal::Manifest& manifest,
                                 std::string_view source) {
  const auto check_flag = [&]<typename Value>(std::string_view flag,
                                              const std::optional<Value>& value,
                                              const Value& inherited_value) {
    if (value.value_or(inherited_value) == inherited_value) return absl::OkStatus();
    return absl::InvalidArgumentError(
        fmt::format("{} is {}, but {} {}", flag, *value, source, inherited_value));
  };
  LOCKSTEP_RETURN_IF_ERROR(
      check_flag("--shards", flags.shard_count, static_cast<uint32_t>(manifest.segments_size())));
  LOCKSTEP_RETURN_IF_ERROR(check_flag("--metric", flags.metric, manifest.metric()));
  // A version that uses float16 only where that is lossless has the values of float32.
  LOCKSTEP_RETURN_IF_ERROR(
      check_flag("--vector-type", flags.vector_type,
                 std::string(manifest.vector_type() == "float16" ? "float16" : "float32")));
  // A base may be an exact fallback of ivf, so a pipeline can pass the same flags to all of its
  // builds.
  if (manifest.has_quantizer() || flags.options.requires_index || !flags.base_name) {
    LOCKSTEP_RETURN_IF_ERROR(check_flag("--index", flags.index_type, manifest.index_type()));
  }
  if (!manifest.has_quantizer()) return absl::OkStatus();
  return check_flag("--recall", flags.target_recall, manifest.recall().target());
}

absl::Status ContinueSplitBuild(store::Store& store, const BuildFlags& flags) {
  const builder::VersionOptions& version = flags.options.version;
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest prepared,
                            builder::ReadSplitBuildManifest(store, version.name));
  if (!version.space.empty() && version.space != prepared.space()) {
    return absl::InvalidArgumentError(
        fmt::format("--space is \"{}\", but the build was prepared for space \"{}\"", version.space,
                    prepared.space()));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckInheritedFlags(flags, prepared, "the build was prepared with"));
  for (const std::string& field : version.derived_tag_fields) {
    if (std::ranges::count(prepared.derived_tag_fields(), field) > 0) continue;
    return absl::InvalidArgumentError(
        fmt::format("the build was prepared without --derived-tag-field {}", field));
  }
  if (!version.queries_file.empty())
    spdlog::warn("--queries is not used: the version keeps the sample queries of --step prepare");
  if (flags.step == "shards")
    return builder::BuildSplitShards(store, flags.options, flags.only_shards, flags.trust_space);
  return PrintPublished(builder::PublishSplitBuild(store, flags.options, flags.trust_space));
}

// A job that takes --base from the active version, and is retried after its rollout, names its own
// version. That repeats the earlier build, on the earlier base.
absl::StatusOr<version::StoredManifest> ReadBase(store::Store& store, const BuildFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(version::StoredManifest base,
                            version::ReadManifest(store, *flags.base_name));
  if (flags.base_name != flags.options.version.name || base.manifest.base_name().empty())
    return base;
  return version::ReadManifest(store, base.manifest.base_name());
}

absl::Status BuildOnBase(store::Store& store, const BuildFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const version::StoredManifest base, ReadBase(store, flags));
  const uint32_t shard_count = base.manifest.segments_size();
  LOCKSTEP_RETURN_IF_ERROR(
      CheckInheritedFlags(flags, base.manifest, "a refresh keeps its base's value,"));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> shards,
                            builder::ParseShardList(flags.refresh_shards, shard_count));
  return PrintPublished(
      builder::BuildRefresh(store, flags.options, base, shards, flags.trust_space));
}

absl::Status CompleteVersionOptions(BuildFlags& flags) {
  builder::VersionOptions& version = flags.options.version;
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("version", version.name));
  const bool has_vectors = !flags.options.files.vectors.empty();
  if ((flags.step.empty() && has_vectors) || flags.step == "prepare") {
    LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("space", version.space));
  }
  for (std::string& field : version.tag_fields) field = NormalizeText(field);
  for (std::string& field : version.derived_tag_fields) field = NormalizeText(field);
  version.shard_count = flags.shard_count;
  version.target_recall = flags.target_recall.value_or(version.target_recall);
  if (!(version.target_recall > 0 && version.target_recall <= 1)) {
    return absl::InvalidArgumentError(
        fmt::format("--recall is {}, expected above 0 and at most 1", version.target_recall));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(version.metric, index::ParseMetric(flags.metric.value_or("dot")));
  LOCKSTEP_ASSIGN_OR_RETURN(version.index_type,
                            index::ParseIndexType(flags.index_type.value_or("exact")));
  if (flags.vector_type.has_value()) {
    LOCKSTEP_ASSIGN_OR_RETURN(version.vector_type, index::ParseVectorType(*flags.vector_type));
  }
  return absl::OkStatus();
}

absl::Status RunBuild(BuildFlags& flags) {
  LOCKSTEP_RETURN_IF_ERROR(CompleteVersionOptions(flags));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto unlocked_store,
                            store::OpenStore(flags.store_uri, flags.retry_period));
  if (!flags.base_name && (flags.step.empty() || flags.step == "prepare")) {
    LOCKSTEP_RETURN_IF_ERROR(unlocked_store->CreateIfAbsent());
  }
  LOCKSTEP_RETURN_IF_ERROR(migration::CheckStoreIsMigrated(*unlocked_store));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store,
                            store::LockStore(*unlocked_store, store::LockRole::kBuild));
  if (flags.base_name) return BuildOnBase(*store, flags);
  if (flags.step == "prepare") {
    return builder::PrepareSplitBuild(*store, flags.options, flags.total_row_count);
  }
  if (!flags.step.empty()) return ContinueSplitBuild(*store, flags);
  return PrintPublished(builder::BuildVersion(*store, flags.options));
}

absl::Status RunRebuild(const BuildFlags& flags) {
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("version", flags.options.version.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto unlocked_store,
                            store::OpenStore(flags.store_uri, flags.retry_period));
  LOCKSTEP_RETURN_IF_ERROR(migration::CheckStoreIsMigrated(*unlocked_store));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store,
                            store::LockStore(*unlocked_store, store::LockRole::kBuild));
  LOCKSTEP_ASSIGN_OR_RETURN(const version::StoredManifest source,
                            version::ReadManifest(*store, *flags.base_name));
  return PrintPublished(builder::RebuildVersion(*store, flags.options, source));
}

// CLI11 turns the exceptions into usage errors.
void CheckFlagCombination(const CLI::App& command, const BuildFlags& flags) {
  const auto require_flag = [&](bool required, const std::string& name) {
    if (required && command.count(name) == 0) throw CLI::RequiredError(name);
  };
  const auto limit_to_step = [&](const std::string& name, const std::string& step) {
    if (command.count(name) > 0 && flags.step != step) {
      throw CLI::RequiresError(name, "--step " + step);
    }
  };
  const bool creates_version = flags.step.empty() || flags.step == "prepare";
  if (flags.base_name) {
    if (command.count("--refresh-shards") == 0)
      throw CLI::RequiresError("--base", "--refresh-shards");
    if (flags.options.files.ids.empty()) throw CLI::RequiresError("--base", "--ids");
  }
  require_flag(creates_version, "--space");
  require_flag(flags.step != "publish", "--vectors");
  require_flag(flags.step == "shards", "--only-shards");
  limit_to_step("--only-shards", "shards");
  limit_to_step("--total-items", "prepare");
  if (creates_version && !flags.base_name && flags.index_type == "ivf" &&
      command.count("--queries") == 0) {
    throw CLI::RequiresError("--index ivf", "--queries");
  }
}

void AddSchemaFlags(CLI::App& command, BuildFlags& flags) {
  // An unset shell variable must not skip the comparison with the space of a base or a plan.
  command.add_option("--space", flags.options.version.space, "Name of the embedding model's space")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  command
      .add_option("--shards", flags.shard_count,
                  "Number of shards (default: 48, or more above 384M items)")
      ->check(CLI::Range(1U, version::kMaxShardCount));
  const auto check_sharding = [](const std::string& value) {
    if (value == "hash") return;
    throw CLI::ValidationError("--sharding",
                               "shards of cells were removed; omit the flag for hashed shards. "
                               "`lockstep migrate` converts stored versions");
  };
  command.add_option_function<std::string>("--sharding", check_sharding)
      ->group("")
      ->trigger_on_parse();
  command.add_option("--metric", flags.metric, "Score function (default: dot)")
      ->check(CLI::IsMember({"dot", "cosine", "l2"}));
  command.add_option("--index", flags.index_type, "Index type (default: exact)")
      ->check(CLI::IsMember({"exact", "ivf"}));
  command
      .add_option(
          "--vector-type", flags.vector_type,
          "How vectors are stored (default: float16 if that holds them exactly, else float32)")
      ->check(CLI::IsMember({"float32", "float16"}));
  command.add_option(
      "--queries", flags.options.version.queries_file,
      "Sample queries for calibration and warming; a refresh without it uses its base's");
  command.add_option("--recall", flags.target_recall, "Mean recall target of ivf (default: 0.95)")
      ->check(CLI::Range(0.0, 1.0));
}

void AddRefreshFlags(CLI::App& command, BuildFlags& flags) {
  CLI::Option* const base =
      command.add_option("--base", flags.base_name, "Version that a refresh starts from");
  command
      .add_option("--refresh-shards", flags.refresh_shards,
                  "Shards whose complete new content is the input, such as 0,1,2 or 0-5")
      ->delimiter(',')
      ->needs(base);
  base->excludes("--step");
  command.add_flag("--require-index", flags.options.requires_index,
                   "Fail instead of building an exact index in place of --index ivf");
  command.add_flag("--trust-space", flags.trust_space,
                   "Without probes: assert that all vectors of a refresh or a split build come "
                   "from one model, where too few common items show it");
}

void AddExportFlags(CLI::App& command, builder::VersionOptions& version) {
  command.add_option("--log-position", version.log_position,
                     "What `lockstep log-position` printed before the export began; later writes "
                     "apply to the version");
  AddClusterNameFlag(command, version.cluster_name);
  command
      .add_option("--probes", version.probe_files,
                  "The encoder's vectors for the space's probe inputs; repeat it for each worker")
      ->allow_extra_args(false);
  command
      .add_option("--tag-field", version.tag_fields,
                  "Declares that --tags has tags NAME=VALUE of this name")
      ->allow_extra_args(false)
      ->needs("--tags");
  command
      .add_option("--derived-tag-field", version.derived_tag_fields,
                  "A model computes the tags NAME=VALUE of this name, so the content gate does not "
                  "compare them")
      ->allow_extra_args(false)
      ->check([](const std::string& name) {
        const bool is_valid = !name.empty() && name.find_first_of("=*") == std::string::npos;
        return is_valid ? "" : "expected the NAME of tags NAME=VALUE";
      });
}

void AddRemovedUpsertFlags(CLI::App& command) {
  for (const char* const name : {"--upsert", "--delete-ids", "--max-merged-shards"})
    AddRemovedFlag(command, name, "change and delete items with `lockstep write`");
}

void AddSplitBuildFlags(CLI::App& command, BuildFlags& flags) {
  command.add_option("--step", flags.step, "Run one step of a build that is split across machines")
      ->check(CLI::IsMember({"prepare", "shards", "publish"}));
  command
      .add_option("--total-items", flags.total_row_count,
                  "With --step prepare: the catalog's size, if --vectors is only a sample")
      ->check(CLI::Range(uint64_t{1}, uint64_t{1} << 40));
  command
      .add_option("--only-shards", flags.only_shards,
                  "With --step shards: the shards to build, such as 0-11")
      ->delimiter(',');
}

void AddOutputFlags(CLI::App& command, BuildFlags& flags) {
  command.add_option("--store", flags.store_uri, "A directory or s3://bucket/prefix")->required();
  command.add_option("--version", flags.options.version.name, "Name of the new version")
      ->required();
  AddSizeFlag(command, "--memory-limit", flags.options.memory_limit_bytes,
              "Memory for vectors and segments; with less, the input is read more often");
  AddDurationFlag(command, "--retry-period", flags.retry_period,
                  "How long an S3 request is repeated after a transient error");
}

CommandRunner ConfigureBuild(CLI::App& command) {
  const auto flags = std::make_shared<BuildFlags>();
  AddOutputFlags(command, *flags);
  AddInputFlags(command, flags->options.files);
  AddRemovedUpsertFlags(command);
  AddExportFlags(command, flags->options.version);
  AddSchemaFlags(command, *flags);
  AddSplitBuildFlags(command, *flags);
  AddRefreshFlags(command, *flags);
  command.callback([&command, flags] { CheckFlagCombination(command, *flags); });
  return [flags] { return RunBuild(*flags); };
}

CommandRunner ConfigureRebuild(CLI::App& command) {
  const auto flags = std::make_shared<BuildFlags>();
  AddOutputFlags(command, *flags);
  command.add_option("--from", flags->base_name, "The stored version")->required();
  command.add_option("--queries", flags->options.version.queries_file,
                     "Sample queries for calibration and warming (default: those of --from)");
  return [flags] { return RunRebuild(*flags); };
}

const Command kRebuildCommand(
    "rebuild", "Publish the items of a stored version again, with a newly trained index",
    ConfigureRebuild);
const Command kBuildCommand("build", "Build a version from vector files and publish it to a store",
                            ConfigureBuild);

}  // namespace
}  // namespace lockstep::cli
