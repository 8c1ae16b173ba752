# One table of job kinds, and named inputs

## The problem

Four more kinds of job are coming: dedup, match, import and export. A search for comparisons of a job's kind found them in the plan, the
request, the framing, the rescaling, the scoring, the check of memory, the in-process runner and its client, the node's choice of columns,
the result, the command line and three files of the coordinator. Most fell through to `select` or `score`, so a forgotten one would have run a new
kind as one of those, with no error.

A task's inputs were a list. The given points were the last item, unless a sweep had put its replies after them, or `avoid` its rows, or `rescaling` its
frame and power. Each of those cut its own items off before it called the next, in the right order. A root with a least gain read `pulled[2 + has_rows]`, and
three orders carried counts whose only use was to find a place in that list.

## What was built

`jobs/kind.py` says what a kind is: two pure functions, and a few facts with defaults. `jobs/kinds.py` lists them. The facts are named for what their reader
needs (`uses_frame`, `makes_frame`, `shows_paces`, `attributes`), so no reader knows a kind's name. Where the question was really "does this job pick?", the
request answers it, since `resolve` clears k for all others.

A `Pull` has a name, and `Inputs` finds tables by it. `avoid`, `rescaling` and the root that reads kept rows still add an input to stages that others planned, but hide nothing.

| option | verdict |
|---|---|
| kinds register themselves on import | No. What a node can run would depend on what it happened to import |
| a base class for kinds | No. They have no state, and a record of functions lets `rescaling` wrap `select` with `partial` |
| `Task.pulls` as a mapping | No. The driver and the node pair pulls with their sources by position, and need no names. With the name on the pull, the driver did not change |
| find an input by its source stage | No. A root pulls picks, a finalist and kept rows, all from `leaf` |
| one pull for each name | No. A root has a pull for each merger, and a merger one for each piece, so a name has a list |

The folded root was the one hard case. It runs many mergers, which all call their different buckets "picks". It names its own pulls by their ranges, and hands them to each merger under the merger's names.

## The wire

An order carries the `Job`, whose kind is still text, and each `Task`. A pull is an array, and now has a fifth item. msgspec would let 0.4.0 ignore it, but three orders lost a
field, so an old node must not run them. It does not: the algorithm's version is 5, a coordinator chooses nodes and gateways only among those of its own version,
and a node refuses an order of another. The version had to rise anyway, for `auto` with groups. Job records did not change.

No subset or value in `tests/golden` changed.

## Left for the kinds that need it

`Request` holds the options of `select` and `score`, and a recorded job's report is a `Summary`. A kind with other options or another result will need a field for each in `Kind`.
Guessing their shape with no such kind at hand would have been dead code. The toy kind in `tests/support/toy_kind.py` runs as a query, in process and on real nodes.
