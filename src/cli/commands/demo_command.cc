#include <spdlog/spdlog.h>

#include <cstdlib>
#include <future>

#include "absl/cleanup/cleanup.h"
#include "builder/builder.h"
#include "builder/input/vector_file.h"
#include "cli/command.h"
#include "client/admin_client.h"
#include "client/write_client.h"
#include "common/file.h"
#include "common/process.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/report.h"
#include "tools/generator/dataset_writer.h"
#include "tools/launcher/local_cluster.h"

namespace lockstep::cli {
namespace {

constexpr uint32_t kShardCount = 48;
constexpr uint64_t kQueryCount = 10'000;
// The catalog and the load grow with the cores, up to this many, and leave most of them idle.
constexpr uint32_t kMaxCoreCount = 16;
constexpr uint64_t kItemsPerCore = 12'000;
constexpr double kQpsPerCore = 75;
constexpr double kChangesPerSecondPerCore = 25;
constexpr Duration kTimeBetweenEvents = std::chrono::seconds(5);
constexpr uint64_t kWrittenId = 1'000'000;
// Above every other price.
constexpr int64_t kWrittenPrice = 1200;
// The end of the timeline stops the load earlier.
constexpr Duration kMaxLoadDuration = std::chrono::minutes(10);

struct DemoVersion {
  const char* name;
  const char* space;
  uint64_t space_seed;
};
constexpr DemoVersion kFirstVersion{"v1", "model-a", 1};
constexpr DemoVersion kSecondVersion{"v2", "model-b", 2};

void PrintLine(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

class Demo {
 public:
  Demo(std::filesystem::path directory, std::stop_token stop_token)
      : directory_(std::move(directory)), stop_token_(std::move(stop_token)) {}

  absl::Status RunScenario() {
    PrintLine(fmt::format("== Building two versions of {} items in {} shards, in {}",
                          core_count_ * kItemsPerCore, kShardCount, directory_.string()));
    LOCKSTEP_RETURN_IF_ERROR(BuildVersion(kFirstVersion));
    LOCKSTEP_RETURN_IF_ERROR(BuildVersion(kSecondVersion));
    LOCKSTEP_RETURN_IF_ERROR(StartCluster());
    LOCKSTEP_RETURN_IF_ERROR(RollOutVersion(kFirstVersion));
    LOCKSTEP_RETURN_IF_ERROR(CreateSpaces());
    LOCKSTEP_ASSIGN_OR_RETURN(const bench::RunResult result, RunTimelineUnderLoad());

    fmt::print("\n{}", bench::FormatTextReport(result));
    LOCKSTEP_RETURN_IF_ERROR(result.checks.GetStatus());
    uint64_t error_count = 0;
    for (const auto& interval : result.intervals) error_count += interval.GetErrorCount();
    if (error_count + result.stream.failed_change_count == 0) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("{} queries and {} changes failed", error_count,
                                              result.stream.failed_change_count));
  }

 private:
  std::string GetStoreUri() const { return directory_ / "store"; }

  absl::Status BuildVersion(const DemoVersion& demo_version) {
    const std::filesystem::path input = directory_ / demo_version.name;
    const generator::DatasetOptions dataset{.generator = {.space_seed = demo_version.space_seed},
                                            .row_count = core_count_ * kItemsPerCore,
                                            .query_count = kQueryCount};
    LOCKSTEP_RETURN_IF_ERROR(generator::WriteDataset(dataset, input).status());

    builder::BuildOptions options;
    options.version.name = demo_version.name;
    options.version.space = demo_version.space;
    options.version.shard_count = kShardCount;
    options.version.queries_file = input / "calibration_queries.npy";
    options.version.log_position = 0;
    options.files.vectors = input / "vectors.npy";
    options.files.attributes = {{.name = "price", .path = input / "prices.txt"}};
    std::string prices;
    for (uint64_t row = 0; row < dataset.row_count; ++row) prices += "10\n";
    LOCKSTEP_RETURN_IF_ERROR(WriteFileAtomically(input / "prices.txt", prices));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto store, store::OpenStore(GetStoreUri()));
    LOCKSTEP_RETURN_IF_ERROR(store->CreateIfAbsent());
    LOCKSTEP_RETURN_IF_ERROR(builder::BuildVersion(*store, options).status());

    bench::CatalogPart part{.included_shards = std::vector<bool>(kShardCount, true)};
    LOCKSTEP_ASSIGN_OR_RETURN(part.vectors, builder::OpenVectorFile(input / "vectors.npy"));
    catalogs_[demo_version.name] = {
        .space = demo_version.space, .shard_count = kShardCount, .parts = {part}};
    LOCKSTEP_ASSIGN_OR_RETURN(spaces_.emplace_back(),
                              bench::ReadSpaceQueries(demo_version.space, input / "queries.npy"));
    return absl::OkStatus();
  }

