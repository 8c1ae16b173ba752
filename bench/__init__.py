"""Benchmarks, and the data and independent checks that they share with the tests.

generators/   data: seeded streams of any size, planted instances and real embeddings
oracles/      what medoid's answers are held against; they share no code with it
harness/      what the scripts share: the quality suite, its stored values and its tables

`corpus`, `planted` and `check` are the short names to import. The other modules here are scripts, run as
`python -m bench.NAME`, but for `cluster`, which starts one for them.
"""
