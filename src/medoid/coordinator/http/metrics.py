"""Prometheus metrics: this coordinator's requests, and the whole cluster as it sees it."""

import asyncio
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import prometheus_client
from aiohttp import web
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from medoid.api.operations import Gauge, Status
from medoid.api.top import Machine

REQUESTS = prometheus_client.Counter("medoid_requests", "API requests.", ["method", "route", "status"])
SECONDS = prometheus_client.Histogram(
    "medoid_request_seconds",
    "Time to answer an API request.",
    ["method", "route"],
    buckets=(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30, 120),
)
RECEIVED = prometheus_client.Counter("medoid_received_bytes", "Bytes in request bodies.", ["team"])
prometheus_client.disable_created_metrics()
_OF_A_MACHINE = {
    "machine_up": "up",
    "machine_cores": "cores",
    "machine_cpus": "cpus",
    "machine_cpu_seconds_total": "cpu_seconds",
    "machine_memory_bytes": "memory",
    "machine_memory_available_bytes": "memory_available",
    "machine_tasks_running": "running",
    "machine_tasks_waiting": "waiting",
}


def _gauges_of(machine: Machine) -> Iterator[Gauge]:
    labels = {"machine": machine.machine}
    for name, field in _OF_A_MACHINE.items():
        if (value := getattr(machine, field)) is not None:
            yield Gauge(name, value, labels)
    for disk in machine.disks:
        yield Gauge("machine_disk_bytes", disk.size, labels | {"mount": disk.mount})
        yield Gauge("machine_disk_free_bytes", disk.free, labels | {"mount": disk.mount})


class _Cluster(Collector):
    def __init__(self, status: Status, machines: Sequence[Machine]) -> None:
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
            *(gauge for machine in machines for gauge in _gauges_of(machine)),
        ]

    def collect(self) -> Iterable[Metric]:
        families: dict[str, Metric] = {}
        for gauge in self._gauges:
            name = f"medoid_{gauge.name}"
            if name not in families:
                family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                families[name] = family(name, f"The cluster's {gauge.name.replace('_', ' ')}.")
            families[name].add_sample(name, gauge.labels, float(gauge.value))
        return families.values()


async def exposition(status: Status, machines: Sequence[Machine]) -> web.Response:
    text = prometheus_client.generate_latest()
    # Many machines make thousands of lines, for which no request should wait.
    text += await asyncio.to_thread(lambda: prometheus_client.generate_latest(_Cluster(status, machines)))
    return web.Response(body=text, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})