  absl::Status StartCluster() {
    const launcher::ClusterOptions options{.directory = directory_ / "cluster",
                                           .store_uri = GetStoreUri()};
    PrintLine(fmt::format(
        "== Starting {} nodes for {} replicas per shard, {} routers, {} controllers and etcd",
        options.node_count, options.replica_count, options.router_count, options.controller_count));
    LOCKSTEP_ASSIGN_OR_RETURN(cluster_, launcher::LocalCluster::Start(options, stop_token_));
    return absl::OkStatus();
  }

  client::AdminClient ConnectAdmin() const {
    return client::AdminClient(
        {.controller_addresses = cluster_->ListGrpcAddresses(launcher::Role::kController),
         .stop_token = stop_token_});
  }

  std::vector<std::string> ListRouters() const {
    return cluster_->ListGrpcAddresses(launcher::Role::kRouter);
  }

  absl::Status CreateSpaces() const {
    for (const bench::SpaceQueries& space : spaces_) {
      v1::CreateSpaceRequest request;
      request.set_name(space.space);
      request.set_dimension(space.dimension);
      request.set_unverified(true);
      LOCKSTEP_RETURN_IF_ERROR(ConnectAdmin().CreateSpace(request).status());
    }
    return absl::OkStatus();
  }

  // Its vectors are zero, so it is in none of the answers that the load generator checks.
  absl::Status WriteItem() const {
    v1::WriteRequest request;
    request.set_wait_until_visible(true);
    request.set_all_or_nothing(true);
    v1::PutItem& put = *request.add_changes()->mutable_put();
    put.set_id(fmt::to_string(kWrittenId));
    (*put.mutable_attributes())["price"].set_integer_value(kWrittenPrice);
    for (const bench::SpaceQueries& space : spaces_) {
      v1::ItemVector& vector = *put.add_vectors();
      vector.set_space(space.space);
      vector.mutable_values()->Resize(static_cast<int>(space.dimension), 0);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::WriteResponse response,
                              client::WriteClient({ListRouters()}).Write(request));
    PrintLine(fmt::format("== Wrote item {} with price {}, at log position {}", kWrittenId,
                          kWrittenPrice, response.log_position()));
    return absl::OkStatus();
  }

  absl::Status FindWrittenItem() const {
    v1::SearchRequest request;
    request.set_k(1);
    request.set_timeout_ms(10'000);
    request.add_return_attributes("price");
    v1::AttributeRange& range = *request.mutable_filter()->add_ranges();
    range.set_attribute("price");
    range.set_integer_min(kWrittenPrice);
    for (const bench::SpaceQueries& space : spaces_) {
      v1::QueryVector& vector = *request.add_vectors();
      vector.set_space(space.space);
      vector.mutable_values()->Add(space.values.begin(), space.values.begin() + space.dimension);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::SearchResponse response,
                              client::SearchClient({ListRouters()}).Search(request));
    if (response.ids().empty() || response.ids(0) != kWrittenId) {
      return absl::DataLossError(fmt::format("{} lacks the written item", response.version()));
    }
    PrintLine(fmt::format("== {} has item {} with price {}", response.version(), kWrittenId,
                          response.attributes(0).integers(0)));
    return absl::OkStatus();
  }

  absl::Status RollBackVersion(const DemoVersion& demo_version) {
    PrintLine(fmt::format("== Rolling back from {}", demo_version.name));
    client::AdminClient admin = ConnectAdmin();
    LOCKSTEP_ASSIGN_OR_RETURN(const auto response, admin.StartRollbackFrom(demo_version.name));
    return admin.WaitForRollout(response.rollout_id(), v1::ROLLOUT_PHASE_ACTIVE).status();
  }

  absl::Status RollOutVersion(const DemoVersion& demo_version) {
    PrintLine(fmt::format("== Rolling out {} in space {}", demo_version.name, demo_version.space));
    client::AdminClient admin = ConnectAdmin();
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t rollout_id, admin.StartRollout(demo_version.name));
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout rollout,
                              admin.WaitForRollout(rollout_id, v1::ROLLOUT_PHASE_ACTIVE));
    PrintLine(fmt::format("== {} is active at epoch {}", demo_version.name, rollout.epoch()));
    return absl::OkStatus();
  }

