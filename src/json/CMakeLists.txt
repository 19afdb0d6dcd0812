storylog_add_library(json storylog_core libcrypto.a)
