// File access with errors that name the path, and atomic, durable replacement of files.

#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep {

// An open file descriptor. The const methods are thread-safe.
class File {
 public:
  // `flags` are those of open(2). A missing file gives NOT_FOUND.
  static absl::StatusOr<File> Open(const std::filesystem::path& path, int flags);

  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  int GetDescriptor() const { return descriptor_; }
  const std::filesystem::path& GetPath() const { return path_; }
  absl::StatusOr<uint64_t> GetSize() const;
  // Fills `output`, or fails with DATA_LOSS if the file ends first.
  absl::Status ReadAt(uint64_t offset, std::span<std::byte> output) const;
  absl::Status WriteAt(uint64_t offset, std::string_view bytes) const;
  absl::Status SyncToDisk() const;
  // Removes the clean pages of the first `size_bytes`, or with 0 of the whole file, from the page
  // cache.
  void DropCachedPages(uint64_t size_bytes = 0) const;

 private:
  File(int descriptor, std::filesystem::path path);

  int descriptor_;
  std::filesystem::path path_;
};

// A file that appears at its path only when it is committed whole. Until then it has a temporary
// name in the same directory, which destruction removes. Not thread-safe.
class AtomicFile {
 public:
  // Creates the parent directories of `path`. A `temporary_directory` replaces the same directory,
  // and must be on the same mount.
  static absl::StatusOr<AtomicFile> Create(const std::filesystem::path& path,
                                           const std::filesystem::path& temporary_directory = {});

  AtomicFile(AtomicFile&&) = default;
  AtomicFile& operator=(AtomicFile&&) = default;
  ~AtomicFile();

  absl::Status AppendBytes(std::string_view bytes);
  uint64_t GetSize() const { return size_bytes_; }
  void DropCachedPages() const { file_.DropCachedPages(); }
  // Both make the content and the name durable. CommitIfAbsent fails with ALREADY_EXISTS.
  absl::Status CommitReplacing();
  absl::Status CommitIfAbsent();

 private:
  AtomicFile(File file, std::filesystem::path path);

  File file_;
  std::filesystem::path path_;
  uint64_t size_bytes_ = 0;
};

// Returns whether `path` is the temporary name of an AtomicFile.
bool IsTemporaryFile(const std::filesystem::path& path);
// Deletes the temporary files that crashes left in `directory`, where nothing may be writing.
void RemoveTemporaryFiles(const std::filesystem::path& directory);

// Creates `path` and its parents durably.
absl::Status CreateDirectories(const std::filesystem::path& path);
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path);
absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view bytes);

// Creates `directory` and locks it until the returned file closes. Fails with ABORTED if another
// process holds the lock.
absl::StatusOr<File> LockDirectory(const std::filesystem::path& directory);

}  // namespace lockstep
