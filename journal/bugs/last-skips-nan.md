# A summary's `last` skipped NaN, so a diverged run ranked by its earlier loss (B61)

**Found by** a tester of the page. The manual stated it as intended.

**Symptom.** A run whose loss had been NaN for 150 steps was first in `order_by="loss.last"`.

**Cause.** The scanner did not report numbers that are not finite, so a table could not know that one followed its last value.

**Fix.** Each aggregate also has the position of its last such number. If that follows the last finite one, `last` is null, and the row sorts with those without a value.
Null rather than NaN, because JSON has no NaN, every interface should agree, and `min` over NaN depends on the order. The other statistics are still those of the finite values.

The obvious encoding, a NaN as the last value, needs a version gate, since 0.5.0 refuses it as damage. Instead the positions follow a column's groups, where 0.5.0 does not read. Its clients thus keep their old answers.
Statistics without the flag `has_all_values` count as damaged, so the existing repair deletes and rebuilds them.

A second tester found that a session which had summarized during the upgrade kept the old answer in its cache, also after `finalize`. A partial summary now has a flag, and a summary with one that lacks it is not cached.

**Cost.** An aggregate has 144 bytes instead of 128. The first summaries of a story after the upgrade scan its archived events, until the mergers have rebuilt its statistics, which reads each of its packs once.
A merger of 0.5.0 gives the old answer until it is replaced.

**Tests.** `test_run_that_has_diverged_has_no_last_value_in_any_tier`, and a case of `StatisticsTest.LostOrDamagedStatisticsChangeNoAnswerAndAreWrittenAgain`.
`test_every_interface_and_tier_gives_the_same_rows` ends each run with a NaN, and now expects null.
