lockstep_add_module(index DEPENDENCIES lockstep_common PkgConfig::xxhash Eigen3::Eigen TBB::tbb)
# Sanitizers prevent the vectorization that a pragma in a kernel asks for.
target_compile_options(lockstep_index PRIVATE -Wno-pass-failed)
# Lets loops with a square root vectorize; the results stay the same.
target_compile_options(lockstep_index PRIVATE -fno-math-errno)
