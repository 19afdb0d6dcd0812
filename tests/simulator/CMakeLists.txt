storylog_add_library(simulator storylog_core)
target_include_directories(storylog_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
