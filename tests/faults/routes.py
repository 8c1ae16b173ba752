"""Which ways through the tree a job took, as far as its trace tells."""

import re

from tests.golden import subsets

ROUTES = subsets.ROUTES | {  # words that only such a trace has
    "hubs": "hubs are searched for",
    "in-pieces": "in pieces",
    "core-sets-of-groups": "a core-set of [1-9]",
    "folded": "the root runs them itself",
    "leaves-again": "leaf.again:",
}
LATER_ROUTES = subsets.LATER_ROUTES | {"weighed": "weigh:"}


def routes_of(trace):
    told = " ".join(f"{stage.name}: {getattr(stage, 'reason', '')}" for stage in trace)  # 0.1.0 gave none
    return [route for route, words in (ROUTES | LATER_ROUTES).items() if re.search(words, told)]
