#include "change_log/testing/test_log.h"

#include <google/protobuf/text_format.h>

#include <filesystem>

#include "change_log/history.h"
#include "change_log/storage/log_garbage.h"
#include "common/testing/assertions.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::change_log {

v1::WriteRequest ParseWrite(const std::string& text) {
  v1::WriteRequest request;
  LOCKSTEP_CHECK(google::protobuf::TextFormat::ParseFromString(text, &request));
  return request;
}

v1::WriteRequest MakePriceWrite(const std::string& id, int64_t price) {
  v1::WriteRequest request;
  v1::UpdateItem& update = *request.add_changes()->mutable_update();
  update.set_id(id);
  (*update.mutable_attributes())["price"].set_integer_value(price);
  return request;
}

internal::LogCommands MakeTakedown(uint64_t id) {
  internal::LogCommands commands;
  commands.add_takedowns()->add_added_ids(id);
  return commands;
}

absl::Status FaultyStore::ReadObject(const std::string& key, store::ByteRange range,
                                     const store::ChunkConsumer& consumer) {
  const absl::Status status = is_down ? absl::UnavailableError("the store is down")
                                      : store_.ReadObject(key, range, consumer);
  ++read_count;
  return status;
}

absl::Status FaultyStore::PutObject(const std::string& key, std::string_view bytes,
                                    store::PutMode mode) {
  if (is_down) return absl::UnavailableError("the store is down");
  if (const auto hook = before_put.exchange(nullptr)) (*hook)();
  absl::Status status = store_.PutObject(key, bytes, mode);
  if (lost_response_count == 0) return status;
  --lost_response_count;
  return absl::UnavailableError("the response was lost");
}

absl::StatusOr<std::vector<store::ObjectInfo>> FaultyStore::ListObjects(const std::string& prefix) {
  if (is_down) return absl::UnavailableError("the store is down");
  return store_.ListObjects(prefix);
}

absl::Status TestSubscriber::LoadBlocklist(const internal::LogHistory& history,
                                           const TakedownReader& read_takedowns) {
  BlockedIds blocked;
  LOCKSTEP_RETURN_IF_ERROR(read_takedowns(std::bind_front(&BlockedIds::ApplyTakedown, &blocked)));
  const absl::MutexLock lock(&mutex_);
  history_ = history;
  blocked_ = std::move(blocked);
  return absl::OkStatus();
}

void TestSubscriber::ApplyEntry(const EntryPointer& entry) {
  const absl::MutexLock lock(&mutex_);
  EXPECT_EQ(AdvanceHistory(*entry, history_), absl::OkStatus());
  entry->ForEachTakedownPart(std::bind_front(&BlockedIds::ApplyTakedown, &blocked_));
}

bool TestSubscriber::IsBlocked(uint64_t id) const {
  const absl::MutexLock lock(&mutex_);
  return blocked_.ids.contains(id);
}

class TestLog::Connection final : public LogSource {
 public:
  Connection(TestLog& log, std::string address) : log_(log), address_(std::move(address)) {}

  absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                    const std::stop_token& stop_token) override {
    absl::ReleasableMutexLock lock(&log_.mutex_);
    const std::shared_ptr<LogSource> source = log_.sources_[address_];
    lock.Release();
    if (source == nullptr) return absl::UnavailableError("the process is down");
    return source->ReadLog(request, stop_token);
  }

 private:
  TestLog& log_;
  const std::string address_;
};

TestLog::~TestLog() {
  for (const auto& [name, node] : nodes_) StopNode(name);
}

LogWriterOptions TestLog::MakeOptions(uint64_t checkpoint_entry_count) {
  return {.scheduler = GetThreadScheduler(),
          .store = store,
          .cluster_name = "shop/1",
          .commit_interval = {},
          .checkpoint_entry_count = checkpoint_entry_count};
}

std::shared_ptr<LogWriter> TestLog::StartLeader(uint64_t checkpoint_entry_count) {
  std::shared_ptr<LogWriter> writer = LogWriter::Open(MakeOptions(checkpoint_entry_count)).value();
  internal::RoutingTable table;
  LOCKSTEP_CHECK(google::protobuf::TextFormat::ParseFromString(
      R"(space: "a" dimension: 2 activation_epoch: 1 tag_fields: ["color", "topic"]
         derived_tag_fields: "topic"
         columns { id_type: ID_TYPE_STRING attributes { name: "price" type: "int64" } })",
      table.add_active_versions()));
  internal::LogCommands commands;
  if (writer->GetState()->table().empty()) commands.set_table(table.SerializeAsString());
  internal::Space& space = *commands.add_spaces();
  space.set_name("a");
  space.set_dimension(2);
  space.set_is_unverified(true);
  EXPECT_OK(writer->AppendCommands(commands));
  SetSource("leader", writer);
  return writer;
}

void TestLog::StopLeader() { SetSource("leader", nullptr); }

void TestLog::ReplaceLeader(std::shared_ptr<LogWriter>& writer, uint64_t checkpoint_entry_count) {
  StopLeader();
  EXPECT_TRUE(WaitUntil([&] { return writer.use_count() <= 1; }));
  writer.reset();
  writer = StartLeader(checkpoint_entry_count);
}

TestNode& TestLog::StartNode(const std::string& name) {
  TestNode& node = nodes_[name];
  node.follower = LogFollower::Start(
      {GetThreadScheduler(), store, *node.disk, MakeOptions().cluster_name, name,
       [this](const std::string& address) { return std::make_shared<Connection>(*this, address); }},
      node.subscriber);
  SetSource(name, node.follower);
  const auto table = std::make_shared<internal::RoutingTable>();
  table->set_leader_address("leader");
  for (const auto& [other_name, other] : nodes_) {
    internal::NodeEntry& entry = *table->add_nodes();
    entry.set_name(other_name);
    entry.set_grpc_address(other_name);
  }
  for (const auto& [other_name, other] : nodes_) other.follower->FollowTable(table);
  return node;
}

void TestLog::StopNode(const std::string& name) {
  SetSource(name, nullptr);
  nodes_.at(name).follower->StopFollowing();
}

bool TestLog::WaitForNode(const TestNode& node, const LogWriter& writer) {
  return WaitUntil([&] {
    const FollowerStatusPointer status = node.follower->GetStatus();
    return status->CanAnswer() &&
           ContainsPoint(status->history, writer.GetState()->history().end());
  });
}

void TestLog::SaveBackup() {
  std::filesystem::copy(directory.GetPath("clusters"), backup_.GetPath(),
                        std::filesystem::copy_options::recursive);
}

void TestLog::RestoreBackup() {
  std::filesystem::remove_all(directory.GetPath("clusters"));
  std::filesystem::copy(backup_.GetPath(), directory.GetPath("clusters"),
                        std::filesystem::copy_options::recursive);
}

void TestLog::CollectGarbage() {
  const auto garbage = ListLogGarbage(store, MakeOptions().cluster_name,
                                      std::chrono::system_clock::time_point::max());
  ASSERT_OK(garbage);
  EXPECT_FALSE(garbage->empty());
  for (const ReplacedObject& object : *garbage)
    EXPECT_OK(RemoveLogObject(store, object.key, object.starts_term));
}

void TestLog::SetSource(const std::string& address, std::shared_ptr<LogSource> source) {
  const absl::MutexLock lock(&mutex_);
  sources_[address].swap(source);
}

}  // namespace lockstep::change_log
