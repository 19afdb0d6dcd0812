import pytest

pandas = pytest.importorskip("pandas", reason="`make test-extras` provides pandas")
numpy = pytest.importorskip("numpy")


@pytest.mark.parametrize(
    ("payload", "expected_value"),
    [
        (pandas.Series({"loss": 0.5, "accuracy": 0.25}), {"loss": 0.5, "accuracy": 0.25}),
        ({"counts": pandas.Series([7, 9], index=[100, 200])}, {"counts": {"100": 7, "200": 9}}),
        (pandas.Series([1], index=pandas.to_datetime(["2027-01-08"])), {"2027-01-08T00:00:00": 1}),
        (pandas.Series({("train", 1): 0.5}), {'["train",1]': 0.5}),
        (pandas.DataFrame({"loss": [0.5]}, index=["run-42"]), {"loss": {"run-42": 0.5}}),
        (numpy.array([(1, 0.5)], dtype=[("step", "i4"), ("loss", "f4")]), [{"step": 1, "loss": 0.5}]),
        (pandas.Series([1, 2, 3], index=["loss", "step", "loss"]), [["loss", 1], ["step", 2], ["loss", 3]]),
        (pandas.concat([pandas.DataFrame({"loss": [0.5]})] * 2), {"loss": [["0", 0.5], ["0", 0.5]]}),
        (
            {numpy.int64(3): numpy.float32("inf"), numpy.True_: numpy.dtype("f4")},
            {"3": float("inf"), "true": "float32"},
        ),
        ([pandas.NA, pandas.Timedelta("2s"), numpy.longdouble(0.5)], [None, 2, "0.5"]),
        (numpy.array([[1, 2]]), [[1, 2]]),
        ([numpy.timedelta64(1_500_000_000, "ns"), numpy.timedelta64(1500, "ms")], [1.5, 1.5]),
        ([numpy.timedelta64(3, "10ps"), pandas.Timedelta(1)], [3e-11, 1e-9]),
        (numpy.array([[2_000_000_000, "NaT"]], dtype="m8[ns]"), [[2, None]]),
        (
            numpy.array(["2027-01-08T09:00:00.000000001", "NaT"], dtype="M8[ns]"),
            ["2027-01-08T09:00:00.000000001", None],
        ),
        ([numpy.datetime64("2027-01-08T09:00", "us"), numpy.datetime64("12000")], ["2027-01-08T09:00:00", "12000"]),
        ([numpy.datetime64("2027-01-08T09:00", "ns")], ["2027-01-08T09:00:00"]),
        (numpy.array([(10**9,)], dtype=[("duration", "m8[ns]")]), [{"duration": 1}]),
        (numpy.array([["2027-01-08", "NaT"]], dtype="M8[D]").view(numpy.matrix), [["2027-01-08", None]]),
        (numpy.array([[(1,)]], dtype=[("step", "i4")]).view(numpy.matrix), [[{"step": 1}]]),
        (
            numpy.ma.array(numpy.array([["2027-01-08"] * 2], dtype="M8[D]").view(numpy.matrix), mask=[[False, True]]),
            [["2027-01-08", None]],
        ),
        (
            numpy.ma.array(numpy.array([[(1,), (2,)]], dtype=[("step", "i4")]).view(numpy.matrix), mask=[[0, 1]]),
            [[{"step": 1}, {"step": None}]],
        ),
    ],
)
def test_labels_are_stored(story, payload, expected_value):
    story.append(payload)
    assert story.replay().events[0].json() == expected_value


def test_a_duration_without_a_fixed_length_is_refused(story):
    with pytest.raises(TypeError, match="no fixed number of seconds"):
        story.append(numpy.timedelta64(1, "M"))
