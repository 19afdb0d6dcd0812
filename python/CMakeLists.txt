# An extension module loads in any interpreter with the same minor version as the one that it is built for.
set(STORYLOG_PYTHON_INTERPRETERS /usr/bin/python3 CACHE STRING "The interpreters that the Python package is built for")

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/storylog)
file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
add_custom_target(storylog_python)

function(storylog_add_extension_module interpreter)
  execute_process(
    COMMAND ${interpreter} -c "import sysconfig as s; print(s.get_config_var('SOABI'), s.get_path('include'), sep=';')"
    OUTPUT_VARIABLE configuration OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  list(POP_FRONT configuration abi python_include_directory)
  # An interpreter without the pybind11 module uses the system's headers.
  execute_process(COMMAND ${interpreter} -c "import pybind11; print(pybind11.get_include())"
                  OUTPUT_VARIABLE pybind11_include_directory OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)

  set(target storylog_${abi})
  add_library(${target} MODULE ${sources})
  target_include_directories(${target} SYSTEM PRIVATE ${python_include_directory} ${pybind11_include_directory})
  target_compile_definitions(${target} PRIVATE STORYLOG_VERSION="${PROJECT_VERSION}")
  target_link_libraries(${target} PRIVATE storylog_json storylog_threaded_client)
  # The interpreter may have loaded other versions of the same libraries.
  target_link_options(${target} PRIVATE -static-libstdc++ LINKER:--exclude-libs,ALL)
  set_target_properties(${target} PROPERTIES
    PREFIX "" OUTPUT_NAME _native.${abi} LIBRARY_OUTPUT_DIRECTORY ${package_directory})
  add_dependencies(storylog_python ${target})
endfunction()

foreach(interpreter ${STORYLOG_PYTHON_INTERPRETERS})
  storylog_add_extension_module(${interpreter})
endforeach()

file(MAKE_DIRECTORY ${package_directory})
file(GLOB package_files CONFIGURE_DEPENDS storylog/*.py storylog/*.pyi storylog/py.typed)
foreach(package_file ${package_files})
  configure_file(${package_file} ${package_directory}/ COPYONLY)
endforeach()
