# A masked `numpy.matrix` raised an unclear error

**Found** as a lead from a tester of the [payload conversions](payload-conversions.md).

**Symptom.** `append` failed for a masked matrix with `IndexError`, `RecursionError` or `TypeError`, although it stored the same masked array.

**Cause.** Each row of a matrix is a matrix again. The check for that missed a masked one.

**Fix.** It is converted to a masked plain array first.

**Test.** Two cases of `test_labels_are_stored`.
