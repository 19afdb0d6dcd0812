# Repeated ids stalled the keepers of a split story

**Found** by an independent tester of the core. **Symptom:** two files of 600,000 refused lines with two distinct ids caused about 200
leader changes, and delayed another chronicle by 8 s.

**Cause.** A refused event never becomes an original, so each line registered its id again. All registrations of an id shared one probe
sequence of the id table, which made insertions and lookups quadratic on every replica.

**Fix.** A registration takes over the index cell of the id's previous one, and returns it if a deposed leader drops the reservation.
This is in the table itself, so it also covers repeats across requests, handoffs and the replay of an existing log.
The script now ends with 3 epochs and no delayed append.

**Cost:** 16 bytes for each repeated registration, instead of a cell.

**Tests:** `IdTableTest.RepeatedRegistrationsCostNoMoreThanDistinctOnes` (4.2 s of CPU before the fix) and
`FindsTheNewestRegistrationAfterAnyRemovals`. `FindsTheNewestEntryOfEachKindBelowASequence` now checks older registrations after
`pop_back`, because no caller asks for a registration below a sequence.
