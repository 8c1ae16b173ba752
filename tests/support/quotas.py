"""Filling a team's room, and reading how much it holds."""

import secrets

import numpy as np

DIM = 8


def filled(client, rows=50, dim=DIM, **attributes):
    points = client.create_collection(f"c{secrets.token_hex(4)}", dim)
    write(points, rows, **attributes)
    return points


def write(points, rows, first=0, **attributes):
    vectors = np.random.default_rng().random((rows, points.schema.dim), np.float32)
    points.insert(np.arange(first, first + rows), vectors, **attributes)


def held(cluster, team, kind):
    gauges = cluster.transport().call("GET", "/v1/status")["gauges"]
    wanted = {"team": team, "kind": kind}
    return sum(each["value"] for each in gauges if (each["name"], each["labels"]) == ("team_bytes", wanted))
