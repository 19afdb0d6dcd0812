"""bench/run_many_readers.py measures what many readers cost."""

from fault.reader_faults import (
    keep_connections_idle,
    keep_http_reads_stalled,
    replay_recent_range,
    replay_without_leader_link,
)


def test_replays_while_link_to_leader_is_broken(network, run_under_load):
    with run_under_load(network) as (cluster, _):
        replay_without_leader_link(cluster, network)


def test_replays_recent_range_of_chronicle_without_mergers_or_coordinators(run_under_load):
    with run_under_load() as (cluster, load):
        replay_recent_range(cluster, cluster.keep_killed, ["merger"], duration_seconds=2)
        load.wait_for_recovery()
        replay_recent_range(cluster, cluster.keep_paused, ["merger", "coordinator"], duration_seconds=2)


def test_serves_beside_stalled_http_reads_and_idle_connections(run_under_load):
    # On a loaded machine, the default http.idle_timeout would close the stalled reads and the idle connections.
    with (
        run_under_load(settings={"http.idle_timeout": "1d"}) as (cluster, load),
        keep_http_reads_stalled(cluster),
        keep_connections_idle(cluster),
    ):
        load.wait_for_progress()
