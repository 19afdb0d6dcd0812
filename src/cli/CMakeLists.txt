file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_library(storylog_commands OBJECT ${sources})
target_compile_definitions(storylog_commands PRIVATE STORYLOG_VERSION="${PROJECT_VERSION}")
target_link_libraries(storylog_commands PUBLIC
  storylog_archive_reader
  storylog_bench_cluster
  storylog_json
  storylog_linux_runtime
  storylog_local
  storylog_threaded_client)
# Sanitizers supply their own allocator, and intercept calls of the shared libstdc++.
if(NOT STORYLOG_SANITIZER)
  target_link_options(storylog_commands INTERFACE -static-libgcc -static-libstdc++)
  target_link_libraries(storylog_commands PUBLIC libtcmalloc_minimal.a)
  set_source_files_properties(huge_page_allocator.cc PROPERTIES COMPILE_DEFINITIONS STORYLOG_USES_TCMALLOC)
endif()

add_executable(storylog $<TARGET_OBJECTS:storylog_commands>)
target_link_libraries(storylog PRIVATE storylog_commands)
