storylog_add_test(core storylog_core)
