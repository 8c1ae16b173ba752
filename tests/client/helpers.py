"""Running the command line, and making the files that users have."""

import contextlib
import io
import json
import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from medoid.cli.main import run

PROGRAM = Path(sys.executable).with_name("medoid")


class Ran(NamedTuple):
    code: int
    out: str
    err: str


def attempt(*arguments):
    """Run a command in this process, which spares each test the start of a Python."""
    out, err = (io.TextIOWrapper(io.BytesIO(), "utf-8", write_through=True) for _ in range(2))
    with contextlib.redirect_stdout(out), contextlib.redirect_stderr(err):
        code = run([str(argument) for argument in arguments])
    return Ran(code, out.buffer.getvalue().decode(), err.buffer.getvalue().decode())


def cli(*arguments):
    ran = attempt(*arguments)
    assert ran.code == 0, ran.err
    return ran


def cli_json(*arguments):
    return json.loads(cli(*arguments, "--json").out)


def refusal(*arguments, code=2):
    """The message of a command that must fail, with nothing on stdout."""
    ran = attempt(*arguments)
    assert (ran.code, ran.out) == (code, ""), ran
    message = ran.err.splitlines()[-1]
    assert message.startswith("medoid: ")
    return message


def clusters(sizes, dim=16, spread=0.01, seed=0):
    """Tight clusters on their own axes, and each point's cluster."""
    labels = np.repeat(np.arange(len(sizes)), sizes)
    noise = np.random.default_rng(seed).normal(0, spread, (len(labels), dim))
    return (np.eye(dim)[labels] + noise).astype(np.float32), labels


def table_of(vectors, ids=None, **attributes):
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    return pa.table({"id": np.arange(len(vectors)) if ids is None else ids, "emb": column, **attributes})


def write_parquet(path, vectors, ids=None, **attributes):
    path.parent.mkdir(exist_ok=True)
    pq.write_table(table_of(vectors, ids, **attributes), path)
    return path


def write_ids(path, ids):
    path.write_text("".join(f"{one}\n" for one in ids), "utf-8")
    return path


def assert_only_weak_picks_went(result, whole, least):
    """Of the `whole` job, unless the result is clearly a better list than that leaves."""
    stays = np.array(whole.gains) >= least
    if result.ids != np.array(whole.ids)[stays].tolist():
        value, length = np.array(whole.gains)[stays].sum(), len(result.ids)
        is_other_length = abs(stays.sum() - length) > 0.05 * length + 1
        assert stays.mean() < 0.8 and result.value > (0.99 if is_other_length else 1.02) * value
