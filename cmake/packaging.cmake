# The installed files: the program, the C++ client and the documentation.
include(CMakePackageConfigHelpers)

# A partial link joins the client and its third-party libraries in one object. The libraries' C symbols are then made
# local, so that a program can link other versions of them.
add_executable(storylog_client_archive EXCLUDE_FROM_ALL
  $<TARGET_OBJECTS:storylog_threaded_client> $<TARGET_OBJECTS:storylog_client> $<TARGET_OBJECTS:storylog_core>)
target_link_libraries(storylog_client_archive PRIVATE storylog_threaded_client)
target_link_options(storylog_client_archive PRIVATE -r LINKER:-d)
set_target_properties(storylog_client_archive PROPERTIES IS_PARTIAL_LINK ON
  OUTPUT_NAME storylog.o LINKER_LANGUAGE CXX RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(client_archive ${PROJECT_BINARY_DIR}/lib/libstorylog.a)
add_custom_command(TARGET storylog_client_archive POST_BUILD VERBATIM BYPRODUCTS ${client_archive}
  COMMAND ${CMAKE_OBJCOPY} --strip-debug --wildcard --keep-global-symbol=_Z* --keep-global-symbol=DW.ref.*
          $<TARGET_FILE:storylog_client_archive>
  COMMAND ${CMAKE_AR} rcs ${client_archive} $<TARGET_FILE:storylog_client_archive>)

write_basic_package_version_file(storylog-config-version.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS storylog DESTINATION bin)
install(DIRECTORY include/storylog DESTINATION include)
install(FILES ${client_archive} DESTINATION lib)
install(FILES cmake/storylog-config.cmake ${PROJECT_BINARY_DIR}/storylog-config-version.cmake
        DESTINATION lib/cmake/storylog)
install(DIRECTORY deploy/ DESTINATION share/storylog USE_SOURCE_PERMISSIONS PATTERN debian EXCLUDE)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/storylog)
install(DIRECTORY docs examples journal DESTINATION share/doc/storylog PATTERN __pycache__ EXCLUDE)
# The manual links to the deployment files and the headers by their paths in the source tree.
set(manual_links_directory ${PROJECT_BINARY_DIR}/manual_links)
file(MAKE_DIRECTORY ${manual_links_directory}/include)
file(CREATE_LINK ../../storylog ${manual_links_directory}/deploy SYMBOLIC)
file(CREATE_LINK ../../../../include/storylog ${manual_links_directory}/include/storylog SYMBOLIC)
install(DIRECTORY ${manual_links_directory}/ DESTINATION share/doc/storylog)
