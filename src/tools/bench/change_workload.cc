#include "tools/bench/change_workload.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>

#include "absl/container/flat_hash_map.h"

namespace lockstep::bench {
namespace {

constexpr double kNewItemFraction = 0.05;
constexpr double kNewVectorFraction = 0.05;
constexpr double kDeletionFraction = 0.05;
constexpr uint32_t kBurstItemCount = 50;
// The most popular 1% of the items get a third of the price changes.
constexpr double kPriceSkewExponent = 4;

// The values are exact in float16, so every vector type stores the same ones.
absl::Status ComputeVector(const VectorRecipe& recipe, const builder::RowSource& source,
                           std::span<float> vector) {
  std::vector<float> row(vector.size());
  std::ranges::fill(vector, 0.0F);
  for (size_t term = 0; term < recipe.rows.size() && recipe.weights[term] != 0; ++term) {
    LOCKSTEP_RETURN_IF_ERROR(source.ReadRows(recipe.rows[term], row));
    for (size_t i = 0; i < row.size(); ++i) vector[i] += recipe.weights[term] * row[i];
  }
  for (float& value : vector) value = static_cast<float>(Eigen::half(value));
  return absl::OkStatus();
}

class RecipeRows final : public builder::RowSource {
 public:
  RecipeRows(std::shared_ptr<const std::vector<VectorRecipe>> recipes,
             std::shared_ptr<const builder::RowSource> source)
      : recipes_(std::move(recipes)), source_(std::move(source)) {}

  uint64_t GetRowCount() const override { return recipes_->size(); }
  uint32_t GetDimension() const override { return source_->GetDimension(); }
  absl::Status ReadRows(uint64_t first_row, std::span<float> output) const override {
    for (; !output.empty(); output = output.subspan(GetDimension())) {
      LOCKSTEP_RETURN_IF_ERROR(
          ComputeVector((*recipes_)[first_row++], *source_, output.first(GetDimension())));
    }
    return absl::OkStatus();
  }

