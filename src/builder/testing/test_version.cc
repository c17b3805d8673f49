#include "builder/testing/test_version.h"

#include <array>
#include <numeric>

#include "builder/builder.h"
#include "builder/input/npy.h"
#include "common/byte_view.h"
#include "common/file.h"
#include "common/testing/temporary_directory.h"
#include "tools/generator/generator.h"

namespace lockstep::builder {

std::vector<float> MakeGaussianValues(size_t count, uint64_t seed) {
  const generator::GeneratorOptions options{generator::Distribution::kGaussian, /*dimension=*/1,
                                            seed};
  return generator::CreateGenerator(options, generator::RowKind::kItem, count)
      .value()
      ->ReadAllRows()
      .value();
}

version::StoredManifest BuildTestVersion(store::Store& store, const TestVersion& version) {
  const TemporaryDirectory directory;
  const BuildOptions options{
      .version = {version.name, version.space, version.shard_count, version.metric},
      .files = {directory.GetPath() / "vectors.npy", directory.GetPath() / "ids.npy"}};
  std::vector<uint64_t> ids(version.values.size() / version.dimension);
  std::iota(ids.begin(), ids.end(), version.first_id);
  const std::array<uint64_t, 2> shape = {ids.size(), version.dimension};
  std::string vector_file = FormatNpyHeader("<f4", shape);
  std::string id_file = FormatNpyHeader("<u8", std::span(shape).first(1));
  LOCKSTEP_CHECK(
      WriteFileAtomically(options.files.vectors, vector_file.append(ViewBytes(version.values)))
          .ok());
  LOCKSTEP_CHECK(WriteFileAtomically(options.files.ids, id_file.append(ViewBytes(ids))).ok());
  return BuildVersion(store, options).value();
}

}  // namespace lockstep::builder
