#include "change_log/writer/change_list.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/digest.h"

namespace lockstep::change_log {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedOutputStream;

constexpr size_t kChunkBytes = 1 << 20;
constexpr int kFieldNumber = internal::LogEntry::kChangesFieldNumber;

void ParseChunk(const std::string& chunk, absl::FunctionRef<void(v1::Change&)> visit) {
  FieldCursor cursor(chunk, kFieldNumber);
  v1::Change change;
  while (const std::optional<std::string_view> value = cursor.ReadValue()) {
    LOCKSTEP_CHECK(change.ParseFromArray(value->data(), static_cast<int>(value->size())));
    visit(change);
  }
}

}  // namespace

ChangeList ChangeList::TakeChanges(v1::WriteRequest& request) {
  // Clearing the field would keep the memory of its elements.
  google::protobuf::RepeatedPtrField<v1::Change> changes;
  changes.Swap(request.mutable_changes());
  ChangeList list;
  for (const v1::Change& change : changes) list.AddChange(change);
  if (!list.IsEmpty()) list.chunks_.back().shrink_to_fit();
  return list;
}

void ChangeList::AddChange(const v1::Change& change) {
  const uint32_t tag =
      WireFormatLite::MakeTag(kFieldNumber, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  const size_t value_bytes = change.ByteSizeLong();
  const size_t field_bytes =
      CodedOutputStream::VarintSize32(tag) + WireFormatLite::LengthDelimitedSize(value_bytes);
  if (chunks_.empty() || chunks_.back().size() + field_bytes > kChunkBytes) {
    if (!chunks_.empty()) chunks_.back().shrink_to_fit();
    chunks_.emplace_back();
  }
  std::string& chunk = chunks_.back();
  chunk.resize(chunk.size() + field_bytes);
  auto* output = reinterpret_cast<uint8_t*>(chunk.data() + chunk.size() - field_bytes);
  output = CodedOutputStream::WriteTagToArray(tag, output);
  change.SerializeWithCachedSizesToArray(
      CodedOutputStream::WriteVarint64ToArray(value_bytes, output));
  ++change_count_;
  size_bytes_ += field_bytes;
}

void ChangeList::AddChanges(ChangeList other) {
  std::ranges::move(other.chunks_, std::back_inserter(chunks_));
  change_count_ += other.change_count_;
  size_bytes_ += other.size_bytes_;
}

void ChangeList::ForEachChange(absl::FunctionRef<void(v1::Change&)> visit) const {
  for (const std::string& chunk : chunks_) ParseChunk(chunk, visit);
}

void ChangeList::RewriteChanges(absl::FunctionRef<bool(size_t, v1::Change&)> keep) {
  std::deque<std::string> chunks = std::exchange(*this, {}).chunks_;
  for (size_t index = 0; !chunks.empty(); chunks.pop_front()) {
    ParseChunk(chunks.front(), [&](v1::Change& change) {
      if (keep(index++, change)) AddChange(change);
    });
  }
}

EntryPointer ChangeList::EncodeEntry(internal::LogEntry header) && {
  std::string bytes(kEntryDigestBytes, '\0');
  bytes.reserve(kEntryDigestBytes + header.ByteSizeLong() + size_bytes_);
  header.AppendToString(&bytes);
  for (; !chunks_.empty(); chunks_.pop_front()) bytes += chunks_.front();
  std::ranges::copy(ComputeBinaryDigest(std::string_view(bytes).substr(kEntryDigestBytes)),
                    bytes.begin());
  return MakeEntry(std::move(header), std::move(bytes), change_count_);
}

}  // namespace lockstep::change_log
