# A dataclass that subclasses `dict` got other bytes than in 0.4.0

**Found by** an independent tester, by reading. It was reproduced and fixed before 0.5.0 was released.

**Symptom.** 0.4.0 encoded such a value by its fields if a key was no JSON key or had the text of another one. The native encoder wrote its items, so a retry after the client's upgrade was a conflict.

**Fix.** `_convert_dict` makes 0.4.0's choice. One difference remains: with number keys, 0.4.0 wrote the items, unless an unrelated part of the payload needed its slow path. Now it is always the items.

**Test.** `test_dataclass_that_subclasses_dict_keeps_the_bytes_of_earlier_releases`.
