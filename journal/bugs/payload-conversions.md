# Python payloads lost values or units

- **Found by** independent testers of the clients and of outside contracts.
- **Symptom.** `{1: 70, "1": 3}` was read back as `{"1": 3}`. A `timedelta64` of 1.5 s was stored as 1500000000 if its unit was `ns`,
  and a `datetime64[ns]` as an integer.
- **Cause.** The `json` module converts some keys itself, and does not check for repeats. NumPy's `tolist` returns a count of steps
  for a value that `datetime` cannot represent.
- **Fix.** If the output has such a key twice, or half of a surrogate pair, the payload takes the slower conversion, which stores
  pairs. Those NumPy values become seconds or a string, and a duration in months or years raises `TypeError`. A pandas `Timedelta`
  keeps its nanoseconds.
- **Cost.** A native scan of each JSON payload's keys; a regular expression doubled the time to encode. A payload in which several
  dicts share a numeric key is converted in Python. The affected values have new bytes, so a retry of one across the upgrade
  reports `OPERATION_ID_CONFLICT`.
- **Tests.** New cases of `test_common_values_are_stored_as_json` and `test_labels_are_stored`.
