"""Fixtures for the tests of the installed `shardfold` package."""

from collections.abc import Iterator

import pytest
from support import SITES, build_model

import shardfold


@pytest.fixture(scope="session")
def session_cluster() -> Iterator[shardfold.LocalCluster]:
    with shardfold.LocalCluster(build_model(0).state_dict(), SITES, aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture
def cluster(session_cluster: shardfold.LocalCluster) -> Iterator[shardfold.LocalCluster]:
    """A shared cluster for `build_model`, with no live round."""
    yield session_cluster
    operator = session_cluster.connect_operator()
    if live_round := operator.get_status()["live_round"]:
        operator.abort_round(live_round["summary"]["round"])


@pytest.fixture
def operator(cluster: shardfold.LocalCluster) -> shardfold.Operator:
    return cluster.connect_operator()
