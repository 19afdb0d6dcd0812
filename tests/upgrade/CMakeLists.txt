# Stands in for the next release: the program, with the files that test STORYLOG_NEXT_RELEASE compiled again.
add_executable(storylog_next_release ${PROJECT_SOURCE_DIR}/src/core/cluster_version.cc $<TARGET_OBJECTS:storylog_commands>)
target_compile_definitions(storylog_next_release PRIVATE STORYLOG_NEXT_RELEASE)
target_link_libraries(storylog_next_release PRIVATE storylog_commands)
set_target_properties(storylog_next_release PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test_bin)
