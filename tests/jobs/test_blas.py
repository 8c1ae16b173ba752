"""A job in a user's process borrows BLAS's setting, and gives it back."""

import numpy as np
from threadpoolctl import threadpool_info, threadpool_limits

import medoid
from medoid.jobs import blas


def threads():
    return {pool["num_threads"] for pool in threadpool_info() if pool["user_api"] == "blas"}


def test_a_job_runs_blas_on_one_thread():
    seen, vectors = set(), np.random.default_rng(0).normal(size=(50, 8))
    with threadpool_limits(2, "blas"):
        medoid.Points(vectors).select(3, progress=lambda _: seen.update(threads()))
        assert 1 in seen
        assert threads() == {2}


def test_the_last_of_overlapping_jobs_gives_it_back():
    first, second = blas.on_one_thread(), blas.on_one_thread()
    with threadpool_limits(2, "blas"):
        first.__enter__()
        with second:
            first.__exit__(None, None, None)
            assert threads() == {1}
        assert threads() == {2}