  absl::Status WaitForNextEvent() const {
    if (SleepFor(kTimeBetweenEvents, stop_token_)) return absl::OkStatus();
    return absl::CancelledError("interrupted");
  }

  absl::Status RunTimeline() {
    LOCKSTEP_RETURN_IF_ERROR(WaitForNextEvent());
    LOCKSTEP_RETURN_IF_ERROR(WriteItem());
    LOCKSTEP_RETURN_IF_ERROR(RollOutVersion(kSecondVersion));
    LOCKSTEP_RETURN_IF_ERROR(FindWrittenItem());
    LOCKSTEP_RETURN_IF_ERROR(WaitForNextEvent());
    LOCKSTEP_RETURN_IF_ERROR(RollBackVersion(kSecondVersion));
    LOCKSTEP_RETURN_IF_ERROR(FindWrittenItem());
    LOCKSTEP_RETURN_IF_ERROR(WaitForNextEvent());
    PrintLine("== Killing node-0 with SIGKILL");
    cluster_->KillProcess("node-0");
    return WaitForNextEvent();
  }

  absl::StatusOr<bench::RunResult> RunTimelineUnderLoad() {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto queries, bench::QuerySet::Create(spaces_, {}));
    const bench::LoadOptions options{
        .client = {.router_addresses = ListRouters()},
        .qps = core_count_ * kQpsPerCore,
        .duration = kMaxLoadDuration,
        .stream = {.changes_per_second = core_count_ * kChangesPerSecondPerCore,
                   .producer_count = 4},
        .on_progress = PrintLine};
    PrintLine(
        fmt::format("== Sending {} top-{} queries per second, each in both spaces, and {} changes",
                    options.qps, options.k, options.stream.changes_per_second));
    std::stop_source load_stop_source;
    auto load = std::async(std::launch::async, [&] {
      return bench::RunLoad(options, queries, catalogs_, load_stop_source.get_token());
    });
    const absl::Status timeline_status = RunTimeline();
    load_stop_source.request_stop();
    LOCKSTEP_RETURN_IF_ERROR(timeline_status);
    return load.get();
  }

  const std::filesystem::path directory_;
  const std::stop_token stop_token_;
  const uint32_t core_count_ = std::min(GetAvailableCoreCount(), kMaxCoreCount);
  bench::CatalogsByVersion catalogs_;
  std::vector<bench::SpaceQueries> spaces_;
  std::unique_ptr<launcher::LocalCluster> cluster_;
};

absl::Status RunDemo() {
  const std::stop_token stop_token = GetShutdownToken();
  spdlog::set_level(spdlog::level::warn);
  std::string directory = std::filesystem::temp_directory_path() / "lockstep-demo-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeErrnoStatus(directory);
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory, ignored_error);
  };
  return Demo(directory, stop_token).RunScenario();
}

CommandRunner ConfigureDemo(CLI::App& /*command*/) { return RunDemo; }

const Command kDemoCommand(
    "demo",
    "Run a local cluster under load through a write, a rollout, a rollback and a node failure",
    ConfigureDemo);

}  // namespace
}  // namespace lockstep::cli
