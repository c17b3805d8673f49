// The server and the client of LogService.

#pragma once

#include <functional>
#include <memory>
#include <string>

#include "change_log/log_source.h"
#include "lockstep/internal/change_log.grpc.pb.h"
#include "net/security.h"

namespace lockstep::change_log {

// Register it with a server for Audience::kCluster. Thread-safe.
class LogService final : public internal::LogService::Service {
 public:
  using SourceGetter = std::function<absl::StatusOr<std::shared_ptr<LogSource>>()>;
  using WriteHandler = std::function<absl::StatusOr<v1::WriteResponse>(const v1::WriteRequest&)>;

  // Without `append_write`, AppendWrite fails with UNAVAILABLE.
  explicit LogService(SourceGetter get_source, WriteHandler append_write = nullptr)
      : get_source_(std::move(get_source)), append_write_(std::move(append_write)) {}

  grpc::Status ReadLog(grpc::ServerContext* context, const internal::ReadLogRequest* request,
                       internal::ReadLogResponse* response) override;
  grpc::Status AppendWrite(grpc::ServerContext* context, const v1::WriteRequest* request,
                           v1::WriteResponse* response) override;

 private:
  const SourceGetter get_source_;
  const WriteHandler append_write_;
};

// Does no I/O.
std::shared_ptr<LogSource> ConnectLogSource(const std::string& address, const Security& security);

}  // namespace lockstep::change_log
