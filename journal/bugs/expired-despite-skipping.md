# The default start and `skip_expired` did not prevent `EXPIRED`

**Found by** independent testers of the reads, the connectors and request histories.

**Symptom.** A chronicle's replay or follow with the default start was `EXPIRED` once any of its stories had outlived its retention or
was deleted. A list that named a deleted story was `EXPIRED` despite `skip_expired`. The error advised an option that MCP lacked.

**Cause.** The default start applied only to named stories, and `skip_expired` applied to deletions only in a chronicle.

**Fix.** Both apply to every story. MCP's `replay` has `skip_expired`, lists `skipped_stories` in truncated replies too, and passes the
option on in `next_page`. Two reads still fail, because an answer would be wrong:

- A read whose stories are all deleted, and whose range has not ended. No source could prove a `complete_through`.
- A follow with the default start that lags so far that a story created after its start has expired. That would be a silent gap.

**Cost.** A truncated MCP reply with the default start or `skip_expired` takes one more replay, which selects no event.

**Tests.** `tests/unit/tiers/skipped_story_test.cc` and `test_pages_of_a_chronicle_list_its_deleted_story`. Two tests expected the error for a chronicle's default start, against the manual. They now expect it for an explicit start, and
the history checker's rule for the default start covers a chronicle's stories too.

**Untried.** If the mergers cannot serve a registry, its reader uses the story records. A record whose events have begun to expire does
not show whether an earlier story had its path, so a range before its creation is then `EXPIRED`.
