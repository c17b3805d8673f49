find_library(GRPC_REFLECTION_LIBRARY grpc++_reflection REQUIRED)
lockstep_add_module(net
  DEPENDENCIES lockstep_common lockstep_proto OpenSSL::SSL PkgConfig::grpc
               ${GRPC_REFLECTION_LIBRARY} nlohmann_json::nlohmann_json PkgConfig::nghttp2 ZLIB::ZLIB)
