# `spool flush --watch` sent no other story while one was slow

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** One event waited 200 s behind another chronicle's rate quota. Behind 16 stuck stories, no flush ever sent a story.
- **Cause.** The watcher listed the directory only after all stories had ended. A flush took 16 timeouts for an outage, and dropped the other stories.
- **Fix.** The watcher adds new stories to the running flush each second. Up to 256 stories are sent at once, of which 16 may be large. Stories are dropped only while no coordinator is connected.
- **Cost.** With coordinators but without keepers, `spool flush` takes one timeout for each such group. A large backlog still waits behind 16 other large ones.
- **Tests.** `test_watcher_does_not_wait_for_another_story` and `test_locked_logs_of_many_stories_do_not_keep_another_from_being_sent`.
