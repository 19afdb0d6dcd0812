# `dict.keys()` in a payload was sorted, and `values()` was not

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** Values were stored under the wrong names.
- **Cause.** The encoder sorted every `collections.abc.Set`, which includes the views of a mapping and ordered sets. It also sorted NumPy integers as text.
- **Fix.** Only a collection that is iterated by the built-in set's iterator, or a `WeakSet`, is sorted.
- **Cost.** Such payloads have other bytes than with 0.5.0, so a repeat of an older append is a conflict. So is a repeat of a third-party set whose order differs between processes.
- **Tests.** `test_equal_sets_of_numpy_and_python_numbers_have_one_order`, and two rows of the first test in its file.
