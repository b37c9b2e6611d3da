"""The permanent records of rounds and operator actions, and signed receipts."""

import base64
import json
import subprocess
import tomllib

import numpy as np
from safetensors.numpy import save_file

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, wait_until

EXIT_VERIFICATION_FAILED = 1


def export_records(cluster, kind, **options):
    export = cluster.start_command("audit", kind, **options)
    record_count = export.wait_for_exit().expect_success()["record_count"]
    records = export.get_lines()[:-1]
    assert len(records) == record_count
    return records


def test_records_outlast_retention_and_the_coordinators_disks(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, keep_rounds=1)
    first_round = cluster.open_round()
    cluster.run_command("round", "decline", first_round, site=3).expect_success()
    submits = workload.start_submits(cluster, first_round, [1, 2])
    cluster.wait_for_offers(first_round, submits)
    cluster.run_command("round", "cutoff", first_round).expect_success()
    digests = [submit.wait_for_exit().expect_success()["digest"] for submit in submits.values()]
    (committed,) = export_records(cluster, "rounds")
    keys = ("site", "is_included", "weight", "digest", "reason")
    assert [tuple(site[key] for key in keys) for site in committed["sites"]] == [
        (1, True, workload.weights[1], digests[0], None),
        (2, True, workload.weights[2], digests[1], None),
        (3, False, None, None, "declined"),
        (4, False, None, None, None),
    ]
    cluster.run_command("site", "revoke", 4).expect_success()
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    cluster.run_command("round", "abort", first_round).expect_error(EXIT_REFUSED)
    cluster.run_command("site", "invite", 9).expect_success()
    cluster.run_command("renew").expect_success()
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    wait_until(lambda: cluster.show_round(first_round)["is_deleted"], "deletion of the first round")
    log = (cluster.directory / "nodes" / cluster.get_leader() / "log").read_text()
    for line in ("round 1 committed", "round 2 was aborted", "site 4 was revoked by operator"):
        assert line in log
    for node in cluster.list_nodes("coordinator"):
        cluster.wipe_disk(node)
        cluster.start_nodes(node)
        cluster.wait_until_healthy()

    rounds, actions = export_records(cluster, "rounds"), export_records(cluster, "actions")
    assert rounds[0] == committed and committed["result_digest"]
    assert [record["state"] for record in rounds] == ["committed", "aborted", "committed"]
    assert export_records(cluster, "rounds", after=2) == rounds[2:]
    assert export_records(cluster, "actions", after=actions[1]["version"]) == actions[2:]
    assert [action["action"] for action in actions if action["caller"] == "operator"] == [
        *("open_round", "change_round", "revoke_site", "open_round", "change_round", "change_round"),
        *("add_sites", "renew_operator", "confirm_renewal", "open_publish"),
    ]
    assert (actions[2]["parameters"], actions[5]["error"]["code"]) == ({"site": 4}, "conflict")
    assert (actions[-1]["action"], actions[-1]["parameters"]) == ("expire_rounds", [first_round])
    assert "secret_hash" not in json.dumps(actions)
    for kind in ("rounds", "actions"):
        assert cluster.run_command("audit", kind, site=1).last_line["error"] == "unauthorized"


def test_receipt_is_checked_offline_and_names_no_other_site(cluster, workload, tmp_path):
    round_number, path = cluster.open_round([1, 2]), tmp_path / "receipt.json"

    def get_receipt(site, *arguments, output=path):
        return cluster.run_command("receipt", "get", round_number, output, *arguments, site=site).last_line

    assert get_receipt(1)["error"] == "not_committed"
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, [1, 2]))
    cluster.run_command("round", "delete", round_number).expect_success()
    assert get_receipt(3)["error"] == "not_found"
    assert get_receipt(2, "--site", 1)["error"] == "unauthorized"
    assert get_receipt(1, output=workload.paths[1])["error"] == "invalid_file"
    statement = get_receipt(1)
    assert get_receipt(None, "--site", 1) == statement
    (record,) = export_records(cluster, "rounds")
    assert statement == {
        **{"round": round_number, "site": 1, "weight": workload.weights[1], "base": None},
        **{"update_digest": record["sites"][0]["digest"], "result_digest": record["result_digest"]},
        **{"committed_at_ms": record["ended_at_ms"], "vector": statement["vector"]},
        "model_digest": statement["model_digest"],
    }
    cluster.kill_nodes(*cluster.list_nodes())

    ca_path = tmp_path / "ca.pem"
    profile = tomllib.loads(cluster.get_profile(1).read_text())
    ca_path.write_text(profile.get("credentials", profile)["ca_certificate"])
    cluster.spawn("receipt", "verify", path, "--ca-certificate", ca_path).wait_for_exit().expect_success()
    cluster.run_command("receipt", "verify", path, site=1, update=workload.paths[1]).expect_success()
    result = cluster.run_command("receipt", "verify", path, site=1, update=workload.paths[2])
    result.expect_error(EXIT_VERIFICATION_FAILED, "is not the one")
    cluster.run_command("receipt", "verify", ca_path, site=1).expect_error(EXIT_USAGE, "not a receipt")

    # The documented format, checked by another implementation.
    receipt = json.loads(path.read_text())
    message = "shardfold receipt 1\n" + json.dumps(statement, sort_keys=True, separators=(",", ":"))
    (tmp_path / "signature").write_bytes(base64.b64decode(receipt["signature"]))
    for command in (
        "x509 -in ca.pem -pubkey -noout -out key",
        "dgst -sha256 -verify key -signature signature",
    ):
        subprocess.run(["openssl", *command.split()], input=message, text=True, cwd=tmp_path, check=True)

    receipt["statement"]["weight"] += 1
    path.write_text(json.dumps(receipt))
    cluster.run_command("receipt", "verify", path, site=1).expect_error(EXIT_VERIFICATION_FAILED, "changed")


def test_model_change_names_its_copied_tensors(start_cluster, tmp_path):
    model = {name: np.ones(100, np.float32) for name in ("weight", "scale")} | {"count": np.ones(1, np.int64)}
    save_file(model, model_path := tmp_path / "model.safetensors")
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=2)
    cluster.run_command("model", "publish", model_path, copy="scale").expect_success()
    actions = cluster.run_command("audit", "actions").lines[:-1]
    (parameters,) = [action["parameters"] for action in actions if action["action"] == "change_model"]
    assert (parameters["copied_tensors"], parameters["copied_tensor_count"]) == (["scale"], 1)
