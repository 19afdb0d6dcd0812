# A stalled spool disk stopped the whole client

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** While the spool's file system was frozen, a job's lease of 6 s expired and a rival won its claim. Every Python thread of the job stopped too.
- **Cause.** The client's only loop read, wrote and synced the spool's files, and took the lock that an append holds during its write. The binding of `append` kept the GIL.
- **Fix.** Spools run on a second loop with its own session, which starts with the first spool. The sessions share `min_timestamp`, which the writer order needs, and pass each resolution of a story to each other, so that
  neither needs a coordinator more than before. Callbacks still run on the first loop. Python releases the GIL for the calls of a spooled writer.
- **Rejected.** Moving each file operation to a worker would have turned every step of the senders into an asynchronous one. A loop only for renewals would have left the other calls stalled.
- **Cost.** A client with a spool has one more thread, and separate connections for it. Beside a Python thread that never releases the GIL, a spooled append can wait for a switch interval, 5 ms by default, as a write to a file does.
  In three alternating runs on a loaded machine, an append of 1 kB took 15.1 to 17.2 us instead of 14.6 to 15.2, and 5 to 56 us instead of 6 to 7 beside such a thread. A round trip took 1.6 to 1.8 ms instead of 1.8 to 2.0.
- **Still open.** An asyncio loop that appends to a stalled spool is blocked itself, though its client's leases are renewed. The spools of one client share their loop.
- **Test.** `test_a_stalled_spool_does_not_stop_the_other_calls_of_its_client`.
