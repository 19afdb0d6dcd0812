# A program of its own, because no other test may have registered the fork handlers.
storylog_add_test(fork_registration storylog_threaded_client)
target_link_options(fork_registration_test PRIVATE LINKER:--wrap=pthread_atfork,--wrap=__cxa_guard_acquire)
