"""A submit outlasts a proxy that rejects its credentials for a while."""
# ruff: noqa: F811

from tests.support.command import wait_until
from tests.test_firewalls import (  # noqa: F401
    NODE_PORTS,
    PROXY_URL,
    pytestmark,
    remote_cluster,
    set_proxy,
    start_proxy,
    start_server,
)


def test_offered_submit_outlasts_rejected_proxy_credentials(remote_cluster, start_server, workload):
    cluster = remote_cluster
    proxy, round_number = start_proxy(cluster, start_server, NODE_PORTS.values()), cluster.open_round()
    set_proxy(cluster, PROXY_URL)
    submits = workload.start_submits(cluster, round_number, [1])
    set_proxy(cluster, "")
    submits[1].wait_for_bytes_sent(1)
    proxy.kill()
    log_path = cluster.directory / "proxy.log"
    log_path.touch()
    settings = f'Listen 127.0.0.1\nPort 3128\nBasicAuth partner other\nLogFile "{log_path}"\n'
    proxy = start_server(cluster, "tinyproxy", settings)
    wait_until(
        lambda: log_path.read_text().count(f":{NODE_PORTS['c1']} ") > 3 or not submits[1].is_running(),
        "refused connections",
    )
    proxy.kill()
    start_proxy(cluster, start_server, NODE_PORTS.values())
    workload.check_commit(
        cluster, round_number, submits | workload.start_submits(cluster, round_number, [2, 3])
    )
