"""Benchmarks, and the data and independent checks that they share with the tests.

panel/        the judge of the selection tree's quality and cost
generators/   data: seeded streams of any size, traps and real embeddings
oracles/      greedy, which medoid's answers are held against; it shares no code with medoid
harness/      the peers that medoid is timed against

`corpus`, `planted`, `check` and `cluster` are for importing. The other modules here are scripts, run as
`python -m bench.NAME`.
"""
