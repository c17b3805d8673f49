#include "controller/monitoring/command_log.h"

#include <google/protobuf/text_format.h>
#include <grpcpp/server_context.h>
#include <grpcpp/support/server_interceptor.h>
#include <spdlog/spdlog.h>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/strip.h"
#include "absl/time/clock.h"
#include "common/logging.h"
#include "common/metrics.h"
#include "net/grpc.h"

namespace lockstep::controller {
namespace {

namespace experimental = grpc::experimental;

constexpr size_t kMaxRefusalCount = 8;
constexpr int kMaxLoggedElementCount = 100;
constexpr size_t kMaxLoggedStringBytes = 256;

bool IsReadOnly(absl::string_view method) {
  return std::ranges::any_of(std::array{"Get", "List", "Plan", "Search", "Wait"},
                             [&](const char* prefix) { return absl::StartsWith(method, prefix); });
}

class CallInterceptor final : public experimental::Interceptor {
 public:
  CallInterceptor(CommandLog& log, const grpc::ServerContextBase& context, CommandLog::Call call)
      : log_(log), context_(context), call_(std::move(call)) {}

  void Intercept(experimental::InterceptorBatchMethods* batch) override {
    using enum experimental::InterceptionHookPoints;
    if (batch->QueryInterceptionHookPoint(POST_RECV_MESSAGE) &&
        batch->GetRecvMessage() != nullptr) {
      // A generated service passes the request as a pointer to its protobuf base class.
      const auto& request = *static_cast<google::protobuf::Message*>(
          static_cast<google::protobuf::MessageLite*>(batch->GetRecvMessage()));
      call_.arguments = FormatArguments(request);
      if (const auto* rollout = dynamic_cast<const v1::StartRolloutRequest*>(&request)) {
        call_.version =
            EscapeControlCharacters(rollout->version().substr(0, kMaxLoggedStringBytes));
      }
    }
    if (batch->QueryInterceptionHookPoint(PRE_SEND_STATUS)) {
      call_.peer = context_.peer();
      log_.RecordCall(call_, FromGrpcStatus(batch->GetSendStatus()));
    }
    batch->Proceed();
  }

 private:
  CommandLog& log_;
  const grpc::ServerContextBase& context_;
  CommandLog::Call call_;
};

class InterceptorFactory final : public experimental::ServerInterceptorFactoryInterface {
 public:
  explicit InterceptorFactory(CommandLog& log) : log_(log) {}

  experimental::Interceptor* CreateServerInterceptor(experimental::ServerRpcInfo* info) override {
    absl::string_view method = absl::NullSafeStringView(info->method());
    // A call of an unknown method has the type BIDI_STREAMING.
    if (info->type() != experimental::ServerRpcInfo::Type::UNARY ||
        !absl::ConsumePrefix(&method, "/lockstep.v1.AdminService/") || IsReadOnly(method)) {
      return nullptr;
    }
    return new CallInterceptor(log_, *info->server_context(), {std::string(method)});
  }

 private:
  CommandLog& log_;
};

}  // namespace

std::string FormatArguments(const google::protobuf::Message& request) {
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetUseUtf8StringEscaping(true);
  printer.SetTruncateStringFieldLongerThan(kMaxLoggedStringBytes);
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  request.GetReflection()->ListFields(request, &fields);
  std::vector<std::string> arguments;
  for (const auto* field : fields) {
    const int count = field->is_repeated() ? request.GetReflection()->FieldSize(request, field) : 1;
    std::vector<std::string> values(std::min(count, kMaxLoggedElementCount));
    for (int index = 0; index < std::ssize(values); ++index) {
      printer.PrintFieldValueToString(request, field, field->is_repeated() ? index : -1,
                                      &values[index]);
      absl::StripTrailingAsciiWhitespace(&values[index]);
      if (field->message_type() != nullptr) values[index] = "{" + values[index] + "}";
    }
    if (count > kMaxLoggedElementCount) values.push_back(fmt::format("... ({} in all)", count));
    arguments.push_back(fmt::format("{}={}", field->name(), fmt::join(values, ",")));
  }
  return fmt::to_string(fmt::join(arguments, " "));
}

void CommandLog::InterceptCalls(grpc::ServerBuilder& builder) {
  std::vector<std::unique_ptr<experimental::ServerInterceptorFactoryInterface>> factories;
  factories.push_back(std::make_unique<InterceptorFactory>(*this));
  builder.experimental().SetInterceptorCreators(std::move(factories));
}

void CommandLog::RecordCall(const Call& call, const absl::Status& status) {
  const std::string code = absl::StatusCodeToString(status.code());
  GetCounter("lockstep_controller_commands_total", "Admin commands, by method and status code.",
             {{"method", call.method}, {"code", code}})
      .Increment();
  // A caller without the token cannot put its own text into the log or the status.
  if (absl::IsUnauthenticated(status)) {
    return spdlog::warn("command {} from {}: {}", call.method, call.peer, code);
  }
  spdlog::log(status.ok() ? spdlog::level::info : spdlog::level::warn, "command {} from {}: {}: {}",
              call.method, call.peer, call.arguments, status.ToString());
  // After UNAVAILABLE the client repeats the call.
  if (call.method != "StartRollout" || absl::IsUnavailable(status)) return;
  const absl::MutexLock lock(&mutex_);
  if (status.ok()) return refusals_.clear();
  if (refusals_.size() == kMaxRefusalCount) refusals_.pop_front();
  v1::RefusedRollout& refusal = refusals_.emplace_back();
  refusal.set_version(call.version);
  refusal.set_time_ms(absl::ToUnixMillis(absl::Now()));
  refusal.set_reason(EscapeControlCharacters({status.message().data(), status.message().size()}));
}

void CommandLog::AddRefusedRollouts(v1::ClusterStatus& status) const {
  const absl::MutexLock lock(&mutex_);
  status.mutable_refused_rollouts()->Add(refusals_.begin(), refusals_.end());
}

}  // namespace lockstep::controller
