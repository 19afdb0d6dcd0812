storylog_add_library(core Threads::Threads)
target_include_directories(storylog_core PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
