"""Among many machines some are always down, and that is no sign that a coordinator is cut off."""

from types import SimpleNamespace

from medoid.coordinator.jobs import crews
from tests.support.simulation import make_nodes


def cluster_of(machines, monkeypatch):
    monkeypatch.setattr(crews, "ALGORITHM_VERSION", 1)
    state = SimpleNamespace(down=set(), silent=set(), now=0)
    monkeypatch.setattr(crews, "time", SimpleNamespace(monotonic=lambda: state.now))
    nodes = make_nodes(machines, 1)
    members = SimpleNamespace(workers=nodes, down=lambda: [nodes[name] for name in state.down])
    made = crews.Crews(SimpleNamespace(members=members, peers=state, config=SimpleNamespace(url="")))
    made.fleet()
    return made, state


def test_only_new_or_many_failures_look_like_a_cut(monkeypatch):
    cluster, state = cluster_of(200, monkeypatch)

    def looks_cut(down, at):
        state.down, state.now = {f"n{number}" for number in range(down)}, at
        return cluster.is_cut_off()

    steps = [(4, 0), (4, 100), (5, 101), (6, 102), (6, 200), (30, 201), (30, 300)]
    assert [looks_cut(*step) for step in steps] == [True, False, False, True, False, True, True]


def test_a_few_silent_machines_of_many_get_help_at_once(monkeypatch):
    for machines, helped in (200, True), (12, False):
        cluster, state = cluster_of(machines, monkeypatch)
        state.silent |= {"n1", "n7", "n9"}
        assert cluster.silent() == (state.silent if helped else set())
