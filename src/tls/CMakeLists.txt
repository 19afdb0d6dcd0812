storylog_add_library(tls storylog_linux_runtime libssl.a libcrypto.a)
