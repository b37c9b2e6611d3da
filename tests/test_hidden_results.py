"""A round that is hidden from sites, such as a mean that lacks its noise."""

import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection
from tests.support.reference import assert_same_tensors, generate_vector
from tests.test_keys import add_operator


@pytest.fixture
def cluster(start_cluster, workload):
    """Has committed rounds 1 and 2."""
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    for _ in range(2):
        workload.run_round(cluster)
    return cluster


def send_request(cluster, node, profile, request):
    with open_connection(get_node_address(cluster, node), create_tls_context(profile)) as connection:
        return exchange_messages(connection, [request])[1]


def hide_round(cluster, round_number):
    request = {"ChangeRound": {"round": round_number, "change": "HideFromSites"}}
    assert send_request(cluster, "coordinator-0", cluster.get_profile(), request)["Round"][
        "is_hidden_from_sites"
    ]


def test_reader_gets_a_hidden_round_from_no_node(cluster, workload):
    reader, driver = (add_operator(cluster, role, role=role) for role in ("reader", "rounds"))
    request = {"GetDownload": {"selector": {"Exactly": 2}, "reader": 1}}
    name = send_request(cluster, "coordinator-0", reader, request)["Download"]["name"]

    def list_permissions():
        """A scrub has the access check of a download."""
        request = {"Scrub": {"key": {"name": name, "slice": 0}}}
        profiles = [cluster.get_profile(1), reader, driver]
        return ["Ok" in send_request(cluster, "aggregator-0", profile, request) for profile in profiles]

    assert list_permissions() == [True, True, True]
    hide_round(cluster, 2)
    refusal = cluster.run_command("fetch", cluster.get_output_path(), round=2, profile=reader)
    refusal.expect_error(EXIT_REFUSED, "rounds or admin")
    assert (
        cluster.run_command("fetch", cluster.get_output_path(), profile=reader).expect_success()["round"] == 1
    )
    cluster.run_command(
        "fetch", output_path := cluster.get_output_path(), round=2, profile=driver
    ).expect_success()
    workload.check_output(output_path)
    wait_until(list_permissions, "refusal by the aggregator", lambda actual: actual == [False, False, True])


def test_schedule_waits_while_its_base_is_hidden(cluster, workload):
    hide_round(cluster, 2)
    cluster.run_command("schedule", "set", every="1s", base="latest").expect_success()
    status = wait_until(
        cluster.get_status, "warning", lambda status: "base 2 is hidden" in str(status["warnings"])
    )
    assert not status["healthy"]
    assert cluster.run_command("model", "publish", workload.model_path).expect_success()["round"] == 3
    assert cluster.run_command("round", "next", site=1).expect_success()["base"] == 3


def test_later_round_has_the_frozen_tensors_and_files_of_a_hidden_publish(start_cluster, tmp_path):
    model = {name: generate_vector([index], 1000) for index, name in enumerate("ab")}
    save_file(model, model_path := tmp_path / "model.safetensors")
    save_file({"a": generate_vector([9], 1000)}, update_path := tmp_path / "update.safetensors")
    (config_path := tmp_path / "config.json").write_text("{}")
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=2)
    cluster.run_command("model", "publish", model_path, freeze="b", files=config_path).expect_success()
    hide_round(cluster, 1)
    cluster.run_round({1: update_path}, min_sites=1)
    cluster.run_command("fetch", f"{tmp_path}/output/", site=1).expect_success()
    (weights_path,) = (tmp_path / "output").glob("*.safetensors")
    assert_same_tensors(load_file(weights_path), model | load_file(update_path))
    assert (tmp_path / "output/config.json").read_text() == "{}"
