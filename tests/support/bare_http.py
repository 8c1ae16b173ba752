"""Requests with none of the client's headers, as from curl."""

import time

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


def answered(*request, **headers):
    """As `plain`, and sent again for as long as the reply says so."""
    while (reply := plain(*request, **headers)).status in (429, 503):
        time.sleep(0.1)
    return reply
