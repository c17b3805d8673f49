#include "common/testing/temporary_directory.h"

#include <cstdlib>

#include "common/status.h"

namespace lockstep {

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "lockstep-XXXXXX";
  LOCKSTEP_CHECK(mkdtemp(path.data()) != nullptr);
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

}  // namespace lockstep
