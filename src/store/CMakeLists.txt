lockstep_add_module(store
  DEPENDENCIES lockstep_common lockstep_proto CURL::libcurl pugixml::pugixml)
