"""Runs each test that is marked `simulated` in a `World` of its own, with all of its fixtures."""

import os
import signal

import pytest

_WORLD = pytest.StashKey()


def is_simulated(item):
    if item is None or item.get_closest_marker("real"):
        return False
    needs_world = "world" in item.fixturenames
    return bool(item.get_closest_marker("simulated")) and (needs_world or not item.config.getoption("real"))


def pytest_addoption(parser):
    parser.addoption("--real", action="store_true", help="give the simulated tests real processes too")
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
        item.stash[_WORLD] = world = World(seed).__enter__()
        _pass_on_timeout(world.scheduler)
    return (yield)


def _pass_on_timeout(scheduler):
    """pytest's limit in real time is all that ends a server's wait for something real."""

    def alarm(*arguments):
        try:
            time_out(*arguments)
        except pytest.fail.Exception as error:
            scheduler.fail_the_test(error)

    if callable(time_out := signal.getsignal(signal.SIGALRM)):
        signal.signal(signal.SIGALRM, alarm)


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
