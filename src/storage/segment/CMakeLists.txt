storylog_add_library(segment storylog_core libzstd.a)
