# Finished spooling writers exhausted the job's file descriptors

- **Found by** an independent tester of outside contracts.
- **Symptom.** One `with` block after another on 1,500 stories failed at writer 506 with a limit of 1,024, as did the job's own `open`.
- **Cause.** A sent spool kept its two files open for 10 s, with or without a writer.
- **Fix.** A sent spool closes within 0.1 s of its last writer's destruction. It closes at once while the process's spools hold more
  than an eighth of its descriptor limit, which also covers idle writers that the job keeps.
- **Cost.** A closed spool creates its files again for the next event.
- **Tests.** `test_idle_writers_do_not_exhaust_the_descriptors` and `test_a_sent_spool_is_closed_with_its_last_writer`.

## An outage with hundreds of stories

- **Symptom.** With the usual soft limit of 1,024, `append` failed at about 500 stories with unsent events, however high the hard limit was.
- **Fix.** Once a spool file's descriptor reaches 512, or half of a lower limit, the process raises its soft limit to 2,048 plus four for each open spool file, and moves that
  descriptor to 1,024 or above. The job keeps the descriptors that `select` accepts. Every file stays open, so locks, renames and removals work as before.
- **Cost.** One `getrlimit` call for each opened file. Child processes inherit the raised limit.
- **Test.** `test_an_outage_with_many_stories_can_exceed_the_soft_descriptor_limit`.

## Still open: the hard limit

Each spool with unsent events holds two descriptors, even without a writer. At the hard limit, `append` fails with "Too many open files" and
returns its event. `test_finished_writers_do_not_exhaust_the_descriptors_during_an_outage` is expected to fail.

The header's descriptor carries the lock that shows that the writer is running. Three designs were considered, and none was built:

- A mapping can keep that lock without a descriptor, but on overlayfs it refers to the underlying file instead.
- One descriptor of the directory can hold a lock for each log, but NFS does not share locks on directories between hosts.
- The client can release the log and acquire it again once the cluster answers. That should work, but its pending futures need results
  if another sender has sent the log in between.

**A fourth design was built and undone.** Beyond a quarter of the descriptor limit, 03e2dec held the locks as hard links to one file, and opened a segment for each
append. An independent tester showed that removing the directory then lost 6,000 of 30,300 events. 023ad09 added a mapping of the open segment. Another tester
renamed the directory for 0.2 s, after which 3,612 of 6,600 events were lost although every flush succeeded. A clear error at the limit is the lesser bug.
