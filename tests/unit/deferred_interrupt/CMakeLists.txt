storylog_add_test(deferred_interrupt storylog_core)
target_sources(deferred_interrupt_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/deferred_interrupt.cc)
