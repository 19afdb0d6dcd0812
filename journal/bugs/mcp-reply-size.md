# An MCP reply can exceed 64 KiB (open)

- **Found by** independent testers of the connectors and of the promises.
- **Symptom.** A replay's reply had 115,365 bytes in a chronicle with 2,500 deleted stories, and 77 KB after a restore of 700 stories. Full pages had up to 65,720 bytes.
- **Cause.** `_EventPage` counts only events.
- **Why it is open.** No fix was attempted. Cutting `skipped_stories` or `lost_ranges` would hide what an answer lacks, so these lists need pages of their own.
- **Test.** `test_size_limit_includes_skipped_stories` is expected to fail.
