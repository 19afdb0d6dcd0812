# A keeper's confirmation made a client adopt the cluster id from before a restore

A read of two stories copied one cached layout, and learned of a restore when it resolved the other. A keeper then confirmed the copy, and `Session::cache_layout`
adopted the earlier cluster's id from its routes. The session counted three restores instead of one, and each discarded its caches. No wrong answer was observed.

**Fix.** `LayoutRefresh` ignores a keeper's confirmation if the session's routes show a restore since the layout was cached. The read is planned again in any case.

**Test.** `KeeperConfirmationTest.DoesNotConfirmALayoutFromBeforeARestore`.
