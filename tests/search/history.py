"""One history, all of which follows from its seed."""

import random
import time

from pytest import MonkeyPatch

from tests.search.model import vectors
from tests.search.operators import Operator
from tests.search.planted import BUGS
from tests.search.users import User
from tests.simulator.world import World
from tests.support.cluster import Cluster, eventually
from tests.support.compute_nodes import cached, compute_nodes, note_fetches, offload_any_task
from tests.support.purging import holders

_USERS = {
    "insert": 6,
    "delete": 3,
    "begin_import": 3,
    "send_part": 4,
    "finish_import": 3,
    "abandon_import": 1,
    "purge": 2,
    "take_snapshot": 2,
    "delete_snapshot": 1,
    "read": 4,
    "read_snapshot": 2,
    "select": 1,
}
_OPERATORS = {"strike": 3, "wait": 3, "add_node": 0.5, "replace_node": 0.7, "back_up": 1.5, "restore": 1.5}
_COMING_AND_GOING = {"add_compute_node": 1, "lose_compute_nodes": 1, "neglect_node": 0.7, "select": 4}
_FIRST_SEED = 1_000  # that has those. The fixed seeds below it keep their histories
_FIRST_WITH_REFRESHES = 2_000
_LATE_FILES = 70  # seconds, within which a file that a late request has written is deleted


def play(seed, folder, steps=60, tell=lambda _: None, bug=None):
    """Raises if a promise is broken. `tell` gets each step, and `bug` names one to plant."""
    draw = random.Random(seed)
    with World(seed, 200 * steps) as world, MonkeyPatch.context() as patch, Cluster(folder) as cluster:
        if bug:
            with world.everywhere():
                BUGS[bug](patch)
        usual_weights, options = _USERS | _OPERATORS, {}
        if seed >= _FIRST_SEED:
            usual_weights |= _COMING_AND_GOING
            options = {"compute_nodes": draw.randint(0, 2), "remove_after": 60, "cores": 1}
            offload_any_task(world, patch)
        if seed >= _FIRST_WITH_REFRESHES:
            usual_weights["refresh"] = 6
        fetched = note_fetches(world, patch)
        cluster.up(nodes=draw.randint(4, 5), coordinators=draw.randint(2, 3), **options)
        users = [User(cluster, name, draw, 10**6 * (at + 1)) for at, name in enumerate(("busy", "quiet"))]
        operator = Operator(world, cluster, draw, users)
        # Each history favours some steps and lacks others, which finds more than one fixed mix does.
        weights = {name: usual * draw.choice([0, 1, 1, 1, 3]) for name, usual in usual_weights.items()}
        weights["insert"] += 1
        for name in draw.choices(list(weights), list(weights.values()), k=steps):
            actor = draw.choices(users, [4, 1])[0] if name in (*_USERS, "refresh") else operator
            tell(f"{time.monotonic():9.3f} {getattr(actor, 'name', 'operator')}: {name}")
            getattr(actor, name)()
        tell(f"{time.monotonic():9.3f} the last checks")
        operator.heal()
        _check_the_end(cluster, users, fetched)


def _check_the_end(cluster, users, fetched):
    cluster.wait_healthy(600)
    if compute_nodes(cluster):
        cluster.client().status(wait=True, nodes=len(cluster.slots("node")))
    eventually(lambda: "purge" not in str(cluster.status()["notes"]), 600, "the restored purges' end")
    for user in users:
        user.check_everything()
    if purged := [row.tobytes() for user in users for row in vectors(sorted(user.purged_versions))]:
        eventually(lambda: not holders(cluster, purged), _LATE_FILES, "purged vectors to leave the disks")
        for name in cached(cluster):
            assert not any(row in data for data in fetched[name] for row in purged), (
                "purged vectors are cached"
            )
    for line in cluster.log("node", "coordinator"):
        assert "Traceback" not in str(line), line
