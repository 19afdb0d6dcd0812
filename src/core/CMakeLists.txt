storylog_add_library(core liblz4.a libzstd.a)
# A partial link would copy these parts of glibc.
target_link_libraries(storylog_core PUBLIC
  "$<$<NOT:$<BOOL:$<TARGET_PROPERTY:IS_PARTIAL_LINK>>>:Threads::Threads;${CMAKE_DL_LIBS}>")
target_include_directories(storylog_core PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
