# A keeper relayed the reply of a coordinator that was cut off

**Found by** reading `StoryStateService`, and then reproduced.

**Symptom.** A client reached only keepers, whose etcd took over 100 ms and whose only coordinator was cut off from etcd and its peers. A complete replay returned
an expired event, and the events of a deleted story, although etcd would have answered.

**Fix.** `GetStoryReply` says whether the coordinator's cache is unconfirmed. The keeper holds such a reply until its own read of etcd has failed. If neither happens within 1.7 s,
it answers `OVERLOADED`, which keeps the client from counting the silence as a cut. For 5 s after a failed read, and until one succeeds, it relays at once: while etcd is down no
coordinator is confirmed, and reads must continue.

The first version held the reply for only 500 ms. With an etcd that took 800 ms, no lookup was ever answered, and the client used its cached layout after its timeout.

**Test.** `UnconfirmedRelayTest`.
