#include "net/grpc_server/reflection.h"

#include <google/protobuf/descriptor.pb.h>

#include "grpc/reflection/v1/reflection.pb.h"

namespace lockstep::rpc {
namespace {

using google::protobuf::FileDescriptor;
using google::protobuf::ServiceDescriptor;
using grpc::reflection::v1::ServerReflectionRequest;
using grpc::reflection::v1::ServerReflectionResponse;

struct Descriptions {
  std::vector<const ServiceDescriptor*> services;
  // The serialized files of `services`, and those that they import.
  std::map<const FileDescriptor*, std::string> files;
};

void AddFile(const FileDescriptor* file, Descriptions& descriptions) {
  google::protobuf::FileDescriptorProto message;
  file->CopyTo(&message);
  file->CopyJsonNameTo(&message);
  descriptions.files[file] = message.SerializeAsString();
  for (int i = 0; i < file->dependency_count(); ++i) AddFile(file->dependency(i), descriptions);
}

void DescribeFile(const Descriptions& descriptions, const FileDescriptor* file,
                  ServerReflectionResponse& response) {
  if (!descriptions.files.contains(file)) {
    response.mutable_error_response()->set_error_code(
        static_cast<int>(absl::StatusCode::kNotFound));
    response.mutable_error_response()->set_error_message("no such file or symbol");
    return;
  }
  response.mutable_file_descriptor_response()->add_file_descriptor_proto(
      descriptions.files.at(file));
}

absl::Status AnswerRequest(const Descriptions& descriptions, const Request& request) {
  ServerReflectionResponse response;
  ServerReflectionRequest& question = *response.mutable_original_request();
  LOCKSTEP_RETURN_IF_ERROR(ParseRequest(request, question));
  const auto& pool = *google::protobuf::DescriptorPool::generated_pool();
  if (question.has_list_services()) {
    for (const ServiceDescriptor* service : descriptions.services) {
      response.mutable_list_services_response()->add_service()->set_name(service->full_name());
    }
  } else if (question.has_all_extension_numbers_of_type()) {
    response.mutable_all_extension_numbers_response()->set_base_type_name(
        question.all_extension_numbers_of_type());
  } else if (question.has_file_by_filename()) {
    DescribeFile(descriptions, pool.FindFileByName(question.file_by_filename()), response);
  } else {
    DescribeFile(descriptions, pool.FindFileContainingSymbol(question.file_containing_symbol()),
                 response);
  }
  request.call.SendMessage(response);
  return absl::OkStatus();
}

}  // namespace

void AddReflectionMethods(const std::vector<const ServiceDescriptor*>& services,
                          MethodTable& methods) {
  Descriptions descriptions = {services};
  for (const ServiceDescriptor* service : services) AddFile(service->file(), descriptions);
  for (const char* version : {"v1", "v1alpha"}) {
    methods[fmt::format("/grpc.reflection.{}.ServerReflection/ServerReflectionInfo", version)] = {
        .kind = MethodKind::kBidirectional,
        .handler = std::bind_front(AnswerRequest, descriptions),
        .is_public = true};
  }
}

}  // namespace lockstep::rpc
