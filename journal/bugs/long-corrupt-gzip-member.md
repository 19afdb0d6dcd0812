# A corrupt gzip member above 6 MiB stored altered events (B55, K14)

**Found by** a review of the manual, which stated a part of it.

**Symptom.** A body of 10 MB with one changed byte got status 207, and the changed payload was final.

**Cause.** The [earlier fix](corrupt-gzip-stream.md) held a member's text only up to 6 MiB, and then released it unverified.

**Fix.** At that size, a copy of the decoder runs ahead to the checksum and discards its output, while the original keeps the compressed input. Short members are still decoded once.
The kept bytes count towards the uploads' budget. A temporary file would allow any size, but needs its own bound and disk I/O away from the event loop.

A reviewer found that this made 4 of 6 concurrent uploads of 160 MB fail with `OVERLOADED`: the held members filled the budget, and a turn that lasts for a whole member
outlasted the others' `timeout`. That timeout now starts again whenever the upload that has the turn advances by 64 KiB. The memory bound is unchanged. A separate budget for members
was rejected, because two uploads could each hold one of the two turns.

**Cost.** While the budget is exhausted, large uploads wait for the one that has the turn, however long it is. A long member is decoded twice, and its first event waits for its last byte. A member of over 256 MiB in compressed form is refused.

**Tests.** `test_long_gzip_member_stores_nothing_before_its_checksum`, `test_long_gzip_members_are_stored_whole` and
`test_upload_waits_beyond_its_timeout_while_a_long_gzip_member_arrives`.
