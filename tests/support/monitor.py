"""The monitoring endpoint of a node."""

import json
import tomllib
import urllib.error
import urllib.request

from tests.support.cluster import Cluster
from tests.support.command import DEFAULT_TIMEOUT_SECONDS


def get_monitor_url(cluster: Cluster, node: str) -> str:
    config = tomllib.loads((cluster.directory / "nodes" / node / "config.toml").read_text())
    return f"http://{config['monitor_listen']}"


def fetch_url(url: str, method: str = "GET") -> tuple[int, str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(urllib.request.Request(url, method=method), timeout=DEFAULT_TIMEOUT_SECONDS)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode()


def fetch_metrics(cluster: Cluster, node: str) -> dict[str, float]:
    text = fetch_url(f"{get_monitor_url(cluster, node)}/metrics")[1]
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


def fetch_page_data(cluster: Cluster, node: str) -> dict:
    return json.loads(fetch_url(f"{get_monitor_url(cluster, node)}/status.json")[1])
