#include "controller/monitoring/command_log.h"

#include <google/protobuf/text_format.h>
#include <spdlog/spdlog.h>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/time/clock.h"
#include "common/logging.h"
#include "common/metrics.h"

namespace lockstep::controller {
namespace {

constexpr size_t kMaxRefusalCount = 8;
constexpr int kMaxLoggedElementCount = 100;
constexpr size_t kMaxLoggedStringBytes = 256;

bool IsReadOnly(absl::string_view method) {
  return std::ranges::any_of(std::array{"Get", "List", "Plan", "Search", "Wait"},
                             [&](const char* prefix) { return absl::StartsWith(method, prefix); });
}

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

rpc::BlockingHandler CommandLog::WrapHandler(const std::string& method,
                                             rpc::BlockingHandler handler) {
  if (IsReadOnly(method)) return handler;
  return [method, handler = std::move(handler)](const rpc::BlockingCall& call,
                                                const google::protobuf::Message& request,
                                                google::protobuf::Message& response) {
    const absl::Status status = handler(call, request, response);
    GetCounter("lockstep_controller_commands_total", "Admin commands, by method and status code.",
               {{"method", method}, {"code", absl::StatusCodeToString(status.code())}})
        .Increment();
    spdlog::log(status.ok() ? spdlog::level::info : spdlog::level::warn,
                "command {} from {}: {}: {}", method, call.peer_address, FormatArguments(request),
                status.ToString());
    return status;
  };
}

void CommandLog::RecordOutcome(const std::string& command, const std::string& version,
                               const cluster::Alias& alias, const absl::Status& status) {
  const absl::MutexLock lock(&mutex_);
  if (status.ok()) {
    std::erase_if(refusals_, [&](const v1::RefusedRollout& refusal) {
      // A pipeline rolls back after a refused rollout, which leaves the refusal's cause in place.
      if (command == "rollback")
        return refusal.command() == command && refusal.alias() == alias.GetName();
      return refusal.alias() == alias.GetName() || refusal.version() == version ||
             !cluster::Alias(alias.GetTable(), refusal.alias()).HasVersions();
    });
    return;
  }
  const std::string name = EscapeControlCharacters(version.substr(0, kMaxLoggedStringBytes));
  const std::string alias_name =
      EscapeControlCharacters(alias.GetName().substr(0, kMaxLoggedStringBytes));
  // A repeated refusal must not evict those of other versions.
  std::erase_if(refusals_, [&](const v1::RefusedRollout& refusal) {
    return refusal.version() == name && refusal.command() == command &&
           refusal.alias() == alias_name;
  });
  if (refusals_.size() == kMaxRefusalCount) refusals_.erase(refusals_.begin());
  v1::RefusedRollout& refusal = refusals_.emplace_back();
  refusal.set_alias(alias_name);
  refusal.set_command(command);
  refusal.set_version(name);
  refusal.set_time_ms(absl::ToUnixMillis(absl::Now()));
  refusal.set_reason(EscapeControlCharacters({status.message().data(), status.message().size()}));
}

absl::Status CommandLog::CheckRollbackAlias(const std::string& version,
                                            const cluster::Alias& alias) const {
  const absl::MutexLock lock(&mutex_);
  const auto refusal = std::ranges::find(refusals_.rbegin(), refusals_.rend(), version,
                                         &v1::RefusedRollout::version);
  if (refusal == refusals_.rend() || refusal->command() != "rollout" ||
      refusal->alias() == alias.GetName()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the refused rollout of version {0} was in alias {1}, which needs no rollback; repeat this "
      "command to withdraw {0} from alias {2}",
      version, refusal->alias(), alias.GetName()));
}

void CommandLog::AddRefusedRollouts(v1::ClusterStatus& status) const {
  const absl::MutexLock lock(&mutex_);
  status.mutable_refused_rollouts()->Add(refusals_.begin(), refusals_.end());
}

}  // namespace lockstep::controller
