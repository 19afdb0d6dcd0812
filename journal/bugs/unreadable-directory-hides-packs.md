# A failed listing of a directory hid its packs, and a recovery gave them up

**Found by** an independent tester of packs, before 0.5.0.

**Symptom.** In a directory archive, `getdents64` failed with `EIO` for a day's directory of packs during `recover`. The command succeeded,
and published the range of a pack that the mirror lacked as lost. The collector then deleted that intact pack, which had 10 of the story's 20 events.
`archive replay` ended before the pack, without an error.

**Cause.** The store treated a name whose listing failed as a file. Linux opens a directory for reading and reports a size for it, so no error followed.
A ranged listing did not even open the directory that contained its start key.

**Fix.** `File::get_size` fails for a directory, and every listing classifies its names with `examine_entry`. A name that has neither a listing
nor a size fails the listing with both errors, so a recovery retries.

**Test.** `UnreadableDirectoryTest.ListingFailsInsteadOfOmittingItsObjects`.
