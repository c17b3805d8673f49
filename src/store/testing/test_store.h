#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "common/testing/temporary_directory.h"
#include "common/time.h"
#include "store/store.h"

namespace lockstep::store {

// An empty store in a temporary directory.
class TestStore {
 public:
  TestStore();

  Store& operator*() const { return *store_; }
  Store* operator->() const { return store_.get(); }
  std::filesystem::path GetPath(std::string_view key) const { return directory_.GetPath() / key; }
  // Moves the modification time of the objects below `prefix` into the past.
  void AgeObjects(const std::string& prefix, Duration age) const;

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<Store> store_;
};

}  // namespace lockstep::store
