storylog_add_test(threaded_client storylog_threaded_client)

add_library(writer_plugin MODULE plugin/writer_plugin.cc)
target_link_libraries(writer_plugin PRIVATE storylog_threaded_client)
# An exported unique symbol would keep dlclose from unloading the plugin.
target_link_options(writer_plugin PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/plugin/exports.map)
add_library(torch_python MODULE plugin/fake_data_loader.cc)
add_dependencies(threaded_client_test writer_plugin torch_python)
target_compile_definitions(threaded_client_test PRIVATE WRITER_PLUGIN_PATH="$<TARGET_FILE:writer_plugin>"
                                                        FAKE_TORCH_PATH="$<TARGET_FILE:torch_python>")
