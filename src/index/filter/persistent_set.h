#pragma once

#include <array>
#include <cstddef>
#include <memory>

#include "absl/container/flat_hash_set.h"

namespace lockstep::index {

// The default leaf of a PersistentSet.
template <typename Key>
class HashSetLeaf {
 public:
  bool ContainsElement(Key key) const { return keys_.contains(key); }
  void InsertElement(Key key) { keys_.insert(key); }
  void EraseElement(Key key) { keys_.erase(key); }
  template <typename Visitor>
  void VisitElements(const Visitor& visit) const {
    for (const Key key : keys_) visit(key);
  }

 private:
  absl::flat_hash_set<Key> keys_;
};

// A hash set whose copies share memory: a copy takes constant time, and a change copies only one of
// 4,096 leaves. It suits up to a few million elements. A copy may be changed while other threads
// read the original, provided that the original outlives the change.
template <typename Key, typename Leaf = HashSetLeaf<Key>>
class PersistentSet {
 public:
  size_t GetSize() const { return size_; }

  bool ContainsElement(Key key) const {
    const size_t index = GetLeafIndex(key);
    const Branch* const branch = branches_[index / kFanOut].get();
    const Leaf* const leaf = branch != nullptr ? (*branch)[index % kFanOut].get() : nullptr;
    return leaf != nullptr && leaf->ContainsElement(key);
  }

  // Inserts or erases `key`. Returns whether that changed the set.
  bool SetMembership(Key key, bool is_member) {
    if (ContainsElement(key) == is_member) return false;
    const size_t index = GetLeafIndex(key);
    Leaf& leaf = MakeUnshared(MakeUnshared(branches_[index / kFanOut])[index % kFanOut]);
    if (is_member) {
      leaf.InsertElement(key);
      ++size_;
    } else {
      leaf.EraseElement(key);
      --size_;
    }
    return true;
  }

  // In no particular order.
  template <typename Visitor>
  void VisitElements(const Visitor& visit) const {
    for (const std::shared_ptr<Branch>& branch : branches_) {
      for (size_t index = 0; branch != nullptr && index < kFanOut; ++index) {
        if ((*branch)[index] != nullptr) (*branch)[index]->VisitElements(visit);
      }
    }
  }

 private:
  static constexpr size_t kFanOut = 64;
  using Branch = std::array<std::shared_ptr<Leaf>, kFanOut>;

  // A leaf uses the low bits of the same hash.
  static size_t GetLeafIndex(Key key) {
    return (absl::Hash<Key>()(key) >> 40) % (kFanOut * kFanOut);
  }

  template <typename Node>
  static Node& MakeUnshared(std::shared_ptr<Node>& node) {
    if (node == nullptr) node = std::make_shared<Node>();
    if (node.use_count() > 1) node = std::make_shared<Node>(*node);
    return *node;
  }

  std::array<std::shared_ptr<Branch>, kFanOut> branches_;
  size_t size_ = 0;
};

}  // namespace lockstep::index
