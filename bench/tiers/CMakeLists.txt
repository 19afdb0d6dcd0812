foreach(name catalog_benchmark segment_benchmark write_history write_segments)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE storylog_bench_events storylog_etcd storylog_linux_runtime
                                        storylog_merger storylog_object_store storylog_recovery)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench_bin)
endforeach()

foreach(name query_benchmark summary_benchmark)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE storylog_bench_events storylog_threaded_client)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench_bin)
endforeach()
