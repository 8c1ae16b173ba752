"""Which links an update against other rows ends."""

import numpy as np
import pytest

from tests.support.annotating import begin_purge
from tests.support.importing import column

pytestmark = pytest.mark.simulated

VECTORS = np.eye(8, dtype="f4")


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def filled(client, name, steward):
    def filled(suffix, count):
        (collection := client.create_collection(f"{name}-{suffix}", 8)).insert(range(count), VECTORS[:count])
        return collection

    return filled


@pytest.mark.parametrize("is_declared_first", [True, False])
def test_a_declared_link_stays_though_a_job_made_it_too(client, name, steward, filled, is_declared_first):
    images, tests = filled("images", 8), filled("tests", 3)
    images.match(VECTORS[:3] if is_declared_first else tests.name, above=0.9, save_as=name)
    client.collection(name).link(tests.name)
    images.match(tests.name, update=name)
    images.match(VECTORS[:4], update=name)
    begin_purge(tests, [0, 1])
    steward.until()
    assert column(client.collection(name), "nearest") == {2: 2, 3: 3}


@pytest.mark.parametrize("is_replaced", [True, False])
def test_the_links_to_a_set_and_its_copies_end_together(client, name, steward, filled, is_replaced):
    images, sets = filled("images", 8), [filled(f"v{number}", 3) for number in range(3)]
    images.match(sets[0].name, above=0.9, save_as=name)
    for each in sets[1:]:
        images.match(each.name, update=name)
    if is_replaced:
        images.match(VECTORS[4:], update=name)
    for one, each in enumerate(sets):
        begin_purge(each, [one])
    steward.until()
    assert column(client.collection(name), "nearest") == ({4: 0, 5: 1, 6: 2, 7: 3} if is_replaced else {})
