# Defines storylog::client for find_package(storylog).
include(CMakeFindDependencyMacro)
find_dependency(Threads)

if(NOT TARGET storylog::client)
  get_filename_component(storylog_prefix "${CMAKE_CURRENT_LIST_DIR}" REALPATH)
  get_filename_component(storylog_prefix "${storylog_prefix}/../../.." ABSOLUTE)
  add_library(storylog::client STATIC IMPORTED)
  set_target_properties(storylog::client PROPERTIES
    IMPORTED_LOCATION "${storylog_prefix}/lib/libstorylog.a"
    INTERFACE_INCLUDE_DIRECTORIES "${storylog_prefix}/include"
    INTERFACE_COMPILE_FEATURES cxx_std_20
    INTERFACE_LINK_LIBRARIES "Threads::Threads;${CMAKE_DL_LIBS}")
endif()
