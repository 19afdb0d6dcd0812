storylog_add_library(object_store storylog_core libssl.a libcrypto.a)
