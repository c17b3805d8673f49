// Ownership of libcurl's objects, for the S3 client and its credential sources.

#pragma once

#include <curl/curl.h>

#include <memory>
#include <string>
#include <vector>

#include "common/status.h"

namespace lockstep::store {

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using CurlHeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

inline CurlHandle CreateCurlHandle() {
  CurlHandle handle(curl_easy_init(), curl_easy_cleanup);
  LOCKSTEP_CHECK(handle != nullptr);
  return handle;
}

inline CurlHeaderList CreateHeaderList(const std::vector<std::string>& headers) {
  curl_slist* list = nullptr;
  for (const std::string& header : headers) list = curl_slist_append(list, header.c_str());
  return {list, curl_slist_free_all};
}

inline std::string EncodeUrlComponent(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  LOCKSTEP_CHECK(encoded != nullptr);
  return encoded.get();
}

}  // namespace lockstep::store
