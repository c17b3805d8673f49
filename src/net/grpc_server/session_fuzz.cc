// Sends arbitrary bytes as the body of each kind of call, and then as HTTP/2 frames.

#include <fuzzer/FuzzedDataProvider.h>

#include "lockstep/v1/search.pb.h"
#include "net/grpc_server/reflection.h"
#include "net/grpc_server/session.h"
#include "net/testing/fake_session_host.h"
#include "net/testing/http2_frames.h"

namespace lockstep::rpc {
namespace {

std::shared_ptr<const MethodTable> MakeMethods() {
  MethodTable methods;
  methods["/search"].handler = [](const Request& request) -> absl::Status {
    v1::SearchRequest search;
    LOCKSTEP_RETURN_IF_ERROR(ParseRequest(request, search));
    request.call.SendResponse(search);
    return absl::OkStatus();
  };
  AddReflectionMethods({v1::SearchRequest::descriptor()->file()->service(0)}, methods);
  return std::make_shared<const MethodTable>(std::move(methods));
}

void RunSession(FuzzedDataProvider& input) {
  static const std::shared_ptr<const MethodTable> methods = MakeMethods();
  FakeSessionHost host;
  const auto session = std::make_shared<Session>(methods, host);
  const auto exchange_bytes = [&](const std::string& bytes) {
    std::string output;
    return session->ReceiveBytes(bytes, {}).ok() && session->TakeOutput(output, 1 << 20).ok();
  };
  LOCKSTEP_CHECK(exchange_bytes(MakeHttp2Preface()));
  int stream_id = 1;
  for (const auto& [path, method] : *methods) {
    std::string call =
        MakeCallHeaders(stream_id, {{":path", path},
                                    {"grpc-encoding", "gzip"},
                                    {"grpc-timeout", input.ConsumeRandomLengthString(12)}});
    for (const bool is_last : {false, input.ConsumeBool()}) {
      call += MakeHttp2Frame(0, static_cast<int>(is_last), stream_id,
                             input.ConsumeRandomLengthString(1000));
    }
    if (!exchange_bytes(call)) return;
    stream_id += 2;
  }
  exchange_bytes(input.ConsumeRemainingBytesAsString());
}

}  // namespace
}  // namespace lockstep::rpc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  lockstep::rpc::RunSession(input);
  return 0;
}
