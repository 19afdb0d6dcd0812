# `fields` turned NaN into text, and rows without a run id sorted first (B60)

**Found by** two testers: one who used the product as a newcomer, and one of the tiers.

**Symptom.** A read with `fields` returned `'NaN'` where the whole payload gave the float. `order_by="run_id"` and `"kind"` put the row without that value first, although the manual says last.

**Cause.** The reduction copied a string without the tab that marks it as a number. The sort key of an absent name was the empty string.

**Fix.** The tab is copied, and an absent name has no sort key.

**What remains.** A payload that is nested over 512 deep still loses all its fields, and a summary's `last` still skips NaN (B61). Both results are stored in the archive's statistics, so they need a new format of those,
and a gate for the partial summaries that 0.5.0's clients decode. They belong in one change.

**Tests.** `PayloadScanner.ReductionKeepsTheMarkOfANumberThatIsNotFinite` and `SummaryRows.SortsTheRowWithoutARunIdOrKindLast`. The expected failures are
`test_last_value_of_a_diverged_run_is_not_an_earlier_one` and `test_deeply_nested_payload_keeps_its_other_fields`.
