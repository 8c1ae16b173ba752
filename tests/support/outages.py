"""Clusters with a stepped steward, and their files while machines are away."""

from tests.data.helpers import copies
from tests.support.losses import layout_file, waiting
from tests.support.stepping import Stepper


def stepped(start_cluster, nodes):
    cluster = start_cluster(nodes=nodes, coordinators=1)
    return cluster, Stepper(cluster).take_over()


def let_pass(steward, seconds):
    end = steward.seconds + seconds
    steward.run_until(lambda: steward.seconds >= end, within=2 * seconds)


def files_of(points):
    return {layout_file(points), *waiting(points), *(each.file for each, _ in points.layout().stored())}


def lose_disks(cluster, nodes=("node-0", "node-1")):
    """Nobody has a layout in memory any more."""
    cluster.kill("node", "coordinator")
    for path in copies(cluster, nodes=nodes):
        path.unlink()
    cluster.up()


def on_disk(cluster, *nodes):
    return {path.stem for kind in ("segment", "batch") for path in copies(cluster, kind, nodes)}


def listed(*collections):
    return {each.file.name for points in collections for each, _ in points.layout().stored()}
