import pytest

from support.cli import run_storylog


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ([], "--role is required"),
        (["--role=leader"], "not keeper, merger or coordinator"),
        (["--set=node.role=leader"], "not keeper, merger or coordinator"),
        (["--set=node.role=keeper"], "node.name is empty"),
        (["--role=keeper", "--set=node.role=leader", "--set=node.name=a"], "node.data_directory is not set"),
        (["--role=keeper", "--set=log.level"], "not KEY=VALUE"),
        (["--role=keeper", "--set=log.level=verbose"], "log.level: 'verbose'"),
        (["--role=keeper", "--set=merger.thread_count=many"], "merger.thread_count: 'many'"),
        (["--role=keeper", "--set=keeper.index_bytes=1GiB"], "unknown setting 'keeper.index_bytes'"),
        (["--role=keeper", "--set=etcd.endpoints=no-port"], "etcd.endpoints: address 'no-port'"),
        (["--role=keeper", "--config=missing.toml"], "missing.toml: No such file"),
        (["--role=keeper", "--config=."], "Is a directory"),
    ],
)
def test_bad_configuration_is_a_usage_error(arguments, expected_message):
    assert expected_message in run_storylog("server", *arguments, expected_status=2).record["message"]


def test_set_overrides_the_file_and_a_data_directory_has_one_process(shared_cluster, tmp_path):
    config_path = tmp_path / "node.toml"
    config_path.write_text(f"""
        etcd.endpoints = ["{shared_cluster.get_node("etcd-0")["address"]}"]
        [node]
        name = "keeper-0"
        listen_address = "overridden"
        data_directory = "{shared_cluster.get_node("keeper-0")["data_directory"]}"
    """)
    arguments = ["--role=keeper", "--set=node.listen_address=127.0.0.1:0", "--config", config_path]
    assert b"another process" in run_storylog("server", *arguments, expected_status=1).stderr


def test_default_listen_address_is_loopback():
    defaults = {record["key"]: record["default"] for record in run_storylog("server", "--list-settings").records}
    assert defaults["node.listen_address"].startswith("127.0.0.1:")


def check_configuration(role, settings, expected_status=2):
    arguments = [f"--set={key}={value}" for key, value in settings.items()]
    return run_storylog("server", "--check", f"--role={role}", *arguments, expected_status=expected_status).record


def test_check_accepts_a_running_nodes_configuration_and_creates_nothing(shared_cluster, tmp_path):
    node = shared_cluster.get_node("keeper-0")
    settings = {
        "node.name": "keeper-0",
        "node.listen_address": node["address"],
        "node.data_directory": node["data_directory"],
    }
    assert check_configuration("keeper", settings, 0) == {"node": "keeper-0", "valid": True}
    assert 'belongs to keeper "keeper-0"' in check_configuration("merger", settings)["message"]
    new_directories = {"node.data_directory": tmp_path / "data", "archive.directory": tmp_path / "archive"}
    check_configuration("merger", settings | new_directories, 0)
    assert list(tmp_path.iterdir()) == []


def test_check_names_every_problem(tmp_path):
    run_storylog("certificates", "create", "--directory", tmp_path, "--etcd=127.0.0.1")
    settings = {
        "node.name": "merger-0",
        "node.data_directory": tmp_path / "data",
        "node.listen_address": "0.0.0.0:7404",
        "tls.ca_file": tmp_path / "ca.crt",
        "tls.certificate_file": tmp_path / "etcd-127.0.0.1.crt",
        "tls.key_file": tmp_path / "etcd-127.0.0.1.key",
        "archive.s3.endpoints": "http://192.0.2.1:9000",
        "archive.s3.secret_access_key_file": tmp_path / "missing-secret",
    }
    message = check_configuration("merger", settings)["message"]
    for expected_text in ("node.advertise_address", "use https://", "OU=storylog-node", "secret_access_key_file"):
        assert expected_text in message


@pytest.mark.parametrize(
    ("host", "is_valid"), [("127.0.0.2", True), ("localhost", True), ("127.0.0.3", False), ("other.invalid", False)]
)
def test_check_requires_a_certificate_for_the_advertised_host(tmp_path, host, is_valid):
    run_storylog("certificates", "create", "--directory", tmp_path, "--node=127.0.0.2,localhost")
    settings = {
        "node.name": "keeper-0",
        "node.data_directory": tmp_path / "data",
        "node.advertise_address": f"{host}:7402",
        "tls.ca_file": tmp_path / "ca.crt",
        "tls.certificate_file": tmp_path / "node-127.0.0.2.crt",
        "tls.key_file": tmp_path / "node-127.0.0.2.key",
    }
    record = check_configuration("keeper", settings, 0 if is_valid else 2)
    assert is_valid or f'not valid for host "{host}"' in record["message"]


def test_every_unknown_setting_of_a_file_is_named(tmp_path):
    (tmp_path / "node.toml").write_text('keeper.page_interval = "1ms"\nreplication.batch_interval = "1ms"\n')
    message = run_storylog("server", "--check", "--config", tmp_path / "node.toml", expected_status=2).record["message"]
    assert "node.toml:1: unknown setting 'keeper.page_interval'" in message
    assert "node.toml:2: unknown setting 'replication.batch_interval'" in message
