"""A lease for a coordinator in the test's own process."""

import contextlib

from medoid.errors import Error


@contextlib.asynccontextmanager
async def lease_held(data):
    """It ends with the block, and not when the test stalls for two seconds, as a real one would."""
    call, lease = data.context.etcd.call, data.context.lease
    lease.id = int((await call("lease/grant", {"TTL": 3600}))["ID"])
    try:
        yield
    finally:
        with contextlib.suppress(Error):  # the test may have stopped etcd
            await call("lease/revoke", {"ID": str(lease.id)})
