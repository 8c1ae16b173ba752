import re

import pytest

import medoid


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
