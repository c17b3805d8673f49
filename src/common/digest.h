// SHA-256 digests, in lowercase hexadecimal.

#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <string>
#include <string_view>

namespace lockstep {

// Computes a digest incrementally. Not thread-safe.
class Digester {
 public:
  Digester();

  void AddBytes(std::string_view bytes);
  // May be called once.
  std::string FinishDigest();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

std::string ComputeDigest(std::string_view bytes);
// The same as bytes, and several times as fast for a short input.
std::array<unsigned char, 32> ComputeBinaryDigest(std::string_view bytes);

// Returns whether `text` has the form of a digest, which also makes it safe as a file name.
bool IsDigest(std::string_view text);

}  // namespace lockstep
