#include "store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>

#include "common/file.h"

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
    const bool uses_root = is_root_usable;
    absl::Status status = WriteFile(key, bytes, mode, uses_root ? root_ : "");
    if (uses_root && !status.ok() && !absl::IsAlreadyExists(status) &&
        !absl::IsResourceExhausted(status) && CheckMounted().ok()) {
      // The root may be read-only, or another mount.
      status = WriteFile(key, bytes, mode, "");
      if (status.ok()) is_root_usable = false;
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
    LOCKSTEP_ASSIGN_OR_RETURN(AtomicFile file,
                              AtomicFile::Create(root_ / key, temporary_directory));
    LOCKSTEP_RETURN_IF_ERROR(file.AppendBytes(bytes));
    return mode == PutMode::kReplace ? file.CommitReplacing() : file.CommitIfAbsent();
  }

  // An NFS client remembers for up to a minute that a name is absent. Opening a directory makes it
  // ask the server whether that has changed.
  void RevalidateDirectories(const std::filesystem::path& key) const {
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
