import re

import storylog
from support.cli import REPOSITORY_ROOT


def test_example_prints_the_documented_output(cluster, capsys):
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    program, expected_output = re.search(r"```python\n(.*?)```\s+```text\n(.*?)```", readme, re.DOTALL).groups()
    with storylog.connect(cluster.endpoint) as client:
        client.story("alignment/sweep-7").append({"score": 0.93}, kind="probe", run_id="run-42")

    exec(program.replace("127.0.0.1:7400", cluster.endpoint), {})

    assert capsys.readouterr().out == expected_output
