# `last` and `latest` omitted surviving events before a lost range

**Found by** the simulation (seed 203270218). The manual then listed both cases, and the checker excused the one of `latest`.

**Symptom.** With `skip_lost`, `latest` omitted a run whose last event was in a damaged block, although earlier events survived.
`last` returned too few events if an object was lost between the merger's count and its scan.

**Cause.** A merger omits an event because a run table or a count shows later ones. It learns that those are lost only after it
has sent the pages before them. `archive replay` used run tables in the same way.

**Fix.** If a verdict lists a lost range that can affect the selection, the client repeats the scan. Its requests then end at the
boundaries of the lost ranges, and have no selection inside of them, so no event is omitted in favour of one in or beyond such a
range. The fourth repetition has no selection at all. `archive replay` repeats its scan once, without a selection.
The history checker's exemption is removed.

**Cost.** Such a replay reads about twice as much from the cluster, and the whole range from an archive.

**Tests.** `LatestWithSkipLostReturnsTheLastSurvivingEventOfARun`, `LastWithSkipLostReplacesEventsThatAreLostDuringTheReplay` and
`LatestWithSkipLostReturnsTheLastSurvivingEvent`.
