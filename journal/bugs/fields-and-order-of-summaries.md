# `fields` turned NaN into text, and rows without a run id sorted first (B60)

**Found by** two testers: one who used the product as a newcomer, and one of the tiers.

**Symptom.** A read with `fields` returned `'NaN'` where the whole payload gave the float. `order_by="run_id"` and `"kind"` put the row without that value first, although the manual says last.

**Cause.** The reduction copied a string without the tab that marks it as a number. The sort key of an absent name was the empty string.

**Fix.** The tab is copied, and an absent name has no sort key.

**A third find** was that a payload nested over 512 deep lost all its fields, because the recursive scanner refused it. Below that depth, a loop with its own stack now takes over.
Stored statistics kept that result, so they are [rebuilt](last-skips-nan.md).

**Tests.** `PayloadScanner.ReductionKeepsTheMarkOfANumberThatIsNotFinite` and `SummaryRows.SortsTheRowWithoutARunIdOrKindLast`. For the depth, `PayloadScanner.ValidatesAValueAtAnyDepthAlike`.
