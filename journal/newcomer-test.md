# A newcomer's test of the manual

**Question.** Can someone who has not seen the project install it, run the tutorial and explain an append from the README and `docs/` alone?

**Method.** A model that had not seen the source did that with 1f035fac, and wrote its explanation down before it opened any code. No person has
taken the test. The build ran through CMake with a warm compiler cache on a machine that had the packages, so it did not test `make`'s installation of them.

## What stopped or misled it

| Step | Result | Fix |
|---|---|---|
| The README's commands and program | They printed the documented output | |
| Finding the tutorial | No page had that name, and "A campaign" was the sixth item of the index | It is the first, and the README links it |
| The tutorial | **It did not run.** `local start` lacked the required `--directory`, and both agents raised without `STORYLOG_ENDPOINT`. The program had a test, but the page had none | `test_tutorial.py` runs the page's blocks |
| The endpoint | The command line defaults to `127.0.0.1:7400` and Python has no default. No page said either | Both pages do |
| The architecture | It said that no coordinator takes part in a read, and the coordinator's page that each replay asks one | The second is true |

## The append, as explained from the manual

The client gets the story's layout from a coordinator, and caches it. The event enters its writer's queue, and the writer's id selects a shard. Batches go to
that partition's leader, several at a time, each with its predecessor, a deadline and an id horizon. The leader admits the request, checks the predecessor, looks up
the ids, and waits for its clock. It then checks, stamps and reserves the ids without yielding. The entry goes to its own WAL and both followers at once, and
commits when any two have fsynced it. The reply follows the commit even if nothing was stored, and the same entry closes the shard through its clock. A retry keeps its
id, and an error is `OUTCOME_UNKNOWN` exactly if an attempt is unanswered.

Compared with the contracts in `client/write/`, `keeper/append/` and `replication/`, none of this was wrong. It took four pages, and left four questions open, which
[the architecture](../docs/internals/architecture.md#one-append) now answers: where a writer's id comes from, whether a blocking append has a writer, how a client finds
a new leader, and how followers learn of a commit.

## The rest of the manual

| Check | Untrue |
|---|---|
| Every option, setting, metric and path in the pages, against `--help`, `--list-settings`, `/metrics` and the tree | None |
| Every identifier, and the fields of the stored structs | One function and two fields had been renamed, and one field was missing |
| About 60 commands of the user and operator pages, on a local cluster | The two forms of the raw append conflicted if both were run. The example of silent runs counted lease renewals as activity. Two pages used an undefined `$story` |
| The limits and durations, against the constants in `src/` | None was found. Those that are computed, or are options of a struct, were only sampled |
| The table of directories, against their includes | `summary` was missing |

Statements about faults were only read against each other; the [fault tests](test-runs.md) check the promises.
