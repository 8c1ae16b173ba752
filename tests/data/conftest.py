import pytest

from tests.data.stepping import Stepper


@pytest.fixture
def steward(cluster):
    stepper = Stepper(cluster)
    stepper.take_over()
    return stepper
