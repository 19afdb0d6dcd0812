# The runbook's backup did not verify for an archive with several buckets

**Found by** an independent tester of the operator's tools.

**Symptom.** When the copy ran for each bucket of a live archive in turn, `archive verify` failed 6 of 9 times.

**Cause.** Every prefix is spread over all buckets, so a later bucket had summaries and metadata that the copy of an earlier one predated.

**Fix.** `ARCHIVE` and `BACKUP` may be lists, and each step covers all locations. The metadata is listed twice, and copied up to the last key of the first listing.

**Cost.** Two listings of `metadata/`, and a lookup of each of its objects.

**Other conditions.** The copy uses no node. With one location, the metadata now precedes the summaries.

**Test.** `test_documented_copy_of_two_locations_is_consistent_while_both_grow`.

The restore loop at first had only the exit status of its last bucket, which an independent tester found. It now stops at the first failure.
