storylog_add_subdirectories(*)

add_executable(storylog_record record_main.cc)
target_link_libraries(storylog_record PRIVATE storylog_fault_recorder)
target_link_options(storylog_record PRIVATE -static-libgcc -static-libstdc++)

add_executable(storylog_check check_main.cc)
target_link_libraries(storylog_check PRIVATE storylog_fault_checker)

add_library(fsync_stall MODULE fsync_stall.cc)

set_target_properties(storylog_record storylog_check fsync_stall PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test_bin
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test_bin)
