#include "net/grpc_server/reflection.h"

#include <google/protobuf/descriptor.pb.h>

#include "grpc/reflection/v1/reflection.pb.h"

namespace lockstep::rpc {
namespace {

using google::protobuf::FileDescriptor;
using google::protobuf::ServiceDescriptor;
using grpc::reflection::v1::ServerReflectionRequest;
using grpc::reflection::v1::ServerReflectionResponse;

// Only the files of `services` are described. They import nothing.
void DescribeFile(const std::vector<const ServiceDescriptor*>& services, const FileDescriptor* file,
                  ServerReflectionResponse& response) {
  if (std::ranges::find(services, file, &ServiceDescriptor::file) == services.end()) {
    response.mutable_error_response()->set_error_code(
        static_cast<int>(absl::StatusCode::kNotFound));
    response.mutable_error_response()->set_error_message("no such file or symbol");
    return;
  }
  google::protobuf::FileDescriptorProto description;
  file->CopyTo(&description);
  file->CopyJsonNameTo(&description);
  response.mutable_file_descriptor_response()->add_file_descriptor_proto(
      description.SerializeAsString());
}

absl::Status AnswerRequest(const std::vector<const ServiceDescriptor*>& services,
                           const Request& request) {
  ServerReflectionResponse response;
  ServerReflectionRequest& question = *response.mutable_original_request();
  LOCKSTEP_RETURN_IF_ERROR(ParseRequest(request, question));
  const auto& pool = *google::protobuf::DescriptorPool::generated_pool();
  if (question.has_list_services()) {
    for (const ServiceDescriptor* service : services) {
      response.mutable_list_services_response()->add_service()->set_name(service->full_name());
    }
  } else if (question.has_all_extension_numbers_of_type()) {
    response.mutable_all_extension_numbers_response()->set_base_type_name(
        question.all_extension_numbers_of_type());
  } else if (question.has_file_by_filename()) {
    DescribeFile(services, pool.FindFileByName(question.file_by_filename()), response);
  } else {
    DescribeFile(services, pool.FindFileContainingSymbol(question.file_containing_symbol()),
                 response);
  }
  request.call.SendMessage(response);
  return absl::OkStatus();
}

}  // namespace

void AddReflectionMethods(const std::vector<const ServiceDescriptor*>& services,
                          MethodTable& methods) {
  for (const char* version : {"v1", "v1alpha"}) {
    methods[fmt::format("/grpc.reflection.{}.ServerReflection/ServerReflectionInfo", version)] = {
        .kind = MethodKind::kBidirectional, .handler = std::bind_front(AnswerRequest, services)};
  }
}

}  // namespace lockstep::rpc
