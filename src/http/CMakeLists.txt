storylog_add_subdirectories(protocol)
storylog_add_library(http storylog_http_protocol storylog_threaded_client libz.a)

foreach(extension css html js)
  file(READ dashboard/status.${extension} status_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/status.${extension})
endforeach()
configure_file(dashboard/dashboard_files.h.in dashboard_files.h @ONLY)
target_include_directories(storylog_http PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
