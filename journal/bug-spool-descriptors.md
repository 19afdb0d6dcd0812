# Finished spooling writers exhausted the job's file descriptors

- **Found by** an independent tester of outside contracts.
- **Symptom.** One `with` block after another on 1,500 stories failed at writer 506 with a limit of 1,024, as did the job's own `open`.
- **Cause.** A sent spool kept its two files open for 10 s, with or without a writer.
- **Fix.** A sent spool closes within 0.1 s of its last writer's destruction. It closes at once while the process's spools hold more
  than an eighth of its descriptor limit, which also covers idle writers that the job keeps.
- **Cost.** A closed spool creates its files again for the next event.
- **Tests.** `test_idle_writers_do_not_exhaust_the_descriptors` and `test_a_sent_spool_is_closed_with_its_last_writer`.
- **Not tried.** During an outage, each spool with unsent events still holds two descriptors.
