#include "net/json/write_json.h"

#include "net/json/json.h"
#include "net/json/json_reader.h"

namespace lockstep {
namespace {

constexpr size_t kMaxUnreadableCount = 1000;

// Passes the events of each change to a reader of its own, and the others to that of the request.
class WriteReader final : public JsonReader {
 public:
  explicit WriteReader(v1::WriteRequest& request) : request_(request), reader_(Create(request)) {}

  const std::string& GetError() const override { return reader_->GetError(); }
  UnreadableChanges TakeUnreadableChanges() { return std::move(unreadable_changes_); }

  bool start_object(size_t size) override {
    if (change_depth_ == 0 && is_in_changes_) change_reader_ = Create(*request_.add_changes());
    if (change_depth_ > 0 || is_in_changes_) ++change_depth_;
    ++object_depth_;
    return ForwardEvent([&](JsonReader& reader) { return reader.start_object(size); });
  }
  bool end_object() override {
    const bool is_ok = ForwardEvent([](JsonReader& reader) { return reader.end_object(); });
    if (change_depth_ > 0) --change_depth_;
    --object_depth_;
    return is_ok;
  }
  bool key(std::string& name) override {
    if (object_depth_ == 1) is_in_changes_ = name == "changes";
    is_at_id_ = change_depth_ == 2 && name == "id";
    return ForwardEvent([&](JsonReader& reader) { return reader.key(name); });
  }
  bool start_array(size_t size) override {
    return ForwardEvent([&](JsonReader& reader) { return reader.start_array(size); });
  }
  bool end_array() override {
    return ForwardEvent([](JsonReader& reader) { return reader.end_array(); });
  }
  bool boolean(bool value) override {
    return ForwardEvent([&](JsonReader& reader) { return reader.boolean(value); });
  }
  bool number_float(double value, const std::string& text) override {
    return ForwardEvent([&](JsonReader& reader) { return reader.number_float(value, text); });
  }
  bool number_integer(int64_t value) override {
    return ForwardEvent([&](JsonReader& reader) { return reader.number_integer(value); });
  }
  bool number_unsigned(uint64_t value) override {
    if (is_at_id_ && change_reader_ != nullptr && value > INT64_MAX) {
      request_.mutable_changes()->rbegin()->set_has_integer_id(true);
    }
    return ForwardEvent([&](JsonReader& reader) { return reader.number_unsigned(value); });
  }
  bool string(std::string& text) override {
    return ForwardEvent([&](JsonReader& reader) { return reader.string(text); });
  }
  bool null() override {
    return ForwardEvent([](JsonReader& reader) { return reader.null(); });
  }
  bool binary(binary_t& /*bytes*/) override { return false; }
  bool parse_error(size_t position, const std::string& token,
                   const nlohmann::json::exception& error) override {
    return reader_->parse_error(position, token, error);
  }

 private:
  template <typename Event>
  bool ForwardEvent(const Event& send_event) {
    if (change_depth_ == 0) return send_event(*reader_);
    if (change_reader_ == nullptr || send_event(*change_reader_)) return true;
    const int index = request_.changes_size() - 1;
    if (unreadable_changes_.size() < kMaxUnreadableCount) {
      unreadable_changes_[index] = fmt::format("{:.300}", change_reader_->GetError());
    }
    change_reader_ = nullptr;
    request_.mutable_changes(index)->Clear();
    return true;
  }

  v1::WriteRequest& request_;
  const std::unique_ptr<JsonReader> reader_;
  // Null after the current change has failed.
  std::unique_ptr<JsonReader> change_reader_;
  // The open objects: all, and those of the current change.
  size_t object_depth_ = 0;
  size_t change_depth_ = 0;
  bool is_in_changes_ = false;
  // The last key is the id of a change's operation.
  bool is_at_id_ = false;
  UnreadableChanges unreadable_changes_;
};

}  // namespace

absl::StatusOr<UnreadableChanges> ParseWriteJson(std::string_view text, v1::WriteRequest& request) {
  WriteReader reader(request);
  LOCKSTEP_RETURN_IF_ERROR(reader.ReadText(text, "WriteRequest"));
  UnreadableChanges changes = reader.TakeUnreadableChanges();
  if (!changes.empty() && (request.all_or_nothing() || request.has_part())) {
    return absl::InvalidArgumentError(fmt::format("change {}: {}; nothing was written",
                                                  changes.begin()->first, changes.begin()->second));
  }
  return changes;
}

std::string FormatWriteJson(v1::WriteResponse response, const UnreadableChanges& changes) {
  for (v1::ChangeError& error : *response.mutable_errors()) {
    if (const auto cause = changes.find(error.index()); cause != changes.end()) {
      error.set_message(cause->second);
    }
  }
  return FormatJson(response);
}

}  // namespace lockstep
