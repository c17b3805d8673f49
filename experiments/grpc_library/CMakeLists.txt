# The whole program, with this directory's definition of GrpcApi::Start. The linker then takes no
# other from lockstep_router.
add_executable(lockstep_grpc_library EXCLUDE_FROM_ALL completion_queue_api.cc
               $<TARGET_OBJECTS:lockstep>)
target_link_libraries(lockstep_grpc_library
                      PRIVATE lockstep_router $<TARGET_GENEX_EVAL:lockstep,$<TARGET_PROPERTY:lockstep,LINK_LIBRARIES>>)
