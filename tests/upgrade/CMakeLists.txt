# Stands in for the next release: the program, with the files that test STORYLOG_NEXT_RELEASE compiled again.
set(next_release_sources coordinator/cluster/upgrade_service.cc core/cluster_version.cc keeper/state/proposer.cc
  node/version_tracker.cc storage/wal/wal_format.cc)
list(TRANSFORM next_release_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_executable(storylog_next_release ${next_release_sources} $<TARGET_OBJECTS:storylog_commands>)
target_compile_definitions(storylog_next_release PRIVATE STORYLOG_NEXT_RELEASE STORYLOG_VERSION="${PROJECT_VERSION}+next")
target_link_libraries(storylog_next_release PRIVATE storylog_commands)
set_target_properties(storylog_next_release PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test_bin)
