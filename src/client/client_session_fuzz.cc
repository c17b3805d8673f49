// The input is what a server sends on a connection with several requests in progress.

#include <set>

#include "client/client_session.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr uint64_t kRequestCount = 4;
  // An empty SETTINGS frame, which must come first.
  constexpr std::string_view kPreface("\0\0\0\4\0\0\0\0\0", 9);
  lockstep::client::ClientSession session({.authority = "router:1"});
  const auto body = std::make_shared<const std::string>(5, '\0');
  for (uint64_t id = 0; id < kRequestCount; ++id) session.StartRequest({id, "/a/b", body}, {});
  std::string output;
  absl::Status status = session.TakeOutput(output);
  session.CancelRequest(0);
  status.Update(session.ReceiveBytes(kPreface));
  if (status.ok()) status = session.ReceiveBytes({reinterpret_cast<const char*>(data), size});
  if (status.ok()) session.TakeOutput(output).IgnoreError();
  session.FailAllRequests(absl::UnavailableError("closed"));

  std::multiset<uint64_t> ids;
  for (const auto& result : session.TakeResults()) ids.insert(result.id);
  LOCKSTEP_CHECK(ids == (std::multiset<uint64_t>{1, 2, 3}));
  return 0;
}
