lockstep_add_module(router DEPENDENCIES lockstep_cluster lockstep_transport PkgConfig::nghttp2 ZLIB::ZLIB)
