# Three decisions about losses rested on outdated evidence

**Found by** a reviewer's inventory of 0.5.0, by reading. None was reproduced, and none has a test of its own.

| Decision | How it could be wrong | Fix |
|---|---|---|
| `ScanPool` reports `DATA_LOSS` | It confirmed only a call's first such error. A second file that was unavailable and then moved counted as lost | Each file needs its own confirmation |
| The collectors delete a shared object or an upload copy | The rebuild of a manifest could select it during the wait for the mirror | The proof is repeated after the wait, as for packs |
| `accept-loss` assumes that no partition was reopened | It read the partitions from the watch cache | It reads etcd first, and assumes a loss if that fails |

`ScanPlanner` is safe: it leaves each `DATA_LOSS` to the scan. The collectors' cached proof that an entry is packed is safe too, because the rebuild of a pack's manifest selects only packs.

**Cost.** One more read of the catalog for each deleted shared object.
