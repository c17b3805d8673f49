#include "change_log/compaction.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <span>

#include "change_log/change_values.h"
#include "change_log/merge_condition.h"
#include "change_log/omission_state.h"
#include "change_log/ordinary_tag_fields.h"

namespace lockstep::change_log {
namespace {

// The semantics of write.proto for one item.
struct Item {
  std::map<std::string, float> vectors;
  std::set<std::string> tags;
  std::map<std::string, int64_t> attributes;

  bool operator==(const Item&) const = default;

  void SetValues(const auto& vector_list, const auto& tag_list, const auto& values) {
    if (!vector_list.empty()) vectors.clear();
    for (const v1::ItemVector& vector : vector_list) vectors[vector.space()] = vector.values(0);
    tags.insert(tag_list.begin(), tag_list.end());
    for (const auto& [name, value] : values) attributes[name] = value.integer_value();
  }
};

void ApplyChange(const v1::Change& change, std::optional<Item>& item) {
  const v1::UpdateItem& update = change.update();
  if (change.has_delete_() || change.has_put()) item.reset();
  if (!item && (change.has_put() || update.create_if_absent())) item.emplace();
  if (!item) return;
  item->SetValues(change.put().vectors(), change.put().tags(), change.put().attributes());
  if (change.has_add_vector()) {
    item->vectors[change.add_vector().vector().space()] = change.add_vector().vector().values(0);
  }
  for (const std::string& name : update.clear_attributes()) item->attributes.erase(name);
  std::erase_if(item->tags, [&](const std::string& tag) {
    // The version declares the field d.
    const bool is_kept = std::ranges::count(update.keep_tag_fields(), GetTagField(tag)) > 0 ||
                         (update.keep_declared_tag_fields() && GetTagField(tag) == "d");
    // It derives the field c.
    const bool is_derived =
        GetTagField(tag) == "c" && std::ranges::count(GetOrdinaryTagFields(change), "c") == 0;
    return (update.clear_tags() && !is_kept && !is_derived) ||
           std::ranges::count(update.clear_tag_fields(), GetTagField(tag)) > 0 ||
           std::ranges::count(update.remove_tags(), tag) > 0;
  });
  item->SetValues(update.vectors(), update.add_tags(), update.attributes());
}

std::optional<Item> ReplayRecords(std::span<const internal::ChangeRecord> records,
                                  uint64_t export_position, std::optional<Item> item) {
  for (const internal::ChangeRecord& record : records) {
    if (record.position() > export_position) ApplyChange(record.change(), item);
  }
  return item;
}

v1::Change DrawChange(std::mt19937& random) {
  const auto draw = [&](std::initializer_list<const char*> names) {
    return names.begin()[random() % names.size()];
  };
  const auto fill_vector = [&](v1::ItemVector& vector) {
    vector.set_space(draw({"a", "b"}));
    vector.add_values(static_cast<float>(random() % 1000));
  };
  const std::initializer_list<const char*> tags = {"c=1", "c=2", "d=1", "sale"};
  v1::Change change;
  const uint32_t kind = random() % 24;
  if (kind == 0) {
    change.mutable_delete_();
  } else if (kind == 1) {
    fill_vector(*change.mutable_put()->add_vectors());
    change.mutable_put()->add_tags(draw(tags));
  } else if (kind < 5) {
    fill_vector(*change.mutable_add_vector()->mutable_vector());
  } else {
    v1::UpdateItem& update = *change.mutable_update();
    if (random() % 3 == 0) fill_vector(*update.add_vectors());
    update.set_create_if_absent(!update.vectors().empty() && random() % 2 == 0);
    if (random() % 2 == 0) {
      (*update.mutable_attributes())[draw({"p", "q"})].set_integer_value(random() % 1000);
    }
    if (random() % 5 == 0) update.add_clear_attributes(draw({"p", "q"}));
    update.set_clear_tags(random() % 12 == 0);
    if (random() % 5 == 0) {
      update.set_clear_tags(true);
      update.set_keep_declared_tag_fields(random() % 2 == 0);
      if (random() % 2 == 0) update.add_keep_tag_fields(draw({"c", "*"}));
    }
    if (update.clear_tags() && random() % 3 > 0) {
      v1::DerivedTagFields& ordinary = *change.add_derived_tag_fields();
      ordinary.add_fields("d");
      if (random() % 3 > 0) ordinary.add_fields("c");
    }
    if (random() % 6 == 0) update.add_clear_tag_fields(draw({"c", "*"}));
    if (random() % 4 == 0) update.add_remove_tags(draw(tags));
    if (random() % 3 == 0) update.add_add_tags(draw(tags));
  }
  return change;
}

TEST(CompactionTest, ReplayFromEveryPositionAndStateIsUnchanged) {
  const Item exported = {{{"a", -1}}, {"c=1", "sale"}, {{"p", -1}}};
  for (uint32_t seed = 0; seed < 1500; ++seed) {
    std::mt19937 random(seed);
    std::vector<internal::ChangeRecord> records(1 + random() % 14);
    std::vector<internal::ChangeRecord> compacted;
    for (size_t i = 0; i < records.size(); ++i) {
      records[i].set_position(1 + i);
      *records[i].mutable_change() = DrawChange(random);
      compacted.push_back(records[i]);
      if (random() % 4 == 0 || i + 1 == records.size()) CompactRecords(compacted);
    }
    for (uint64_t position = 0; position <= records.size(); ++position) {
      for (const std::optional<Item>& item : {std::optional<Item>(), std::optional(exported)}) {
        ASSERT_EQ(ReplayRecords(compacted, position, item), ReplayRecords(records, position, item))
            << "seed " << seed << ", position " << position;
      }
    }
  }
}

TEST(CompactionTest, ReplayIsUnchangedWithProducersAndMergedChanges) {
  const Item exported = {{{"a", -1}}, {"c=1", "sale"}, {{"p", -1}}};
  for (uint32_t seed = 0; seed < 1500; ++seed) {
    std::mt19937 random(seed);
    std::vector<internal::ChangeRecord> records(1 + random() % 14);
    std::vector<internal::ChangeRecord> compacted;
    for (size_t i = 0; i < records.size(); ++i) {
      records[i].set_position(1 + i);
      records[i].set_producer_hash(random() % (1 + seed % 6));
      v1::Change& change = *records[i].mutable_change() = DrawChange(random);
      if (seed % 5 == 0 && random() % 3 == 0)
        change.mutable_merge_condition()->set_order_position(1 + random() % (1 + i));
      compacted.push_back(records[i]);
      if (random() % 4 == 0) CompactRecordsByProducer(compacted);
    }
    if (seed % 2 == 0) CompactRecords(compacted);
    for (auto* list : {&records, &compacted}) {
      for (internal::ChangeRecord& record : *list)
        record.set_position(GetOrderPosition(record.position(), record.change()));
    }
    for (uint64_t position = 0; position <= records.size(); ++position) {
      for (const std::optional<Item>& item : {std::optional<Item>(), std::optional(exported)}) {
        ASSERT_EQ(ReplayRecords(compacted, position, item), ReplayRecords(records, position, item))
            << "seed " << seed << ", position " << position;
      }
    }
  }
}

internal::ChangeRecord MakeVectorUpdate(uint64_t position, std::string_view spaces,
                                        std::optional<uint64_t> creation_epoch) {
  internal::ChangeRecord record;
  record.set_position(position);
  v1::UpdateItem& update = *record.mutable_change()->mutable_update();
  for (const char space : spaces) update.add_vectors()->set_space(std::string(1, space));
  update.set_create_if_absent(creation_epoch.has_value());
  record.mutable_change()->set_epoch(creation_epoch.value_or(0));
  return record;
}

TEST(CompactionTest, OmissionStateIsUnchanged) {
  constexpr std::array kSpaceLists = {"a", "b", "ab"};
  for (uint32_t seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    std::vector<internal::ChangeRecord> records;
    std::vector<internal::ChangeRecord> compacted;
    // By position.
    std::vector<uint64_t> epochs = {1};
    for (uint64_t position = 1; position <= 1 + (seed % 14); ++position) {
      epochs.push_back(epochs.back() + (random() % 4 == 0 ? 1 : 0));
      const auto epoch = random() % 2 == 0 ? std::optional(epochs.back()) : std::nullopt;
      records.push_back(MakeVectorUpdate(position, kSpaceLists[random() % 3], epoch));
      records.back().set_producer_hash(random() % (1 + seed % 6));
      compacted.push_back(records.back());
      if (random() % 3 == 0) CompactRecordsByProducer(compacted);
    }
    if (seed % 2 == 0) CompactRecords(compacted);
    for (uint64_t position = 0; position <= records.size(); ++position) {
      for (uint64_t build_epoch = epochs[position]; build_epoch <= epochs.back(); ++build_epoch) {
        const auto replay_records = [&](const std::vector<internal::ChangeRecord>& list) {
          OmissionState state = OmissionState::kOmitted;
          for (const internal::ChangeRecord& record : list) {
            if (record.position() > position)
              state = AdvanceOmissionState(state, record.change(), "a", build_epoch);
          }
          return state;
        };
        ASSERT_EQ(replay_records(compacted), replay_records(records))
            << "seed " << seed << ", position " << position << ", build_epoch " << build_epoch;
      }
    }
  }
}

TEST(CompactionTest, VectorCountDoesNotGrowWithTheNumberOfChanges) {
  const auto count_vectors = [](std::vector<internal::ChangeRecord> records) {
    CompactRecords(records);
    int vector_count = 0;
    for (const auto& record : records) vector_count += record.change().update().vectors_size();
    return vector_count;
  };
  std::vector<internal::ChangeRecord> one_space;
  std::vector<internal::ChangeRecord> two_spaces;
  for (uint64_t position = 1; position <= 1000; ++position) {
    one_space.push_back(MakeVectorUpdate(position, "a", 1 + (position / 10)));
    two_spaces.push_back(MakeVectorUpdate(position, position % 2 == 0 ? "a" : "b", 1));
  }
  EXPECT_EQ(count_vectors(one_space), 1);
  EXPECT_EQ(count_vectors(two_spaces), 3);
}

TEST(CompactionTest, SizeDoesNotGrowWithTheNumberOfProducers) {
  for (const uint32_t producer_count : {2, 3, 1000}) {
    std::vector<internal::ChangeRecord> records(1000);
    for (size_t i = 0; i < records.size(); ++i) {
      records[i].set_producer_hash(1 + (i % producer_count));
      v1::UpdateItem& update = *records[i].mutable_change()->mutable_update();
      (*update.mutable_attributes())["price"].set_integer_value(static_cast<int64_t>(i));
      update.set_create_if_absent(true);
    }
    CompactRecordsByProducer(records);
    EXPECT_EQ(records.size(), std::min<size_t>(producer_count, kMaxSeparateProducerCount));
  }
}

TEST(CompactionTest, SizeDoesNotGrowWithTheNumberOfChanges) {
  std::vector<internal::ChangeRecord> records(1000);
  for (size_t i = 0; i < records.size(); ++i) {
    v1::UpdateItem& update = *records[i].mutable_change()->mutable_update();
    (*update.mutable_attributes())["price"].set_integer_value(static_cast<int64_t>(i));
    update.set_clear_tags(true);
    update.set_keep_declared_tag_fields(true);
    update.add_add_tags(std::to_string(i));
    if (i % 10 != 0) continue;
    update.add_vectors();
    update.set_create_if_absent(true);
  }
  CompactRecords(records);
  EXPECT_EQ(records.size(), 2);
}

}  // namespace
}  // namespace lockstep::change_log
