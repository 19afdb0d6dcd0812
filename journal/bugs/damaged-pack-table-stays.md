# A pack with a damaged table could be neither repaired nor given up

**Found by** a tester of the operator's tools, on 0.5.0.

**Symptom.** `archive verify` and every backup failed on a pack whose events were all readable, and `accept-loss --object` changed nothing.

**Cause.** Those tools check the whole object, and the mergers only its segment.

**Fix.** `accept-loss --object` puts such a pack again, with the table and the sections that follow from its events and the catalog. A manifest is restored from its summary.
The scrubber does not do so by itself, because the put overwrites the only copy, and the operator has agreed to lose only a named object.

**Cost.** The command reads a named pack twice. A shared object of a release before 0.5.0 is not repaired.

**Test.** `AcceptedLoss.RepairsANamedPackWhoseEventsAreIntact`.
