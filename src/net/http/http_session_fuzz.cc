// Sends arbitrary bytes, in arbitrary pieces, to an HTTP session.

#include <fuzzer/FuzzedDataProvider.h>

#include "net/http/http_session.h"
#include "net/testing/fake_session_host.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto echo_body = [](std::string body, const lockstep::HttpResponder& respond) {
    LOCKSTEP_CHECK(body.size() <= 100);
    respond({.body = std::move(body)});
  };
  const std::vector<lockstep::HttpRoute> routes = {{"POST", "/", "", echo_body, 100},
                                                   {"GET", "/", "token", echo_body, 100}};
  lockstep::FakeSessionHost host;
  const auto session = lockstep::MakeHttpSession(routes, host, [](const auto& task) { task(); });
  FuzzedDataProvider input(data, size);
  std::string output;
  LOCKSTEP_CHECK(session->ReceiveBytes(input.ConsumeBool() ? "POST / HTTP/1.1\r\n" : "", {}).ok());
  while (input.remaining_bytes() > 0 && !session->IsFinished()) {
    LOCKSTEP_CHECK(session->ReceiveBytes(input.ConsumeRandomLengthString(), {}).ok());
    LOCKSTEP_CHECK(session->TakeOutput(output, 64).ok());
  }
  return 0;
}
