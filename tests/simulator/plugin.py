"""Runs each test that is marked `simulated` in a `World` of its own, with all of its fixtures."""

import os

import pytest

_WORLD = pytest.StashKey()


def is_simulated(item):
    return bool(item and item.get_closest_marker("simulated") and not item.get_closest_marker("real"))


def pytest_addoption(parser):
    parser.addoption(
        "--simulation-seed", default="0", help="another gives each simulated test another history"
    )


def pytest_configure(config):
    config.addinivalue_line("markers", "simulated: its clusters run in this process, with time that skips")
    config.addinivalue_line("markers", "real: it needs real processes, though its file is simulated")
    # A history depends on the order of sets. The processes that tests start still draw their own.
    if hasattr(config, "workerinput"):
        os.environ.pop("PYTHONHASHSEED", None)
    elif config.getoption("numprocesses", None):
        os.environ.setdefault("PYTHONHASHSEED", "0")


@pytest.hookimpl(wrapper=True, trylast=True)
def pytest_runtest_setup(item):
    if is_simulated(item):
        from tests.simulator.world import World  # it imports the whole product

        seed = f"{item.config.getoption('simulation_seed')} {item.path.name} {item.originalname}"
        item.stash[_WORLD] = World(seed).__enter__()
    return (yield)


@pytest.hookimpl(wrapper=True, trylast=True)
def pytest_runtest_teardown(item, nextitem):
    try:
        return (yield)
    finally:
        try:
            if is_simulated(item) or is_simulated(nextitem):  # no fixture of a file crosses a world's border
                item.session._setupstate.teardown_exact(nextitem and nextitem.getparent(pytest.Module).parent)
        finally:
            if _WORLD in item.stash:
                item.stash[_WORLD].__exit__()
                del item.stash[_WORLD]


@pytest.fixture
def world(request):
    """For what only a simulation can do, such as cuts."""
    return request.node.stash[_WORLD]
