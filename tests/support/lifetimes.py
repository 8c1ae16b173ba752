"""A small collection whose snapshots and results come and go."""

import asyncio

import numpy as np

from medoid.catalog.data import SNAPSHOTS

ROWS = 200


def filled(cluster, name):
    points = cluster.client().create_collection(name, 4)
    overwrite(points)
    return points


def overwrite(points):
    points.insert(range(ROWS), np.random.default_rng().normal(size=(ROWS, 4)))


def stored_snapshots(cluster):
    async def read():
        async with cluster.etcd() as store:
            return {each.record.name for each in await SNAPSHOTS.scan(store)}

    return asyncio.run(read())


def assignments(job):
    return [piece.to_pydict() for piece in job.assignments()]
