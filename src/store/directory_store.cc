#include "store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>

#include "common/file.h"
#include "store/write_probe.h"

namespace lockstep::store {
namespace {

constexpr std::string_view kLogPrefix = "clusters/";
// Of the name that AtomicFile gives a temporary file, without its suffix.
constexpr size_t kTemporaryNameLength = 17;

class DirectoryStore final : public Store {
 public:
  explicit DirectoryStore(const std::string& directory) : uri_(directory), root_(directory) {}

  const std::string& GetUri() const override { return uri_; }

  absl::Status CreateIfAbsent() override { return CreateDirectories(root_ / "objects"); }

  absl::Status ReadObject(const std::string& key, ByteRange range,
                          const ChunkConsumer& consumer) override {
    absl::StatusOr<File> file = File::Open(root_ / key, O_RDONLY);
    if (absl::IsNotFound(file.status())) {
      RevalidateDirectories(key);
      file = File::Open(root_ / key, O_RDONLY);
    }
    if (!file.ok()) return ClassifyError(file.status());
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
    if (range.offset >= file_size) return absl::OkStatus();
    const uint64_t end = range.offset + std::min(range.size_bytes, file_size - range.offset);
    std::string buffer(std::min<uint64_t>(kMaxChunkBytes, end - range.offset), '\0');
    for (uint64_t offset = range.offset; offset < end; offset += buffer.size()) {
      buffer.resize(std::min<uint64_t>(buffer.size(), end - offset));
      LOCKSTEP_RETURN_IF_ERROR(file->ReadAt(offset, std::as_writable_bytes(std::span(buffer))));
      LOCKSTEP_RETURN_IF_ERROR(consumer(buffer));
    }
    return absl::OkStatus();
  }

  absl::Status PutObject(const std::string& key, std::string_view bytes, PutMode mode) override {
    LOCKSTEP_RETURN_IF_ERROR(CheckMounted());
    // `cp` and `tar` fail on a file that vanishes, and a backup runs beside writes and builds.
    std::atomic<bool>& is_root_usable =
        key.starts_with(kLogPrefix) ? is_root_usable_for_logs_ : is_root_usable_for_versions_;
    const bool uses_root = is_root_usable && IsOnRootDevice(key);
    absl::Status status = WriteFile(key, bytes, mode, uses_root ? root_ : "");
    if (uses_root && !status.ok() && !absl::IsAlreadyExists(status) && CheckMounted().ok()) {
      // The root may be read-only, be another mount of the device, or have its own quota.
      const bool is_root_full = absl::IsResourceExhausted(status);
      status = WriteFile(key, bytes, mode, "");
      if (status.ok() && !is_root_full) is_root_usable = false;
    }
    // The writer of an existing file or directory may have failed before it synced the entry.
    if (status.ok() || absl::IsAlreadyExists(status)) {
      LOCKSTEP_RETURN_IF_ERROR(ClassifyError(SyncDirectories(key)));
    }
    return ClassifyError(status);
  }

  absl::StatusOr<ObjectInfo> GetObjectInfo(const std::string& key) override {
    const std::filesystem::path path = root_ / key;
    struct stat attributes{};
    int result = stat(path.c_str(), &attributes);
    if (result != 0 && errno == ENOENT) {
      RevalidateDirectories(key);
      result = stat(path.c_str(), &attributes);
    }
    if (result != 0) {
      return ClassifyError(MakeErrnoStatus("cannot stat " + path.string()));
    }
    const std::chrono::system_clock::time_point modification_time(
        std::chrono::seconds(attributes.st_mtim.tv_sec) +
        std::chrono::nanoseconds(attributes.st_mtim.tv_nsec));
    return ObjectInfo{key, static_cast<uint64_t>(attributes.st_size), modification_time};
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& prefix) override {
    return ListObjectsAfter(prefix, "");
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListObjectsAfter(const std::string& prefix,
                                                           const std::string& start_key) override {
    LOCKSTEP_ASSIGN_OR_RETURN(std::vector<ObjectInfo> files, ListFiles(prefix, start_key));
    std::erase_if(files, [](const ObjectInfo& file) { return IsTemporaryFile(file.key); });
    return files;
  }

  bool ScansAllKeys() const override { return true; }

  absl::Status DeleteObject(const std::string& key) override {
    const std::filesystem::path path = root_ / key;
    // Otherwise a power loss could restore the name of a version whose blobs are deleted.
    if (unlink(path.c_str()) == 0) return SyncDirectories(key);
    return errno == ENOENT ? CheckMounted() : MakeErrnoStatus("cannot delete " + path.string());
  }

  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point time) override {
    // Only blobs are large, and the other files of the directory may not be the store's.
    LOCKSTEP_ASSIGN_OR_RETURN(auto files, ListFiles(std::string(kBlobPrefix)));
    std::error_code error;
    for (std::filesystem::directory_iterator entry(root_, error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (name.find_first_not_of("0123456789abcdef", 1) != kTemporaryNameLength) continue;
      const absl::StatusOr<ObjectInfo> file = GetObjectInfo(name);
      if (file.ok()) files.push_back(*file);
    }
    for (const ObjectInfo& file : files) {
      if (IsTemporaryFile(file.key) && file.modification_time < time) {
        LOCKSTEP_RETURN_IF_ERROR(DeleteObject(file.key));
      }
    }
    return absl::OkStatus();
  }

 private:
  absl::Status WriteFile(const std::string& key, std::string_view bytes, PutMode mode,
                         const std::filesystem::path& temporary_directory) const {
    if (!temporary_directory.empty() && std::filesystem::path(key).filename() == kWriteProbeName)
      return ProbeDirectory((root_ / key).parent_path(), bytes);
    LOCKSTEP_ASSIGN_OR_RETURN(AtomicFile file,
                              AtomicFile::Create(root_ / key, temporary_directory));
    LOCKSTEP_RETURN_IF_ERROR(file.AppendBytes(bytes));
    return mode == PutMode::kReplace ? file.CommitReplacing() : file.CommitIfAbsent();
  }

  // Checks the permissions of `directory`, and writes `bytes` to the root, which has its device.
  absl::Status ProbeDirectory(const std::filesystem::path& directory,
                              std::string_view bytes) const {
    LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(directory));
    if (faccessat(AT_FDCWD, directory.c_str(), W_OK | X_OK, AT_EACCESS) != 0)
      return MakeErrnoStatus("cannot write to " + directory.string());
    const std::filesystem::path path = root_ / kWriteProbeName;
    LOCKSTEP_RETURN_IF_ERROR(WriteFileAtomically(path, bytes));
    unlink(path.c_str());
    return absl::OkStatus();
  }

