# A spool's events could fill a recreated story

- **Found by** an independent tester of the clients, by reading. The test below then showed it.
- **Symptom.** A writer reached its story, had no event acknowledged, and ended. After the story was deleted and created again,
  `spool flush` did not refuse the new story.
- **Cause.** The header got the story's id only after an acknowledgement. A sender also compared it only once, before its first event.
- **Fix.** The id is saved whenever the sender resolves the path, before it sends an event. The sender of an ended writer's log
  compares it at each resolution, and stops at another story.
- **Cost.** None.
- **Test.** `test_the_events_of_a_recreated_story_need_force_without_an_acknowledgement`.
