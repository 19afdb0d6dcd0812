storylog_add_library(runtime storylog_core)
add_subdirectory(linux)