  // Compares the device of the root with that of the deepest existing directory of `key`.
  bool IsOnRootDevice(std::filesystem::path key) const {
    struct stat root_attributes{};
    struct stat attributes{};
    do {
      key = key.parent_path();
    } while (stat((root_ / key).c_str(), &attributes) != 0 && key.has_relative_path());
    return stat(root_.c_str(), &root_attributes) == 0 &&
           root_attributes.st_dev == attributes.st_dev;
  }

  // An NFS client remembers for up to a minute that a name is absent. Opening a directory makes it
  // ask the server whether that has changed, which takes a round trip.
  void RevalidateDirectories(const std::filesystem::path& key) const {
    if (File::Open(root_ / key.parent_path(), O_RDONLY | O_DIRECTORY).ok()) return;
    std::filesystem::path directory = root_;
    for (const std::filesystem::path& name : key) {
      if (!File::Open(directory, O_RDONLY | O_DIRECTORY).ok()) return;
      directory /= name;
    }
  }

  // Syncs each directory from that of `key` up to the root.
  absl::Status SyncDirectories(std::filesystem::path key) const {
    while (key.has_relative_path()) {
      key = key.parent_path();
      LOCKSTEP_ASSIGN_OR_RETURN(const File directory,
                                File::Open(root_ / key, O_RDONLY | O_DIRECTORY));
      LOCKSTEP_RETURN_IF_ERROR(directory.SyncToDisk());
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListFiles(const std::string& prefix,
                                                    const std::string& start_key = "") {
    std::vector<ObjectInfo> objects;
    const std::filesystem::path directory = root_ / prefix;
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
         !error && entry != end; entry.increment(error)) {
      std::error_code type_error;
      if (entry->is_directory(type_error)) continue;
      const std::string key = prefix + entry->path().native().substr(directory.native().size());
      if (key <= start_key) continue;
      absl::StatusOr<ObjectInfo> object = GetObjectInfo(key);
      if (absl::IsNotFound(object.status())) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(objects.emplace_back(), std::move(object));
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return absl::ErrnoToStatus(error.value(), "cannot list " + directory.string());
    }
    LOCKSTEP_RETURN_IF_ERROR(CheckMounted());
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  absl::Status CheckMounted() const {
    std::error_code error;
    if (std::filesystem::is_directory(root_ / kBlobPrefix, error) ||
        std::filesystem::is_directory(root_ / kUnmigratedBlobPrefix, error)) {
      return absl::OkStatus();
    }
    return absl::UnavailableError(fmt::format(
        "store {} has no objects directory: it is not mounted, or it is new and needs `mkdir {}`",
        uri_, (root_ / kBlobPrefix).string()));
  }

  absl::Status ClassifyError(const absl::Status& status) const {
    if (!status.ok()) LOCKSTEP_RETURN_IF_ERROR(CheckMounted());
    return status;
  }

  std::string uri_;
  std::filesystem::path root_;
  // For temporary files. The two kinds of objects may be on different mounts.
  std::atomic<bool> is_root_usable_for_logs_ = true;
  std::atomic<bool> is_root_usable_for_versions_ = true;
};

}  // namespace

std::unique_ptr<Store> OpenDirectoryStore(const std::string& directory) {
  return std::make_unique<DirectoryStore>(directory);
}

}  // namespace lockstep::store
