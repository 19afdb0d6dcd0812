# A recreated story was `NOT_FOUND` while no coordinator answered

- **Found by** an independent tester of the core.
- **Symptom.** A client had written to a story that was then deleted and created again. During a restart of the coordinators, its
  next append failed with `NOT_FOUND` after 2 s of a 30 s timeout, and a spooling writer refused its event for good.
- **Cause.** After a keeper reports the deletion, the writer asks a coordinator for the new story. It took any error, and an outdated
  layout with the old id, for the answer that there is none.
- **Fix.** Only a coordinator's `NOT_FOUND` is that answer. Other permanent errors are passed on. After a timeout or an outdated
  layout, the events are sent again 100 ms later, until their own deadlines.
- **Cost.** Without a current coordinator, an append to a story that really is deleted waits for its timeout.
- **Test.** `StoryWriterTest.DoesNotReportARecreatedStoryAsDeletedWithoutACurrentCoordinator`.
- **Not tried.** A coordinator that loses etcd between the deletion and the new creation may answer `NOT_FOUND` from its cache. A
  client also keeps asking an outdated coordinator while another one is current.
