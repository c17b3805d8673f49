#include <algorithm>
#include <memory>
#include <optional>

#include "builder/input/shard_list.h"
#include "cli/command.h"
#include "index/types.h"
#include "tools/generator/dataset_writer.h"
#include "version/manifest.h"

namespace lockstep::cli {
namespace {

constexpr uint64_t kMaxRowCount = 4'000'000'000;
// The default query count follows the catalog's size within these bounds.
constexpr uint64_t kMinDefaultQueryCount = 10'000;
constexpr uint64_t kMaxDefaultQueryCount = 110'000;

struct GenerateFlags {
  std::string output_directory;
  std::string distribution = "easy";
  std::optional<uint64_t> query_count;
  std::vector<std::string> only_shards;
  generator::DatasetOptions dataset{.shard_count = 48};
};

absl::Status RunGenerate(const GenerateFlags& flags) {
  generator::DatasetOptions dataset = flags.dataset;
  LOCKSTEP_ASSIGN_OR_RETURN(dataset.generator.distribution,
                            generator::ParseDistribution(flags.distribution));
  LOCKSTEP_ASSIGN_OR_RETURN(dataset.only_shards,
                            builder::ParseShardList(flags.only_shards, dataset.shard_count));
  dataset.query_count = flags.query_count.value_or(
      std::clamp(dataset.row_count, kMinDefaultQueryCount, kMaxDefaultQueryCount));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t item_count,
                            generator::WriteDataset(dataset, flags.output_directory));
  fmt::print("wrote {} items and {} queries of dimension {} to {}\n", item_count,
             dataset.query_count, dataset.generator.dimension, flags.output_directory);
  return absl::OkStatus();
}

void AddModelFlags(CLI::App& command, GenerateFlags& flags) {
  generator::GeneratorOptions& generator = flags.dataset.generator;
  command.add_option("--dimension", generator.dimension, "Values per vector")
      ->check(CLI::Range(1U, index::kMaxDimension));
  command.add_option("--distribution", flags.distribution, "two-tower is another name for easy")
      ->check(CLI::IsMember({"easy", "trained", "gaussian", "two-tower"}));
  command.add_option("--seed", generator.seed, "Seed of the items and queries");
  command.add_option("--space-seed", generator.space_seed,
                     "Another value gives the same items and queries in another space");
  command.add_option("--change-seed", generator.change_seed,
                     "A nonzero value gives new vectors to some items, as input for a refresh");
  command
      .add_option("--change-fraction", generator.change_fraction,
                  "Fraction of the items that --change-seed changes")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_flag("--only-changed", flags.dataset.only_changed,
                "Write only the items that --change-seed changes, as input for a write")
      ->needs("--change-seed");
}

CommandRunner ConfigureGenerate(CLI::App& command) {
  const auto flags = std::make_shared<GenerateFlags>();
  command.option_defaults()->always_capture_default();
  command
      .add_option("--output", flags->output_directory,
                  "Directory for vectors.npy, ids.npy, queries.npy and calibration_queries.npy")
      ->required();
  command.add_option("--items", flags->dataset.row_count, "Number of items")
      ->required()
      ->check(CLI::Range(uint64_t{1}, kMaxRowCount));
  command
      .add_option("--first-row", flags->dataset.first_row, "Row number and id of the first item")
      ->check(CLI::Range(uint64_t{0}, uint64_t{1} << 63));
  command
      .add_option("--query-count", flags->query_count,
                  "Rows of queries.npy (default: --items, within 10000 to 110000)")
      ->check(CLI::Range(uint64_t{0}, kMaxRowCount));
  command
      .add_option("--only-shards", flags->only_shards,
                  "Write only the items that the default hash puts in these shards, such as 0-5,9")
      ->delimiter(',');
  command.add_option("--shards", flags->dataset.shard_count, "Shard count for --only-shards")
      ->check(CLI::Range(1U, version::kMaxShardCount));
  command.add_flag("--tags", flags->dataset.writes_tags,
                   "Also write tags.txt, with random-50, random-10, random-1 and random-0.1 on "
                   "that percentage of the items");
  AddModelFlags(command, *flags);
  return [flags] { return RunGenerate(*flags); };
}

const Command kGenerateCommand("generate", "Write a synthetic catalog and queries for it",
                               ConfigureGenerate);

}  // namespace
}  // namespace lockstep::cli
