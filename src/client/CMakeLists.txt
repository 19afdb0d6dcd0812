storylog_add_library(client storylog_rpc storylog_segment)
file(GLOB read_sources CONFIGURE_DEPENDS read/*.cc)
target_sources(storylog_client PRIVATE ${read_sources})
storylog_add_subdirectories(threaded)
