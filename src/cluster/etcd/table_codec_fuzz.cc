#include "cluster/etcd/table_codec.h"
#include "common/status.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using lockstep::cluster::DecodeTable;
  const auto table = DecodeTable({reinterpret_cast<const char*>(data), size});
  if (!table) return 0;
  std::string copy = lockstep::cluster::EncodeTable(*table).copy;
  const auto decoded = DecodeTable(copy);
  LOCKSTEP_CHECK(decoded && decoded->SerializeAsString() == table->SerializeAsString());
  // A damaged frame, which random input rarely reaches.
  if (size > 1) copy[data[0] % copy.size()] = static_cast<char>(data[1]);
  DecodeTable(copy);
  return 0;
}
