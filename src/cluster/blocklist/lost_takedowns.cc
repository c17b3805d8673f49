#include "cluster/blocklist/lost_takedowns.h"

namespace lockstep::cluster {
namespace {

using Term = internal::BlocklistHistory::Term;

// Bounds the routing table.
constexpr int kMaxTermCount = 64;
// An ordered term id is this 10-bit prefix, plus the wall time in 1/4096 ms, plus a random offset.
constexpr uint64_t kOrderedIdPrefix = uint64_t{0x2A5} << 54;
constexpr int kSubMillisecondBitCount = 12;
// 256 ms. It separates the ids of two terms that continue one history with slow clocks.
constexpr uint64_t kMaxRandomOffset = 1 << 20;

bool IsOrderedId(uint64_t term_id) { return term_id >> 54 == kOrderedIdPrefix >> 54; }

// Moves the term `term_id` to the end, or adds it there.
void AppendTerm(uint64_t term_id, uint64_t last_sequence, internal::BlocklistHistory& history) {
  auto& terms = *history.mutable_terms();
  if (terms.empty()) history.set_start_sequence(last_sequence);
  if (const auto term = std::ranges::find(terms, term_id, &Term::id); term != terms.end()) {
    last_sequence = std::max(last_sequence, term->last_sequence());
    terms.erase(term);
  }
  Term& term = *terms.Add();
  term.set_id(term_id);
  term.set_last_sequence(last_sequence);
}

}  // namespace

uint64_t MakeTermId(const internal::BlocklistHistory& history, int64_t wall_time_ms,
                    uint64_t random_bits) {
  uint64_t id = kOrderedIdPrefix + (static_cast<uint64_t>(wall_time_ms) << kSubMillisecondBitCount);
  for (const Term& term : history.terms()) {
    if (IsOrderedId(term.id())) id = std::max(id, term.id() + 1);
  }
  return id + random_bits % kMaxRandomOffset;
}

bool IsEarlierTerm(uint64_t term_id, uint64_t other_id) {
  return IsOrderedId(term_id) && IsOrderedId(other_id) && term_id < other_id;
}

bool LacksLatestChange(const internal::BlocklistHistory& current,
                       const internal::BlocklistHistory& held) {
  if (current.terms().empty() || held.terms().empty()) return false;
  const Term& latest = *held.terms().rbegin();
  if (latest.last_sequence() < current.start_sequence()) return false;
  const auto term = std::ranges::find(current.terms(), latest.id(), &Term::id);
  return term == current.terms().end() || term->last_sequence() < latest.last_sequence();
}

void RecordBlocklistChange(uint64_t term_id, uint64_t sequence,
                           internal::BlocklistHistory& history) {
  AppendTerm(term_id, sequence, history);
  auto& terms = *history.mutable_terms();
  for (; terms.size() > kMaxTermCount; terms.erase(terms.begin())) {
    history.set_start_sequence(std::max(history.start_sequence(), terms[0].last_sequence() + 1));
  }
}

void MergeBlocklistHistory(const internal::BlocklistHistory& other,
                           internal::BlocklistHistory& history) {
  for (const Term& term : other.terms()) AppendTerm(term.id(), term.last_sequence(), history);
}

bool MustIncludeEntries(const internal::BlocklistRecord& current,
                        const internal::BlocklistRecord& held) {
  return current.sequence() < held.sequence() || current.removal_count() <= held.removal_count() ||
         LacksLatestChange(current.history(), held.history());
}

internal::BlocklistDelta ListMissingEntries(const Blocklist& current, const Blocklist& held) {
  internal::BlocklistDelta missing;
  size_t size_bytes = 0;
  // GetIds includes these, although they are no entries.
  absl::flat_hash_set<uint64_t> parsed_ids;
  for (const std::string& string_id : held.GetStringIds()) {
    if (current.GetStringIds().contains(string_id)) continue;
    if (size_bytes >= kMaxLostTakedownBytes) return missing;
    missing.add_added_string_ids(string_id);
    size_bytes += string_id.size();
    if (const std::optional<uint64_t> id = ParseDecimalId(string_id)) parsed_ids.insert(*id);
  }
  std::vector<uint64_t> ids;
  std::ranges::set_difference(held.GetIds(), current.GetIds(), std::back_inserter(ids));
  for (const uint64_t id : ids) {
    if (size_bytes >= kMaxLostTakedownBytes) break;
    if (parsed_ids.contains(id)) continue;
    missing.add_added_ids(id);
    size_bytes += sizeof(id);
  }
  return missing;
}

}  // namespace lockstep::cluster
