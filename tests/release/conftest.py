import pytest

from tests.release.earlier import LAST


@pytest.fixture(scope="module")
def release():
    return LAST


@pytest.fixture
def old(release):
    """The release's `medoid` package."""
    with release.package() as package:
        yield package
