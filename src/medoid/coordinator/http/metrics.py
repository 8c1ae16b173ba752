"""Prometheus metrics: this coordinator's requests, and the whole cluster as it sees it."""

from collections import Counter
from collections.abc import Iterable

import prometheus_client
from aiohttp import web
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from medoid.api.operations import Gauge, Status

REQUESTS = prometheus_client.Counter("medoid_requests", "API requests.", ["method", "route", "status"])
SECONDS = prometheus_client.Histogram(
    "medoid_request_seconds",
    "Time to answer an API request.",
    ["method", "route"],
    buckets=(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30, 120),
)
RECEIVED = prometheus_client.Counter("medoid_received_bytes", "Bytes in request bodies.", ["team"])
prometheus_client.disable_created_metrics()


class _Cluster(Collector):
    def __init__(self, status: Status) -> None:
        counts = Counter(
            ("compute" if each.compute_only else each.role, each.up) for each in status.processes
        )
        self._gauges = [
            Gauge("healthy", status.healthy),
            Gauge("safe", status.safe),
            Gauge("needs_person", bool(status.needs_person)),
            *(
                Gauge(name, counts[role, up], {"role": role})
                for name, up in (("processes_up", True), ("processes_down", False))
                for role in ("etcd", "coordinator", "node", "compute")
            ),
            *status.gauges,
        ]

    def collect(self) -> Iterable[GaugeMetricFamily]:
        families: dict[str, GaugeMetricFamily] = {}
        for gauge in self._gauges:
            name = f"medoid_{gauge.name}"
            if name not in families:
                families[name] = GaugeMetricFamily(name, f"The cluster's {gauge.name.replace('_', ' ')}.")
            families[name].add_sample(name, gauge.labels, float(gauge.value))
        return families.values()


def exposition(status: Status) -> web.Response:
    text = prometheus_client.generate_latest() + prometheus_client.generate_latest(_Cluster(status))
    return web.Response(body=text, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})
