import numpy as np

from medoid.greedy.demand import Demand
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine
from medoid.tree.ceilings import ceilings


def test_rare_topics_that_the_main_axes_hide_get_their_true_ceilings():
    rng, topic = np.random.default_rng(0), np.append(np.arange(120) // 4, np.full(3000, 30))
    vectors = (rng.normal(size=(31, 128))[topic] + 0.3 * rng.normal(size=(len(topic), 128))).astype("f4")
    seen = vectors[:, :64].copy()
    seen[:120] = rng.normal(size=(120, 64))
    codes, rough = (Space.around(each, True).encode(each) for each in (vectors, seen))
    true, found = (
        ceilings(Demand.of(Cosine(), codes), among, np.arange(len(topic)), np.arange(300), 300, 2, 1)[:120]
        for among in (codes, rough)
    )
    assert np.array_equal(found, true)
