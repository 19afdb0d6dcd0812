# Lists every struct of src/schema/protocol, so that a new message is checked without being named here.
file(GLOB protocol_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/schema/protocol/*.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${protocol_headers})
foreach(header ${protocol_headers})
  cmake_path(GET header FILENAME header_name)
  string(APPEND protocol_includes "#include \"schema/protocol/${header_name}\"\n")
  file(STRINGS ${header} declarations REGEX "^struct [A-Za-z0-9]+ ")
  list(TRANSFORM declarations REPLACE "^struct ([A-Za-z0-9]+).*" "\\1")
  list(APPEND protocol_types ${declarations})
endforeach()
list(JOIN protocol_types ", " protocol_types)
configure_file(protocol_types.h.in generated/protocol_types.h)

storylog_add_test(protocol storylog_schema)
target_include_directories(protocol_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
set_source_files_properties(client_protocol_test.cc PROPERTIES
  COMPILE_DEFINITIONS DESCRIPTION_PATH="${CMAKE_CURRENT_SOURCE_DIR}/client_protocol.txt")
