#include "net/grpc_server/watcher_list.h"

namespace lockstep::rpc {
namespace {

absl::Status MakeStoppingError() { return absl::UnavailableError("the server is stopping"); }

}  // namespace

absl::Status WatcherList::AddWatcher(const Call& call) {
  if (has_ended_) return MakeStoppingError();
  // Removing the closed calls only when the vector is full keeps the time per call constant.
  if (calls_.size() == calls_.capacity()) {
    std::erase_if(calls_, [](const Call& other) { return !other.IsOpen(); });
    calls_.reserve(2 * calls_.size());
  }
  calls_.push_back(call);
  if (value_ != nullptr) call.SendMessage(*value_);
  return absl::OkStatus();
}

void WatcherList::SetValue(const google::protobuf::Message& message) {
  if (value_ != nullptr && value_->SerializeAsString() == message.SerializeAsString()) return;
  value_.reset(message.New());
  value_->CopyFrom(message);
  for (const Call& call : calls_) call.SendMessage(message);
}

void WatcherList::EndWatches() {
  has_ended_ = true;
  for (const Call& call : std::exchange(calls_, {})) call.FinishCall(MakeStoppingError());
}

}  // namespace lockstep::rpc
