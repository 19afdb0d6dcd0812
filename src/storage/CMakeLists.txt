storylog_add_subdirectories(*)
