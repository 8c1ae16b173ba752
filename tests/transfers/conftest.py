import pytest

from tests.support.stores import web_server


@pytest.fixture
def shared(client, tmp_path):
    """A folder that is a location of the admins."""
    (folder := tmp_path / "shared").mkdir()
    client.allow_location(f"file://{folder}", team="admin", write=True)
    return folder


@pytest.fixture
def web(client, tmp_path):
    """A server of the test's whole folder, whose `shared` is a location."""
    with web_server(tmp_path) as server:
        client.allow_location(f"{server.url}/shared", team="admin")
        yield server
