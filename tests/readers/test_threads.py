"""Python 3.11 fails now and then if two threads build a syntax tree at once (CPython's gh-106905).

A lock could not keep the caller's own threads out, so medoid builds none.
"""

import ast
import struct

import numpy as np
import pytest

import medoid
from medoid.readers import read_ids
from medoid.readers.datacomp import SUBSET
from medoid.report import page
from tests.client.helpers import cli_json, refusal

VECTORS = np.random.default_rng(0).normal(size=(300, 4)).astype("<f4")


def test_no_syntax_tree_is_built(tmp_path, monkeypatch):
    np.save(tmp_path / "a.npy", VECTORS)
    np.savez(tmp_path / "b.npz", emb=VECTORS, day=np.arange(300), odd=np.zeros(300, [("it's (a)", "f4", 2)]))
    np.save(tmp_path / "ids.npy", np.arange(5, 9))
    np.save(tmp_path / "subset.npy", np.array([(1, 2)], SUBSET))

    def work():
        page._template.cache_clear()
        cli_json("select", "--from", tmp_path / "a.npy", "-k", 2, "--exclude", tmp_path / "ids.npy")
        cli_json("select", "--from", tmp_path / "b.npz", "-k", 2, "--where", "day > 1.5")
        assert read_ids(tmp_path / "subset.npy", "string").to_pylist() == [f"{1:016x}{2:016x}"]
        medoid.select(VECTORS, 3).write_report(tmp_path / "page.html")

    work()  # imports may build trees
    parsed, parse = [], ast.parse
    monkeypatch.setattr(ast, "parse", lambda text, *a, **k: parsed.append(text) or parse(text, *a, **k))
    work()
    assert not parsed


def with_header(path, header):
    path.write_bytes(b"\x93NUMPY\1\0" + struct.pack("<H", len(header)) + header.encode() + VECTORS.tobytes())
    return path


@pytest.mark.parametrize(
    "header",
    [
        "{'descr': '<f4', 'fortran_order': False, 'shape': (300L, 4L), }\n",
        "{'descr':'<f4','fortran_order':False,'shape':(300,4,)}   \n",
        '{"shape": (300, 4), "descr": "<f4", "fortran_order": False}\n',
    ],
)
def test_headers_of_other_writers(tmp_path, header):
    result = cli_json("select", "--from", with_header(tmp_path / "a.npy", header), "-k", 2)
    assert result["snapshot_digest"] == medoid.select(VECTORS, 2).snapshot_digest


@pytest.mark.parametrize("descr", ["'<q9'", "7", "[('a',)]", "[3]", "'<f4"])
def test_a_damaged_header_is_named(tmp_path, descr):
    path = with_header(tmp_path / "a.npy", f"{{'descr': {descr}, 'fortran_order': False, 'shape': (300, 4)}}")
    assert "its header is damaged" in refusal("select", "--from", path, "-k", 2)
