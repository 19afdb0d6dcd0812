storylog_add_test(json storylog_json)
