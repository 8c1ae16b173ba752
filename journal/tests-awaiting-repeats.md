# Tests that await their repeated runs

A new cluster test runs ten times on two cores before it joins the suite. These have not, so they are in `experiments/tests-awaiting-repeats.patch`, though entries in `bugs/` name them. Their fixes are in the product.

They cover removals and restores on two sides, abandoning, forty takers of a snapshot, repeated matches, revocations during an upgrade, spare layouts, and the repeat of a cut `accept-loss`.

The last failed once in 13 runs, on two cores that it shared with the full suite: etcd timed out at its first insert. The cause was not looked into.
