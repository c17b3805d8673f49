#include "store/testing/test_store.h"

namespace lockstep::store {

TestStore::TestStore() : store_(OpenStore(directory_.GetPath()).value()) {
  LOCKSTEP_CHECK(store_->CreateIfAbsent().ok());
}

void TestStore::AgeObjects(const std::string& prefix, Duration age) const {
  const std::vector<ObjectInfo> objects = store_->ListObjects(prefix).value();
  for (const ObjectInfo& object : objects) {
    const std::filesystem::path path = GetPath(object.key);
    std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) - age);
  }
}

}  // namespace lockstep::store
