lockstep_add_module(status_page DEPENDENCIES lockstep_net lockstep_proto)

# Each asset becomes a raw string literal that status_page.cc includes.
foreach(asset elements.js index.html status.css status.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset})
  file(READ ${asset} content)
  file(CONFIGURE OUTPUT ${asset}.inc CONTENT "R\"asset(@content@)asset\"" @ONLY)
endforeach()
target_include_directories(lockstep_status_page PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
