"""Requests with none of the client's headers, as from curl."""

import urllib3

CHANGES = [
    ("POST", "/deletes", {"ids": [1]}),
    ("POST", "/rows", {"rows": [{"id": 9, "vector": [1, 0]}]}),
    ("POST", "/snapshots", {"name": "late"}),
    ("POST", "/imports", {"fingerprint": "late"}),
    ("DELETE", "", None),
]


def plain(cluster, method, path, message=None, **more):
    sent = {"Authorization": f"Bearer {cluster.token}", **more}
    return urllib3.request(method, f"{cluster.urls[0]}/v1/{path}", json=message, headers=sent, timeout=120)
