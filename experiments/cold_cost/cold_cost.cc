// Measures what the first queries on a freshly loaded node cost, for four ways to hold segments.
// Lockstep uses the first. Results: journal/warm-gate.md.
//
//   cmake --build build/release --target cold_cost
//   build/release/cold_cost --store DIRECTORY --version NAME

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "index/quantizer.h"
#include "index/searcher.h"
#include "node/replicas/version_cache.h"
#include "version/manifest.h"

namespace lockstep::experiments {
namespace {

constexpr int kSegmentCount = 12;
constexpr uint32_t kLimit = 100;
constexpr size_t kFirstQueryCount = 16;

enum class Memory { kHugePages, kSmallPages, kMappedPageCache, kMappedDisk };

class LoadedSegment {
 public:
  LoadedSegment(const std::filesystem::path& path, Memory memory) {
    const File file = File::Open(path, O_RDONLY).value();
    const size_t size_bytes = file.GetSize().value();
    const bool mapped = memory == Memory::kMappedPageCache || memory == Memory::kMappedDisk;
    void* address =
        mapped
            ? mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED, file.GetDescriptor(), 0)
            : mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    LOCKSTEP_CHECK(address != MAP_FAILED);
    bytes_ = {static_cast<std::byte*>(address), size_bytes};
    if (!mapped) {
      madvise(address, size_bytes, memory == Memory::kHugePages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
      LOCKSTEP_CHECK(file.ReadAt(0, bytes_).ok());
    }
    segment_ = index::Segment::Open(bytes_).value();
    // Open read every page, which a lazily mapped index would not do.
    if (mapped) madvise(address, size_bytes, MADV_DONTNEED);
    if (memory == Memory::kMappedDisk)
      posix_fadvise(file.GetDescriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
  LoadedSegment(const LoadedSegment&) = delete;
  LoadedSegment& operator=(const LoadedSegment&) = delete;
  ~LoadedSegment() { munmap(bytes_.data(), bytes_.size()); }

  const index::Segment* GetSegment() const { return segment_.get(); }

 private:
  std::span<std::byte> bytes_;
  std::unique_ptr<index::Segment> segment_;
};

int64_t CountPageFaults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

void MeasureMemory(const std::filesystem::path& store_path, const node::LoadedVersion& version,
                   Memory memory, index::Searcher& searcher) {
  std::deque<LoadedSegment> loaded_segments;
  std::vector<const index::Segment*> segments(
      std::min(kSegmentCount, version.manifest.segments_size()));
  for (size_t shard = 0; shard < segments.size(); ++shard) {
    const std::string key = store::GetBlobKey(version.manifest.segments(shard).blob().digest());
    segments[shard] = loaded_segments.emplace_back(store_path / key, memory).GetSegment();
  }
  const auto measure_queries = [&](size_t begin, size_t end) {
    const int64_t start_fault_count = CountPageFaults();
    const TimePoint start_time = Clock::now();
    for (size_t i = begin; i < end; ++i) {
      const index::SearchQuery query{.segments = segments,
                                     .vector = version.GetSampleQueries().GetRow(i),
                                     .calibration = version.calibration.get(),
                                     .k = node::LoadedVersion::kWarmUpK,
                                     .limit = kLimit};
      LOCKSTEP_CHECK(searcher.Search({&query, 1}, version.quantizer.get()).front().ok());
    }
    fmt::print(" {:9.1f} us {:6.1f} faults",
               1e6 * ToSeconds(Clock::now() - start_time) / (end - begin),
               static_cast<double>(CountPageFaults() - start_fault_count) / (end - begin));
  };
  const size_t query_count = version.GetSampleQueries().GetRowCount();
  measure_queries(0, kFirstQueryCount);
  measure_queries(kFirstQueryCount, query_count);
  measure_queries(0, query_count);
  fmt::print("\n");
}

absl::Status MeasureVersion(const std::string& store_path, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store, store::OpenStore(store_path));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto stored, version::ReadManifest(*store, name));
  cluster::LoadedManifest manifest{.manifest = stored.manifest,
                                   .schema = version::GetSchema(stored.manifest)};
  if (stored.manifest.has_quantizer()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto bytes,
                              store::ReadBlob(*store, stored.manifest.quantizer()));
    LOCKSTEP_ASSIGN_OR_RETURN(manifest.quantizer, index::Quantizer::Parse(bytes));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto samples, store::ReadBlob(*store, stored.manifest.samples()));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto version, node::MakeLoadedVersion(manifest, samples));
  fmt::print("Per query: the first {}, the other {}, and all of them again\n", kFirstQueryCount,
             version->GetSampleQueries().GetRowCount() - kFirstQueryCount);
  // The first row also grows the searcher's scratch memory, so it is repeated.
  index::Searcher searcher;
  for (const auto& [label, memory] : {std::pair{"(discard)", Memory::kHugePages},
                                      {"huge pages", Memory::kHugePages},
                                      {"small pages", Memory::kSmallPages},
                                      {"mapped, cached", Memory::kMappedPageCache},
                                      {"mapped, on disk", Memory::kMappedDisk}}) {
    fmt::print("{:16}", label);
    MeasureMemory(store_path, *version, memory, searcher);
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace lockstep::experiments

int main(int argc, char** argv) {
  CLI::App app("Measure the cost of the first queries on fresh segments");
  std::string store_path;
  std::string version_name;
  app.add_option("--store", store_path, "A directory store")->required();
  app.add_option("--version", version_name, "A version with more than 16 sample queries")
      ->required();
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = lockstep::experiments::MeasureVersion(store_path, version_name);
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
