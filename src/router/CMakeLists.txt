lockstep_add_module(router DEPENDENCIES lockstep_cluster PkgConfig::nghttp2 ZLIB::ZLIB)
