#include "controller/admin/admin_server.h"

namespace lockstep::controller {

absl::StatusOr<std::unique_ptr<rpc::BlockingServer>> StartAdminServer(const ServerOptions& options,
                                                                      AdminService& service,
                                                                      CommandLog& log) {
  rpc::BlockingServerOptions server = {
      .address = options.GetListenAddress(options.grpc_port),
      .security = options.security,
      .token = options.security.admin_token,
      .service = v1::ClusterStatus::descriptor()->file()->service(0)};
  const auto add_method = [&](const std::string& name, auto method) {
    server.handlers[name] = log.WrapHandler(name, rpc::BindHandler(service, method));
  };
  add_method("GetStatus", &AdminService::GetStatus);
  add_method("StartRollout", &AdminService::StartRollout);
  add_method("PlanRollout", &AdminService::PlanRollout);
  add_method("WaitForRollout", &AdminService::WaitForRollout);
  add_method("Activate", &AdminService::Activate);
  add_method("ActivateVersion", &AdminService::ActivateVersion);
  add_method("Abort", &AdminService::Abort);
  add_method("AbortVersion", &AdminService::AbortVersion);
  add_method("Rollback", &AdminService::Rollback);
  add_method("RollbackFromVersion", &AdminService::RollbackFromVersion);
  add_method("RollbackPastUpserts", &AdminService::RollbackPastUpserts);
  add_method("Retire", &AdminService::Retire);
  add_method("RetirePreviousVersion", &AdminService::RetirePreviousVersion);
  add_method("DeleteAlias", &AdminService::DeleteAlias);
  add_method("DrainNode", &AdminService::DrainNode);
  add_method("UndrainNode", &AdminService::UndrainNode);
  add_method("RemoveNode", &AdminService::RemoveNode);
  add_method("UpdateBlocklist", &AdminService::UpdateBlocklist);
  add_method("ListBlocklist", &AdminService::ListBlocklist);
  add_method("ListReferences", &AdminService::ListReferences);
  add_method("ListQueries", &AdminService::ListQueries);
  add_method("SearchExactly", &AdminService::SearchExactly);
  add_method("RollbackToVersion", &AdminService::RollbackToVersion);
  add_method("GetLogPosition", &AdminService::GetLogPosition);
  add_method("CreateSpace", &AdminService::CreateSpace);
  add_method("CreateAttribute", &AdminService::CreateAttribute);
  add_method("ListMissingVectors", &AdminService::ListMissingVectors);
  add_method("TruncateLog", &AdminService::TruncateLog);
  add_method("Restore", &AdminService::Restore);
  return rpc::BlockingServer::Start(std::move(server));
}

}  // namespace lockstep::controller
