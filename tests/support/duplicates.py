"""Runs a second process with the identity of a node."""

import re
import shutil
import socket
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.command import Process


def start_duplicate(cluster: Cluster, node: str, snapshot_directory: Path | None) -> Process:
    """Starts `node` again at another port, on the result of `save_disk` or on an empty disk.

    Partition rules know the process as `NODE-duplicate`.
    """
    config_path = cluster.get_output_path(".toml")
    if snapshot_directory:
        shutil.move(snapshot_directory, config_path.with_name("data"))
    text = (cluster.directory / "nodes" / node / "config.toml").read_text()
    text = re.sub(r"^monitor_listen = .*\n", "", text, flags=re.MULTILINE)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    config_path.write_text(re.sub(r'^(listen = ".*:)\d+', rf"\g<1>{port}", text, flags=re.MULTILINE))
    return cluster.spawn(node.split("-")[0], "--config", config_path, name=f"{node}-duplicate")
