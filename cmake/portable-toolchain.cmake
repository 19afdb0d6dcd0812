# Builds for the glibc of the toolchain that `make package` installs, with Debian's header-only and static libraries.
file(REAL_PATH ${CMAKE_CURRENT_LIST_DIR}/../build/toolchain toolchain)
file(GLOB CMAKE_CXX_COMPILER ${toolchain}/bin/*-conda-linux-gnu-g++)
file(GLOB sysroot ${toolchain}/*-conda-linux-gnu/sysroot)
set(multiarch ${CMAKE_HOST_SYSTEM_PROCESSOR}-linux-gnu)

# libstdc++ uses the headers of a newer glibc if it finds them, so /usr/include must not be searched.
set(library_headers ${CMAKE_BINARY_DIR}/library-headers)
file(MAKE_DIRECTORY ${library_headers})
foreach(path boost CLI ${multiarch}/curl date fmt gperftools lz4.h protozero pugiconfig.hpp pugixml.hpp spdlog toml++
             utf8 utf8.h utf8cpp xxhash.h zconf.h zdict.h zlib.h zstd.h zstd_errors.h)
  cmake_path(GET path FILENAME name)
  file(CREATE_LINK /usr/include/${path} ${library_headers}/${name} SYMBOLIC)
endforeach()
file(COPY /usr/include/openssl /usr/include/${multiarch}/openssl DESTINATION ${library_headers})

set(CMAKE_CXX_FLAGS_INIT "-isystem ${library_headers}")
set(CMAKE_EXE_LINKER_FLAGS_INIT "-L${toolchain}/lib -L${sysroot}/usr/lib64 -L/usr/lib/${multiarch}")
set(CMAKE_MODULE_LINKER_FLAGS_INIT ${CMAKE_EXE_LINKER_FLAGS_INIT})
