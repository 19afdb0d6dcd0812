storylog_add_library(object_store storylog_linux_runtime libpugixml.a libssl.a libcrypto.a)
