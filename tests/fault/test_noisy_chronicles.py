"""One chronicle cannot stop the others. bench/run_isolation.py measures what it costs them."""

import re

from fault.noisy_chronicle import keep_flooded, keep_memory_held
from support.http_client import HttpClient
from support.waiting import wait_until


def read_metrics(cluster):
    return HttpClient(cluster, "keeper-0").send_request("/metrics").body.decode()


def test_refuses_only_the_story_and_then_the_chronicle_that_holds_the_memory(run_under_load):
    with run_under_load(keepers=3, settings={"keeper.memory_bytes": "128MiB"}) as (cluster, load):
        with keep_memory_held(cluster, story_count=2) as (story_error, chronicle_error):
            assert re.search(r'story "holder-.*/0" exceeds its share of keeper.memory_bytes', story_error["message"])
            assert re.search(r'chronicle "holder-.*" exceeds its share', chronicle_error["message"])
            assert 'storylog_keeper_share_exceeded{source="holder-' in read_metrics(cluster)
            load.wait_for_progress()
            cluster.run_client_command("append", "other/story", "payload")
        wait_until(lambda: float(re.search(r"\nstorylog_keeper_index_bytes (.*)", read_metrics(cluster))[1]) < 2**23)
        assert not any("resource exhaustion" in cluster.read_log(name) for name in cluster.list_node_names("keeper"))


def test_serves_other_chronicles_during_floods(run_under_load):
    with run_under_load() as (cluster, load):
        for story_count, quota in [(1, None), (900, None), (10, 5000)]:
            with keep_flooded(cluster, story_count, quota):
                load.wait_for_progress()
