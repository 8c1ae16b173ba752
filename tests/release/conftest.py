import pytest

from tests.release import first


@pytest.fixture(scope="session")
def old():
    """The `medoid` package of release 0.1.0."""
    first.build()
    with first.package() as package:
        yield package
