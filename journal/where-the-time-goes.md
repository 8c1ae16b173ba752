# Where the time goes

The earlier large runs gave each stage's seconds and CPU time. They could not say whether the machines computed, sent, read or waited, nor which machines ended a stage, and why.
So each stage's trace now has `finishes`, each machine's meter is read twice a second, and `bench.fleet phases` joins the two.

## The question for 50 machines

A full-size run costs about 900 core-hours, and imports are staged now. Does a machine's full share of 4M x 768 still fit its disk while it is imported, and do the meters give the table?
One box has neither that disk for each machine nor a network. 50 are the fewest that use the grid with two to spare.
