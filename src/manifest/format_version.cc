#include "manifest/format_version.h"

#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>

#include <memory>

#include "lockstep/internal/manifest.pb.h"
#include "net/json.h"

namespace lockstep::manifest {
namespace {

namespace protobuf = google::protobuf;

// More shards need a compressed routing table.
constexpr int kMaxFirstFormatShardCount = 1500;

// Returns the schema of the first format: its messages, each with the fields that it had then.
protobuf::FileDescriptorProto DescribeFirstFormat() {
  protobuf::FileDescriptorProto file;
  file.set_name("first_format.proto");
  file.set_package(internal::Manifest::descriptor()->file()->package());
  file.set_syntax("proto3");
  for (const auto& [descriptor, field_count] : {std::pair(internal::Manifest::descriptor(), 14),
                                                {internal::SegmentReference::descriptor(), 5},
                                                {internal::MeasuredRecall::descriptor(), 6},
                                                {internal::BlobReference::descriptor(), 2}}) {
    protobuf::DescriptorProto& message = *file.add_message_type();
    message.set_name(descriptor->name());
    for (int number = 1; number <= field_count; ++number) {
      descriptor->FindFieldByNumber(number)->CopyTo(message.add_field());
    }
  }
  return file;
}

}  // namespace

std::optional<std::string> SerializeInFirstFormat(const internal::Manifest& manifest) {
  if (manifest.format_version() > kFirstFormatVersion ||
      manifest.segments_size() > kMaxFirstFormatShardCount)
    return std::nullopt;
  protobuf::DescriptorPool pool;
  protobuf::DynamicMessageFactory factory;
  const protobuf::Descriptor* descriptor = pool.BuildFile(DescribeFirstFormat())->message_type(0);
  const std::unique_ptr<protobuf::Message> message(factory.GetPrototype(descriptor)->New());
  LOCKSTEP_CHECK(message->ParseFromString(manifest.SerializeAsString()));
  message->DiscardUnknownFields();
  if (message->ByteSizeLong() != manifest.ByteSizeLong()) return std::nullopt;
  return FormatJson(*message, JsonLayout::kIndented);
}

}  // namespace lockstep::manifest