 private:
  const std::shared_ptr<const std::vector<VectorRecipe>> recipes_;
  const std::shared_ptr<const builder::RowSource> source_;
};

}  // namespace

SpaceSources ListSpaceSources(const CatalogsByVersion& catalogs) {
  SpaceSources sources;
  for (const auto& [name, catalog] : catalogs) sources.try_emplace(catalog.space, catalog.parts[0]);
  return sources;
}

ChangeGenerator::ChangeGenerator(const SpaceSources& sources, std::string price_attribute,
                                 uint64_t seed, uint32_t producer_index, uint32_t producer_count)
    : sources_(sources),
      price_attribute_(std::move(price_attribute)),
      producer_index_(producer_index),
      producer_count_(producer_count),
      row_count_(std::numeric_limits<uint64_t>::max()),
      next_new_id_((uint64_t{1} << 62) + (seed % 1024 << 50) + (uint64_t{producer_index} << 36)),
      random_(seed * producer_count + producer_index) {
  for (const auto& [space, part] : sources) {
    row_count_ = std::min(row_count_, part.vectors->GetRowCount());
  }
}

uint64_t ChangeGenerator::DrawOwnRow(double exponent) {
  const double fraction = std::pow(std::uniform_real_distribution<>()(random_), exponent);
  const uint64_t own_row_count = row_count_ / producer_count_;
  return static_cast<uint64_t>(fraction * own_row_count) * producer_count_ + producer_index_;
}

absl::Status ChangeGenerator::AddChange(v1::WriteRequest& request,
                                        std::vector<VectorEvent>& events) {
  v1::Change& change = *request.add_changes();
  const auto draw_price = [&] { return static_cast<int64_t>(1 + random_() % 1000); };
  double kind = std::uniform_real_distribution<>()(random_);
  if (remaining_burst_count_ == 0 && kind < kNewItemFraction / kBurstItemCount) {
    remaining_burst_count_ = kBurstItemCount;
    topic_rows_ = {DrawAnyRow(), DrawAnyRow()};
  }
  if (remaining_burst_count_ > 0) {
    --remaining_burst_count_;
    const VectorRecipe recipe{{topic_rows_[0], topic_rows_[1], DrawAnyRow()}, {0.65F, 0.65F, 0.3F}};
    events.push_back({next_new_id_++, recipe});
    v1::PutItem& put = *change.mutable_put();
    put.set_id(fmt::to_string(events.back().id));
    (*put.mutable_attributes())[price_attribute_].set_integer_value(draw_price());
    return AddVectors(recipe, *put.mutable_vectors());
  }
  kind *= 1 - kNewItemFraction;
  const bool changes_price = kind >= kNewVectorFraction + kDeletionFraction;
  const uint64_t row = DrawOwnRow(changes_price ? kPriceSkewExponent : 1);
  const CatalogPart& part = sources_.begin()->second;
  const uint64_t id = part.ids ? (*part.ids)[row] : row;
  if (changes_price || deleted_rows_.contains(row)) {
    change.mutable_update()->set_id(fmt::to_string(id));
    (*change.mutable_update()->mutable_attributes())[price_attribute_].set_integer_value(
        draw_price());
    return absl::OkStatus();
  }
  if (kind >= kNewVectorFraction) {
    deleted_rows_.insert(row);
    events.push_back({id});
    change.mutable_delete_()->set_id(fmt::to_string(id));
    return absl::OkStatus();
  }
  const VectorRecipe recipe{{row, DrawAnyRow()}, {0.9F, 0.3F}};
  events.push_back({id, recipe});
  change.mutable_update()->set_id(fmt::to_string(id));
  return AddVectors(recipe, *change.mutable_update()->mutable_vectors());
}

absl::Status ChangeGenerator::AddVectors(
    const VectorRecipe& recipe, google::protobuf::RepeatedPtrField<v1::ItemVector>& vectors) const {
  for (const auto& [space, part] : sources_) {
    v1::ItemVector& vector = *vectors.Add();
    vector.set_space(space);
    const uint32_t dimension = part.vectors->GetDimension();
    vector.mutable_values()->Resize(static_cast<int>(dimension), 0);
    LOCKSTEP_RETURN_IF_ERROR(
        ComputeVector(recipe, *part.vectors, {vector.mutable_values()->mutable_data(), dimension}));
  }
  return absl::OkStatus();
}

void ApplyEvents(std::span<const VectorEvent> events, const SpaceSources& sources,
                 CatalogsByVersion& catalogs) {
  const auto recipes = std::make_shared<std::vector<VectorRecipe>>();
  const auto ids = std::make_shared<std::vector<uint64_t>>();
  const auto ranges = std::make_shared<std::vector<PositionRange>>();
  const auto first_changes = std::make_shared<absl::flat_hash_map<uint64_t, uint64_t>>();
  absl::flat_hash_map<uint64_t, size_t> last_rows;
  for (const VectorEvent& event : events) {
    first_changes->try_emplace(event.id, event.log_position);
    if (const auto replaced = last_rows.extract(event.id)) {
      (*ranges)[replaced.mapped()].end = event.log_position;
    }
    if (!event.recipe) continue;
    last_rows[event.id] = ids->size();
    recipes->push_back(*event.recipe);
    ids->push_back(event.id);
    ranges->push_back({.start = event.log_position});
  }
  for (auto& [name, catalog] : catalogs) {
    for (CatalogPart& part : catalog.parts) {
      part.get_positions = [first_changes](uint64_t /*row*/, uint64_t id) {
        const auto change = first_changes->find(id);
        return change == first_changes->end() ? PositionRange() : PositionRange{0, change->second};
      };
    }
    catalog.parts.push_back(
        {.vectors = std::make_shared<RecipeRows>(recipes, sources.at(catalog.space).vectors),
         .ids = ids,
         .included_shards = std::vector<bool>(catalog.shard_count, true),
         .get_positions = [ranges](uint64_t row, uint64_t /*id*/) { return (*ranges)[row]; }});
  }
}

}  // namespace lockstep::bench
