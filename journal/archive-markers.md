# Archive markers

An unmounted directory, a directory that mergers do not share, another cluster's bucket and a changed bucket list all
answer "no such object". A merger would report data loss, or write objects where no other merger finds them.

| Option | Problem |
|---|---|
| Check that the root exists | An empty mount point exists |
| Write a marker whenever the store is opened | A restart during the outage marks the empty mount point |
| On a miss, ask every bucket | A removed bucket still looks like absent objects |
| A marker per location, written once in the cluster's life (chosen) | The bucket list cannot grow |

The marker's key names the cluster, the location's index and the location count, so one mechanism covers all four cases.
Puts, deletions, listings and missed reads check it before and after. That adds two one-byte reads to each; successful
reads pay nothing. The alternatives were rejected by these counterexamples, not by measurement.

SigV4 fails once a host's wall clock is 15 minutes off, and storylog must survive a step of hours. The S3 store therefore
signs with the offset that it learns from the `Date` header of an error response.
