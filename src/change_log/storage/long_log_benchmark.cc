// Extends the log of a stopped cluster in a directory store by days of price updates, with the
// checkpoints that a leader would write. scripts/benchmarks/time_long_log.py runs it.

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <map>

#include "change_log/history.h"
#include "change_log/storage/checkpoint_writer.h"
#include "change_log/writer/entry_builder.h"

namespace lockstep::change_log {
namespace {

struct Options {
  std::string store_directory;
  std::string cluster_name;
  uint64_t entry_count = 1'000'000;
  // Each is changed once. Their ids start at 0.
  uint64_t item_count = 5'000'000;
  uint64_t checkpoint_entry_count = 500;
};

// Changes the items from `first_id` to `end_id`.
EntryPointer MakePriceEntry(const LogFold& fold, uint64_t first_id, uint64_t end_id) {
  internal::LogEntry entry;
  for (uint64_t id = first_id; id < end_id; ++id) {
    auto& update = *entry.add_changes()->mutable_update();
    update.set_id(fmt::to_string(id));
    (*update.mutable_attributes())["price"].set_integer_value(static_cast<int64_t>(id % 1000));
  }
  LinkEntry(fold, fold.GetHistory().end().term(), fold.GetState().time_ms(), entry);
  return EncodeEntry(std::move(entry));
}

// The entries that the last checkpoint replaces share one file per checkpoint, so that millions of
// them take directory entries, but few inodes and blocks.
absl::Status ExtendLog(const Options& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto directory, store::OpenStore(options.store_directory));
  const LogStore store(GetThreadScheduler(), *directory, options.cluster_name);
  LOCKSTEP_ASSIGN_OR_RETURN(StoredLog log, store.LoadLog());
  const std::filesystem::path root = options.store_directory + "/" + store.GetPrefix();
  std::map<uint64_t, EntryPointer> entries;
  const auto find_entry = [&](uint64_t position) {
    return entries.contains(position) ? entries.at(position) : nullptr;
  };
  for (uint64_t index = 0; index < options.entry_count; ++index) {
    const EntryPointer entry =
        MakePriceEntry(log.fold, index * options.item_count / options.entry_count,
                       (index + 1) * options.item_count / options.entry_count);
    LOCKSTEP_RETURN_IF_ERROR(log.fold.ApplyEntry(*entry));
    entries[entry->GetPosition()] = entry;
    // The log ends just before a checkpoint is due, so that a new leader reads the most entries.
    const uint64_t remaining_count = options.entry_count - index;
    const bool ends_checkpoint = remaining_count % options.checkpoint_entry_count == 0;
    const std::filesystem::path path = root / GetEntryKey(entry->GetPosition());
    if (entries.size() == 1 || ends_checkpoint ||
        remaining_count < options.checkpoint_entry_count) {
      std::ofstream(path, std::ios::binary) << entry->bytes;
    } else {
      std::filesystem::create_hard_link(root / GetEntryKey(entries.begin()->first), path);
    }
    if (!ends_checkpoint) continue;
    const LogReader reader(GetThreadScheduler(), {store.MakeSource()}, log.fold.GetHistory(),
                           log.GetCheckpointPosition(), find_entry);
    LOCKSTEP_ASSIGN_OR_RETURN(log.checkpoint, WriteCheckpoint(log.fold.StartCheckpoint(),
                                                              log.checkpoint, reader, store, {}));
    entries.clear();
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace lockstep::change_log

int main(int argc, char** argv) try {
  lockstep::change_log::Options options;
  CLI::App app("Extends the log of a stopped cluster");
  app.add_option("--store", options.store_directory)->required();
  app.add_option("--cluster-name", options.cluster_name)->required();
  app.add_option("--entries", options.entry_count);
  app.add_option("--items", options.item_count);
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = lockstep::change_log::ExtendLog(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
