"""What a small Arrow stream or JSON text may unfold to is known before it does."""

import io
import json
import tracemalloc

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.api.jobs import Submit
from medoid.api.results import list_digest
from medoid.coordinator.http import json_text, messages
from medoid.errors import BadRequest, Error, TooLarge
from medoid.rows.batches import from_ipc, from_json_rows, from_table
from medoid.rows.ipc import encode_table
from tests.support.memory import memory_cap

ROWS = 100_000
LONG = pa.DictionaryArray.from_arrays(np.zeros(ROWS, np.int8), ["x" * 50_000])


def sparse_vectors():
    none = np.zeros(ROWS + 1, np.int32)
    fields = {
        "type": np.zeros(ROWS, np.int8),
        "size": np.full(ROWS, 4096, np.int32),
        "indices": pa.ListArray.from_arrays(none, pa.array([], pa.int32())),
        "values": pa.ListArray.from_arrays(none, pa.array([], pa.float64())),
    }
    return encode_table(pa.table({"vector": pa.table(fields).to_struct_array()}))


def growing_dictionary():
    words, sink = pa.array([f"{number:04}" * 500 for number in range(1500)]), io.BytesIO()
    schema = pa.schema({"word": pa.dictionary(pa.int64(), pa.string())})
    with pa.ipc.new_stream(
        sink, schema, options=pa.ipc.IpcWriteOptions(emit_dictionary_deltas=True)
    ) as writer:
        for last in range(len(words)):
            writer.write(pa.record_batch([pa.DictionaryArray.from_arrays([last], words[: last + 1])], schema))
    return sink.getvalue()


def many_ranges():
    ranges = [{"name": f"n{number}", "start": 0, "stop": ROWS, "step": 1} for number in range(5000)]
    metadata = {"pandas": json.dumps({"index_columns": ranges})}
    return encode_table(pa.table({"id": np.arange(ROWS)}, metadata=metadata))


BOMBS = {
    "sparse vectors": sparse_vectors,
    "a growing dictionary": growing_dictionary,
    "ranges in the metadata": many_ranges,
    "a dictionary in a struct": lambda: encode_table(
        pa.table({"a": pa.StructArray.from_arrays([LONG], ["b"])})
    ),
    "a dictionary of bytes": lambda: encode_table(
        pa.table({"id": LONG.cast(pa.dictionary("int8", "binary"))})
    ),
}


@pytest.mark.parametrize("kind", BOMBS)
def test_arrow_that_would_unfold_past_the_limit_is_refused(kind):
    body = BOMBS[kind]()
    with memory_cap(300), pytest.raises(TooLarge, match="unfolds to more than"):
        from_ipc(body)


def test_a_second_stream_is_not_passed_over():
    with pytest.raises(BadRequest, match="more follows"):
        from_ipc(2 * encode_table(pa.table({"id": [1]})).to_pybytes())


def test_names_are_checked_at_any_depth():
    inner = pa.StructArray.from_arrays([pa.array([1])], ["-" * 257])
    with pytest.raises(BadRequest, match="256 characters"):
        from_ipc(encode_table(pa.table({"outer": inner})))
    sound = encode_table(pa.table({"outer": pa.StructArray.from_arrays([pa.array([1])], ["NAME"])}))
    with pytest.raises(BadRequest, match="not a valid Arrow"):
        from_ipc(sound.to_pybytes().replace(b"NAME", b"\xff\xfe\xff\xfe"))


@pytest.mark.timeout(60)
def test_a_name_of_punctuation_is_read_in_linear_time():
    assert "-" * 20_000 in from_table({"id": [1], "vector": [[1.0, 2.0]], "-" * 20_000: [1]}).column_names


def test_a_message_does_not_quote_all_that_was_sent():
    assert len(str(Error("x://a:" + "x" * 1_000_000))) < 10_000
    assert len(str(Error("x" * 1_000_000))) < 10_000


@pytest.mark.parametrize("brackets", ["[]", ['{"a":', "}"]])
def test_deep_json_is_refused_before_it_is_decoded(brackets):
    value = brackets[0] * 100 + "1" + brackets[1] * 100
    with pytest.raises(BadRequest, match="nested more than"):
        messages.read_json(f'{{"rows": [{{"id": 1, "a": {value}}}]}}'.encode(), dict)


TEXTS = st.lists(st.text('a,"\\[]{}:é', max_size=30), max_size=20)
NUMBERS = st.lists(st.integers(-(2**63), 2**63 - 1), max_size=20) | st.lists(st.integers(0, 2**64 - 1))


@settings(derandomize=True, max_examples=300, deadline=None)
@given(TEXTS | NUMBERS, st.integers(1, 40), st.sampled_from([None, 2]))
def test_a_list_that_is_read_in_slices_has_the_same_ids(ids, size, indent):
    body = json.dumps({"collection": "c", "exclude": ids, "k": 1}, indent=indent).encode()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(json_text, "_SLICE", size)
        patch.setattr(messages, "_LONG_LIST", 0)
        read = messages.read_json(body, Submit)
    assert (read.exclude.to_pylist(), read.k) == (ids, 1)
    assert list_digest(read.exclude).startswith(f"{len(set(ids))} IDs")


def test_a_long_list_never_becomes_pythons_objects_all_at_once():
    body = json.dumps({"collection": "c", "exclude": list(range(10**6, 2 * 10**6)), "k": 1}).encode()
    tracemalloc.start()
    try:
        read = messages.read_json(body, Submit)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert len(read.exclude) == 10**6
    assert peak < 20 << 20  # as objects they take 40 MB


def test_sparse_json_rows_cost_python_only_the_values_that_they_have():
    rows = [{"id": number, "vector": [1.0], f"a{number % 250}": number} for number in range(20_000)]
    tracemalloc.start()
    try:
        table = from_json_rows(rows)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < 10 << 20  # a list for each name takes 40 MB
    assert table["a7"].to_pylist() == [number if number % 250 == 7 else None for number in range(20_000)]
