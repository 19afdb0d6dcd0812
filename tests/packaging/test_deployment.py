"""Runs the commands of docs/operator/deployment.md, unchanged, on four machines that are made of namespaces."""

from support.shell_machines import SERVER_ADDRESSES, parse_records, read_deployment_steps


def test_commands_as_written_give_a_cluster_that_survives_the_loss_of_a_machine(site):
    workstation, servers = site.workstation, site.servers
    output = site.run_blocks(read_deployment_steps())

    *_, event, verdict = parse_records(output)
    assert event["payload"] == '{"score": 0.93}'
    assert verdict["verdict"] == "complete"
    assert "PERMISSION_DENIED" in workstation.run_commands("! storylog append other/story text 2>&1")
    assert "UNAUTHENTICATED" in workstation.run_commands("! STORYLOG_TOKEN= storylog story list 2>&1")
    nodes = parse_records(workstation.run_commands("storylog node list --token-file admin.token"))
    assert sorted(node["machine"] for node in nodes) == sorted(SERVER_ADDRESSES * 3)

    servers[0].close()
    workstation.run_commands("storylog append alignment/sweep-7 second --timeout 60s")
    *events, verdict = parse_records(workstation.run_commands("storylog replay alignment/sweep-7 --wait 60s"))
    assert [event["payload"] for event in events] == ['{"score": 0.93}', "second"]
    assert verdict["verdict"] == "complete"
