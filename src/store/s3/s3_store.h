#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/time.h"
#include "store/s3/s3_client.h"
#include "store/store.h"

namespace lockstep::store {

inline constexpr std::string_view kS3Scheme = "s3://";

struct S3StoreOptions {
  S3Config config;
  Duration retry_period = kDefaultRetryPeriod;
  // A larger object is uploaded in parts of this size. S3 requires at least 5 MiB.
  size_t part_bytes = 32 << 20;
};

// `uri` is s3://bucket or s3://bucket/prefix.
absl::StatusOr<std::unique_ptr<Store>> OpenS3Store(const std::string& uri, S3StoreOptions options);

}  // namespace lockstep::store
