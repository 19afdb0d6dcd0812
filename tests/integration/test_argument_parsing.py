import pytest

from support.cli import run_storylog


@pytest.mark.parametrize("text", ["[a,b]", "++", "{}", "%%", "status", "padded=="])
def test_arguments_are_taken_literally(shared_cluster, text):
    shared_cluster.run_client_command("append", f"{text}/{text}", "--kind=", text, "--run-id", text)
    event, _ = shared_cluster.run_client_command("replay", "--run-id", text, text).records
    assert (event["story"], event["payload"]) == (f"{text}/{text}", text)


def test_usage_error_names_the_argument_and_the_help_command():
    record = run_storylog("local", "strat", expected_status=2).record
    assert record["message"] == "unexpected argument 'strat'; see 'storylog local --help'"
