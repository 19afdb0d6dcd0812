storylog_add_subdirectories(protocol)
storylog_add_library(http storylog_http_protocol storylog_threaded_client)

foreach(extension css html js)
  file(READ page/status.${extension} status_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/status.${extension})
endforeach()
configure_file(page/page_files.h.in page_files.h @ONLY)
target_include_directories(storylog_http PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
