#include "common/digest.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

#include "common/status.h"

namespace lockstep {

Digester::Digester() : context_(EVP_MD_CTX_new(), &EVP_MD_CTX_free) {
  LOCKSTEP_CHECK(EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
}

void Digester::AddBytes(std::string_view bytes) {
  LOCKSTEP_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

std::string Digester::FinishDigest() {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  LOCKSTEP_CHECK(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string ComputeDigest(std::string_view bytes) {
  Digester digester;
  digester.AddBytes(bytes);
  return digester.FinishDigest();
}

std::array<unsigned char, 32> ComputeBinaryDigest(std::string_view bytes) {
  SHA256_CTX context;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(digest.data(), &context);
  return digest;
}

bool IsDigest(std::string_view text) {
  return text.size() == size_t{2} * SHA256_DIGEST_LENGTH &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace lockstep
