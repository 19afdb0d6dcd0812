from fault.recorded_load import run_checker


def test_passes_only_with_all_histories_intact(run_under_load):
    with run_under_load() as (_, load):
        first, second = (recorder.history_path for recorder in load.recorders)

    without_second = run_checker(first)
    assert without_second.returncode == 1
    assert "violations final" in without_second.stdout

    second.write_bytes(second.read_bytes()[:-1])
    truncated = run_checker(first, second)
    assert truncated.returncode == 2
    assert "did not finish" in truncated.stderr
