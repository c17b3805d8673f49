#include "common/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "absl/random/random.h"

namespace lockstep {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";

absl::Status MakeFileError(std::string_view operation, const std::filesystem::path& path) {
  return MakeErrnoStatus(fmt::format("cannot {} {}", operation, path.string()));
}

std::filesystem::path GetParent(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

absl::Status SyncParent(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const File parent, File::Open(GetParent(path), O_RDONLY | O_DIRECTORY));
  return parent.SyncToDisk();
}

}  // namespace

absl::StatusOr<File> File::Open(const std::filesystem::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0666);
  if (descriptor < 0) return MakeFileError("open", path);
  return File(descriptor, path);
}

File::File(int descriptor, std::filesystem::path path)
    : descriptor_(descriptor), path_(std::move(path)) {}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

absl::StatusOr<uint64_t> File::GetSize() const {
  struct stat attributes{};
  if (fstat(descriptor_, &attributes) != 0) return MakeFileError("stat", path_);
  return attributes.st_size;
}

absl::Status File::ReadAt(uint64_t offset, std::span<std::byte> output) const {
  while (!output.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(descriptor_, output.data(), output.size(), offset));
    if (count < 0) return MakeFileError("read", path_);
    if (count == 0) {
      return absl::DataLossError(fmt::format("{} is truncated at byte {}", path_.string(), offset));
    }
    output = output.subspan(count);
    offset += count;
  }
  return absl::OkStatus();
}

absl::Status File::WriteAt(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (count < 0) return MakeFileError("write", path_);
    bytes.remove_prefix(count);
    offset += count;
  }
  return absl::OkStatus();
}

absl::Status File::SyncToDisk() const {
  return fsync(descriptor_) == 0 ? absl::OkStatus() : MakeFileError("sync", path_);
}

void File::DropCachedPages(uint64_t size_bytes) const {
  posix_fadvise(descriptor_, 0, size_bytes, POSIX_FADV_DONTNEED);
}

absl::StatusOr<AtomicFile> AtomicFile::Create(const std::filesystem::path& path,
                                              const std::filesystem::path& temporary_directory) {
  LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(GetParent(path)));
  const std::filesystem::path temporary_path =
      (temporary_directory.empty() ? GetParent(path) : temporary_directory) /
      fmt::format(".{:016x}{}", absl::BitGen()(), kTemporarySuffix);
  LOCKSTEP_ASSIGN_OR_RETURN(File file, File::Open(temporary_path, O_CREAT | O_EXCL | O_WRONLY));
  return AtomicFile(std::move(file), path);
}

AtomicFile::AtomicFile(File file, std::filesystem::path path)
    : file_(std::move(file)), path_(std::move(path)) {}

AtomicFile::~AtomicFile() {
  if (file_.GetDescriptor() >= 0) unlink(file_.GetPath().c_str());
}

absl::Status AtomicFile::AppendBytes(std::string_view bytes) {
  LOCKSTEP_RETURN_IF_ERROR(file_.WriteAt(size_bytes_, bytes));
  // Starts the writeback early. Otherwise the final sync of a large file stalls other files' syncs.
  constexpr uint64_t kWritebackBytes = 8 << 20;
  if (size_bytes_ % kWritebackBytes + bytes.size() >= kWritebackBytes) {
    sync_file_range(file_.GetDescriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  size_bytes_ += bytes.size();
  return absl::OkStatus();
}

absl::Status AtomicFile::CommitReplacing() {
  LOCKSTEP_RETURN_IF_ERROR(file_.SyncToDisk());
  if (rename(file_.GetPath().c_str(), path_.c_str()) != 0) return MakeFileError("replace", path_);
  return SyncParent(path_);
}

absl::Status AtomicFile::CommitIfAbsent() {
  LOCKSTEP_RETURN_IF_ERROR(file_.SyncToDisk());
  if (link(file_.GetPath().c_str(), path_.c_str()) != 0) return MakeFileError("create", path_);
  unlink(file_.GetPath().c_str());
  return SyncParent(path_);
}

bool IsTemporaryFile(const std::filesystem::path& path) {
  const std::string name = path.filename();
  return name.starts_with('.') && name.ends_with(kTemporarySuffix);
}

void RemoveTemporaryFiles(const std::filesystem::path& directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (IsTemporaryFile(entry.path())) std::filesystem::remove(entry.path(), error);
  }
}

absl::Status CreateDirectories(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return absl::OkStatus();
  if (path.empty()) return absl::InvalidArgumentError("the directory path is empty");
  LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(GetParent(path)));
  std::filesystem::create_directory(path, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create directory " + path.string());
  return SyncParent(path);
}

absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  // Reads to the end of the stream, because pipes and files in /proc have no size.
  std::string content;
  std::array<char, 65536> chunk{};
  while (true) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(file.GetDescriptor(), chunk.data(), chunk.size()));
    if (count < 0) return MakeFileError("read", path);
    if (count == 0) return content;
    content.append(chunk.data(), count);
  }
}

absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(AtomicFile file, AtomicFile::Create(path));
  LOCKSTEP_RETURN_IF_ERROR(file.AppendBytes(bytes));
  return file.CommitReplacing();
}

absl::StatusOr<File> LockDirectory(const std::filesystem::path& directory) {
  LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(directory));
  LOCKSTEP_ASSIGN_OR_RETURN(File file, File::Open(directory, O_RDONLY | O_DIRECTORY));
  if (flock(file.GetDescriptor(), LOCK_EX | LOCK_NB) != 0) {
    return absl::AbortedError(
        fmt::format("directory {} is in use by another process", directory.string()));
  }
  return file;
}

}  // namespace lockstep
