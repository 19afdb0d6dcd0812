# A user's project. The tests copy it out of the checkout, together with the example.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

if(REPOSITORY_URL)
  include(FetchContent)
  FetchContent_Declare(storylog GIT_REPOSITORY ${REPOSITORY_URL} GIT_TAG HEAD)
  FetchContent_MakeAvailable(storylog)
else()
  find_package(storylog 0.3 REQUIRED)
endif()

add_executable(append_and_replay append_and_replay.cc)
target_link_libraries(append_and_replay PRIVATE storylog::client)
