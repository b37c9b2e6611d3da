"""Fixtures for the black-box tests. SHARDFOLD_BINARY names the binary under test."""

import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("tests.support")

from tests.support.cluster import Cluster  # noqa: E402
from tests.support.command import BINARY  # noqa: E402
from tests.support.network import can_isolate_network  # noqa: E402
from tests.support.workload import Workload  # noqa: E402


def pytest_configure() -> None:
    """Keeps the machine's own AWS settings and credentials from every command."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull, AWS_EC2_METADATA_DISABLED="true"
    )


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--large", action="store_true", help="also run the tests marked `large`")


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("large") and not item.config.getoption("--large"):
        pytest.skip("needs --large")


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts clusters that are killed after the test. Keyword `options` go to `local start`."""
    clusters: list[Cluster] = []

    def create_cluster(
        model: Path, sites: Iterable[int], binary: Path = BINARY, isolated: bool = False, **options: object
    ) -> Cluster:
        if isolated and not can_isolate_network():
            pytest.skip("partitions need nftables and the right to create a network namespace")
        clusters.append(Cluster(tmp_path / f"cluster{len(clusters)}", binary, isolated))
        return clusters[-1].create(model, sites, **options)

    yield create_cluster
    for cluster in clusters:
        cluster.close()


@pytest.fixture
def workload(tmp_path: Path) -> Workload:
    """Updates of 400 kB for sites 1 to 4."""
    return Workload(tmp_path / "updates", range(1, 5))


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], workload: Workload) -> Cluster:
    """A cluster with default options for `workload`."""
    return start_cluster(workload.model_path, workload.sites)
