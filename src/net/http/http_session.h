#pragma once

#include <span>

#include "net/http/http_server.h"
#include "net/listener/protocol_session.h"
#include "net/loop_threads.h"

namespace lockstep {

// Returns the server side of HTTP/1.1, which handles one request at a time. `routes` must stay
// valid while it receives input. `post_task` runs a task on the session's thread.
std::shared_ptr<ProtocolSession> MakeHttpSession(std::span<const HttpRoute> routes,
                                                 SessionHost& host, TaskPoster post_task);

}  // namespace lockstep
