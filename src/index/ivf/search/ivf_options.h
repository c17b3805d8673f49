#pragma once

namespace lockstep::index {

// Designs that lost, for experiments/ivf. journal/ivf-codes.md has their measurements.
struct IvfOptions {
  // Scans the lists of a whole batch together, and reads each once per round. It is off because the
  // queries' pending rows then leave the cache, which costs more than the shared reads save. It can
  // gain where the queries of a batch scan mostly the same lists, with thousands of rows per hit.
  bool shares_reads = false;
  // Reads the fine code of every row of a list. It is off because that doubles the bytes read. It
  // can gain where all codes fit in the cache.
  bool skips_coarse_codes = false;
};

}  // namespace lockstep::index
