"""A process that is short of descriptors or memory has no fault, and its caller tries again."""

import errno

import pytest
from aiohttp.test_utils import TestClient, TestServer

from medoid.net.security import Security
from medoid.net.server import make_app


@pytest.mark.parametrize(
    ("number", "status"), [(errno.EMFILE, 503), (errno.ENOMEM, 503), (errno.EINVAL, 500)]
)
async def test_any_handler_that_meets_a_shortage_is_unavailable(number, status):
    async def handle(_):
        raise OSError(number, "as from an import")

    app = make_app(Security("secret"))
    app.router.add_get("/filter", handle)
    async with TestClient(TestServer(app)) as client:
        assert (await client.get("/filter")).status == status
