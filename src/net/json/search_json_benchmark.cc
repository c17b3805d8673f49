// Compares search_json.h with protobuf's JSON conversion on a typical request and answer.

#include <benchmark/benchmark.h>

#include <random>

#include "net/json/json.h"
#include "net/json/search_json.h"

namespace lockstep {
namespace {

void ParseRequest(benchmark::State& state) {
  std::mt19937 random(1);
  v1::SearchRequest request;
  v1::QueryVector& vector = *request.add_vectors();
  for (int index = 0; index < 128; ++index) {
    vector.add_values(std::normal_distribution<float>()(random));
  }
  const std::string text = FormatJson(request);
  const auto parse_text = state.range(0) == 0 ? ParseJson : ParseSearchJson;
  while (state.KeepRunning()) {
    request.Clear();
    LOCKSTEP_CHECK(parse_text(text, request).ok());
  }
}

void FormatResponse(benchmark::State& state) {
  std::mt19937 random(1);
  v1::SearchResponse response;
  for (int index = 0; index < 300; ++index) {
    response.add_ids(random());
    response.add_scores(std::normal_distribution<float>()(random));
  }
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(state.range(0) == 0 ? FormatJson(response)
                                                 : FormatSearchJson(response));
  }
}

BENCHMARK(ParseRequest)->ArgName("fast")->DenseRange(0, 1)->Unit(benchmark::kMicrosecond);
BENCHMARK(FormatResponse)->ArgName("fast")->DenseRange(0, 1)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace lockstep
