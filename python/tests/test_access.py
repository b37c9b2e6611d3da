"""Renewal of a site's certificate, and its proxy."""

import re
import shutil
import socket
import subprocess
from contextlib import suppress

import numpy as np
import pytest
from support import wait_until

import shardfold


@pytest.fixture
def own_cluster():
    model = {"weight": np.zeros(8, np.float32)}
    with shardfold.LocalCluster(model, [1, 2], aggregators=2, coordinators=1) as cluster:
        yield cluster


def test_client_renews_its_profile_after_a_rotation(own_cluster):
    profile, authority = own_cluster.operator_profile, own_cluster.directory / "authority.toml"
    shardfold.run_command("ca", "rotate", authority=authority, profile=profile)
    round = own_cluster.connect_operator().open_round()["round"]
    assert own_cluster.connect_site(1).wait_for_next_round(after=0)["round"] == round
    outdated = shardfold.run_command("ca", "status", profile=profile)["outdated"]
    assert [owner for owner in outdated if owner.startswith("site")] == ["site 2"]


@pytest.mark.skipif(shutil.which("tinyproxy") is None, reason="needs tinyproxy on PATH")
def test_client_reports_that_its_proxy_needs_a_password(own_cluster, tmp_path, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (tmp_path / "proxy.conf").write_text(f"Listen 127.0.0.1\nPort {port}\nBasicAuth partner password\n")
    for name, value in {"https_proxy": f"127.0.0.1:{port}", "no_proxy": "", "NO_PROXY": ""}.items():
        monkeypatch.setenv(name, value)
    # The proxy refuses the request before it would resolve this name.
    profile = own_cluster.get_site_profile(1)
    profile.write_text(re.sub(r'"127\.[\d.]+:', '"cluster.invalid:', profile.read_text()))
    with subprocess.Popen(["tinyproxy", "-d", "-c", tmp_path / "proxy.conf"]) as proxy:
        try:
            with pytest.raises(shardfold.InvalidInputError, match="407"):
                shardfold.Client(profile).wait_for_next_round(after=0)
        finally:
            proxy.kill()


def test_running_client_refuses_a_receipt_of_a_retired_ca(own_cluster):
    operator, profile = own_cluster.connect_operator(), own_cluster.operator_profile
    round = operator.open_round([1], min_sites=1)["round"]
    own_cluster.connect_site(1).submit({"weight": np.ones(8, np.float32)}, round)
    receipt = operator.get_receipt(round, site=1)
    shardfold.run_command("ca", "rotate", authority=own_cluster.directory / "authority.toml", profile=profile)
    for site in (1, 2):
        own_cluster.connect_site(site).list_rounds()
    wait_until(lambda: not shardfold.run_command("ca", "status", profile=profile)["outdated"])
    assert operator.verify_receipt(receipt)["round"] == round
    shardfold.run_command("ca", "retire", profile=profile)
    with pytest.raises(shardfold.ShardfoldError) as raised:
        operator.verify_receipt(receipt)
    assert raised.value.code == "verification_failed"


def test_min_cohort_refuses_a_copied_tensor_unless_it_is_allowed(own_cluster):
    operator, client = own_cluster.connect_operator(), own_cluster.connect_site(1)
    model = {name: np.zeros(8, np.float32) for name in ("weight", "table")}
    base = operator.publish(model, copy="table")["round"]
    for allow_copied in ((), "tab*"):
        round = operator.open_round(base=base)["round"]
        with (
            suppress(InterruptedError),
            shardfold.SiteLoop(client, model, min_cohort=2, allow_copied=allow_copied) as loop,
        ):
            next(iter(loop))
            model["weight"] += 1
            if not allow_copied:
                with pytest.raises(shardfold.SmallCohortError, match="allow_copied"):
                    client.submit(model, round, base=base, min_cohort=2)
            loop.submit()
            key = "offered" if allow_copied else "refused"
            wait_until(lambda round=round, key=key: client.get_round(round)[key])
            raise InterruptedError
        assert bool(operator.get_round(round)["offered"]) == bool(allow_copied)
        with suppress(shardfold.RefusedError):
            operator.abort_round(round)
