# After a loss, `storylog claims list` prints a shorter list and exits with 0

**Found by** a tester of 0.5.0.

**Symptom.** With a lost range, none of three claims was listed, exactly as for a story without claims.

**Cause.** `run_list` looked at the verdict only with `--state`, `--limit` or `--after`.

**Fix.** An incomplete list prints a notice on standard error, and exits with status 3. Each line of the output is still a status. A lookup by ids alone keeps status 0, because it
omits no claim, and each status has `complete`.

**Test.** The listing after the loss of a take in `tests/integration/test_archive_loss.py`.
