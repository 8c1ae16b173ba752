"""Fixtures that start real clusters and always stop them."""

import contextlib
import os
import re
import signal
from unittest import mock

import pytest

import medoid
from tests.support.cluster import Cluster
from tests.support.stepping import Stepper

os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")

# Hypothesis draws on the constants of whichever of our modules are loaded, even when derandomized. So a
# test's examples would depend on the tests that the same worker happened to run before it.
mock.patch("hypothesis.internal.conjecture.providers.is_local_module_file", lambda _: False).start()


def pytest_configure():
    # Clusters outlive their parent by design, so a run that is told to end must still tear down.
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@pytest.fixture(scope="session", autouse=True)
def _own_notes(tmp_path_factory):
    """The client's notes stay out of the user's home."""
    with mock.patch.dict(os.environ, XDG_STATE_HOME=str(tmp_path_factory.mktemp("state"))):
        yield


@contextlib.contextmanager
def _clusters(tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def start(**options):
            return stack.enter_context(Cluster(tmp_path_factory.mktemp("cluster"))).up(**options)

        yield start


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Start clusters of the test's own, with `medoid up`'s options: start_cluster(nodes=6, machines=3)."""
    with _clusters(tmp_path_factory) as start:
        yield start


@pytest.fixture(scope="module")
def start_shared_cluster(tmp_path_factory):
    """The same, for clusters that last for a whole file of tests."""
    with _clusters(tmp_path_factory) as start:
        yield start


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    """Four nodes, shared by a file's tests. A test that breaks something ends with `cluster.up()`."""
    return start_shared_cluster(nodes=4)


@pytest.fixture
def steward(cluster):
    """From now on the cluster has no live steward: the test steps this one."""
    return Stepper(cluster).take_over()


@pytest.fixture
def client(cluster, monkeypatch):
    """A client of the file's cluster. Commands that run in this process find that cluster too."""
    monkeypatch.setenv("MEDOID_DIR", str(cluster.dir))
    for variable in ("MEDOID_URL", "MEDOID_TOKEN"):
        monkeypatch.delenv(variable, raising=False)
    with medoid.Client() as client:
        yield client


@pytest.fixture
def name(request, client):
    """A collection name of the test's own."""
    return re.sub(r"\W", "_", request.node.name)[:100]
