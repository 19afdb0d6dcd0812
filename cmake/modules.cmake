# Adds every directory that matches one of the patterns and has a CMakeLists.txt.
function(storylog_add_subdirectories)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt)
  file(GLOB list_files CONFIGURE_DEPENDS ${ARGN})
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the sources of the current directory, and of its subdirectories that have no CMakeLists.txt, as the static
# library storylog_<name>. The remaining arguments are its dependencies.
function(storylog_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB nested_lists CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(nested_list ${nested_lists})
    cmake_path(GET nested_list PARENT_PATH directory)
    file(GLOB_RECURSE nested_sources ${directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  add_library(storylog_${name} STATIC ${sources})
  target_link_libraries(storylog_${name} PUBLIC ${ARGN})
endfunction()

# Builds the sources of the current directory as the GoogleTest program <name>_test.
# The remaining arguments are its dependencies.
function(storylog_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_test PRIVATE -O1)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test_bin)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${name} TIMEOUT 600)
endfunction()
