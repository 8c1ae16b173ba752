"""PyTorch's tensors and Hugging Face's data sets.

Both libraries are too large to install for every run. Where one is missing, a stand-in takes its place that
refuses what the library refuses.
"""

import importlib.util
import uuid

import numpy as np
import pyarrow as pa
import pytest

import medoid

X = (
    np.random.default_rng(0).integers(-99, 99, (60, 8)).astype("f4") * 2.0**20
)  # bfloat16 holds it, float16 not
IDS = np.arange(60) * 3


class Tensor:
    def __init__(self, values, dtype=None, requires_grad=False):
        self.values, self.dtype, self.requires_grad = values, dtype or f"torch.{values.dtype}", requires_grad

    def __iter__(self):
        return (Tensor(np.asarray(row), self.dtype, self.requires_grad) for row in self.values)

    def detach(self):
        return Tensor(self.values, self.dtype)

    def cpu(self):
        return self

    to_dense = cpu

    def is_floating_point(self):
        return "float" in self.dtype

    def element_size(self):
        return 2 if "16" in self.dtype else self.values.itemsize

    def float(self):
        return Tensor(self.values.astype("f4"), None, self.requires_grad)

    def numpy(self):
        if self.requires_grad or "bfloat" in self.dtype:
            raise RuntimeError("cannot be converted")
        return self.values


class Dataset:
    def __init__(self, table, kept=None):
        self._table, self._kept = table, kept

    def select(self, rows):
        return Dataset(self._table, list(rows))

    def with_format(self, _):
        return self

    def iter(self, rows):
        return (
            self._table.take(self._kept[start : start + rows]) for start in range(0, len(self._kept), rows)
        )


def tensor(values, dtype=None, requires_grad=False):
    if not importlib.util.find_spec("torch"):
        return Tensor(values, dtype and f"torch.{dtype}", requires_grad)
    import torch

    return torch.tensor(values, dtype=dtype and getattr(torch, dtype), requires_grad=requires_grad)


def dataset(**columns):
    if not importlib.util.find_spec("datasets"):
        return Dataset(pa.table(columns))
    import datasets

    return datasets.Dataset(pa.table(columns))


@pytest.mark.parametrize("dtype", [None, "bfloat16"])
def test_tensors_give_the_subset_of_arrays(dtype):
    expected = medoid.select(X, 5, ids=IDS, attributes={"n": IDS}, where="n > 9", given=[12, 15])
    vectors, ids, given = tensor(X, dtype, requires_grad=True), tensor(IDS), tensor(np.array([12, 15]))
    options = {"ids": ids, "attributes": {"n": ids}, "where": "n > 9"}
    for result in (
        medoid.select(vectors, 5, given=given, **options),
        medoid.select(list(vectors), 5, given=list(given), **options),
        medoid.select(tensor(X[:, None], dtype), 5, given=given, **options),
        medoid.select(list(tensor(X[:, None], dtype)), 5, given=given, **options),
        medoid.select({"id": ids, "x": vectors, "n": ids}, 5, given=given, where="n > 9"),
    ):
        assert (result.ids, result.snapshot_digest) == (expected.ids, expected.snapshot_digest)


def test_a_data_set_is_its_chosen_rows(caplog):
    rows = dataset(embedding=X.tolist(), input_ids=[[101, 7]] * 60).select(range(59, 0, -2))
    assert medoid.select(rows, 5).ids == medoid.select(X[:0:-2], 5).ids
    assert "'input_ids'" in caplog.text


def test_both_are_inserted(client, name):
    collection = client.create_collection(name, 8, partitions=1)
    collection.insert(tensor(IDS[:30]), tensor(X[:30], "bfloat16", requires_grad=True))
    collection.insert(dataset(id=IDS, embedding=X.tolist()).select(range(30, 60)))
    assert collection.snapshot().digest == medoid.select(X, 1, ids=IDS).snapshot_digest


@pytest.mark.parametrize("make", [lambda n: 2**63 + n, lambda n: uuid.UUID(int=n)])
def test_ids_that_int64_cannot_hold_become_text(make):
    ids = [make(n) for n in range(60)]
    result = medoid.select(X, 60, ids=ids, exclude=ids[2:])
    assert sorted(result.ids) == list(map(str, ids[:2]))


def test_a_data_sets_transform_is_not_dropped():
    class Transformed(Dataset):
        @property
        def format(self):
            return {"type": "custom"}

    class Column:
        source, column_name = Transformed(pa.table({"emb": X.tolist()})), "emb"

        def __getitem__(self, row):
            return X[row, :4].tolist()

    assert medoid.Points(Column()).schema.dim == 4 < X.shape[1]
    with pytest.raises(medoid.BadRequest, match="has a transform"):
        medoid.Points(Column.source)
