#pragma once

#include <memory>
#include <string>

#include "store/store.h"

namespace lockstep::store {

// Returns a store with one file per object. It counts as mounted while `directory`/objects exists.
std::unique_ptr<Store> OpenDirectoryStore(const std::string& directory);

}  // namespace lockstep::store
