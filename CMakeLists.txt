cmake_minimum_required(VERSION 3.25)
project(storylog VERSION 0.6.0 LANGUAGES CXX)

option(STORYLOG_BUILD_TESTS "Build the C++ tests" ${PROJECT_IS_TOP_LEVEL})

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
# g++ 12 reports false positives for -Wrestrict and -Wmaybe-uninitialized in std::string and std::variant.
# Warnings are errors only in a developer's build, because other compilers report other false positives.
add_compile_options(-g1 -Wall -Wextra $<$<BOOL:${STORYLOG_BUILD_TESTS}>:-Werror> -Wno-missing-field-initializers
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")

find_package(Threads REQUIRED)
include(cmake/modules.cmake)
include(cmake/sanitizers.cmake)

if(NOT PROJECT_IS_TOP_LEVEL)
  # The enclosing project builds only the targets that it links.
  set_directory_properties(PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
storylog_add_subdirectories(src/*)

# The C++ client with its public headers alone, as find_package(storylog) defines it.
add_library(storylog_public_client INTERFACE)
add_library(storylog::client ALIAS storylog_public_client)
target_include_directories(storylog_public_client INTERFACE include)
target_compile_features(storylog_public_client INTERFACE cxx_std_20)
target_link_libraries(storylog_public_client INTERFACE $<LINK_ONLY:storylog_threaded_client>)

if(PROJECT_IS_TOP_LEVEL)
  storylog_add_subdirectories(python examples)
  include(cmake/packaging.cmake)
endif()
if(STORYLOG_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  storylog_add_subdirectories(tests/* tests/unit/* bench/*)
endif()
