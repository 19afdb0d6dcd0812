# A recovery waited for an unreadable object of a retired story

A shared object can outlive the retirement of one of its stories. If it was unreadable, `check_partial_tables` took that story's absent catalog record for an empty one,
and the segment for newer than the mirror. A recovery and the offline commands make that check.

**Fix.** It skips retired stories.

**Test.** `StoryRetirement.RecoveryNeedsNoUnreadableObjectOfARetiredStory`.
