storylog_add_test(recovery storylog_simulation_harness storylog_archive_reader)
target_sources(recovery_test PRIVATE ../tiers/tier_cluster.cc)
