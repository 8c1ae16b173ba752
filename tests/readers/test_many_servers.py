"""What examining costs where the files are wide, and on many web servers."""

import contextlib
import threading
from unittest import mock

import pyarrow.parquet as pq
import pytest

from medoid.readers import listing
from medoid.readers.source import open_source
from medoid.readers.web_files import WebFileSystem
from tests.support.stores import web_server, write_points


def test_the_servers_are_asked_about_tables_side_by_side(tmp_path):
    all_asked = threading.Barrier(3, timeout=60)

    def meet(request):
        if (request.command, request.path) == ("HEAD", "/rows/_delta_log/"):
            all_asked.wait()

    with contextlib.ExitStack() as servers:
        urls = []
        for number in range(all_asked.parties):
            write_points(tmp_path / f"rows/{number}.parquet", [number], seed=number)
            (web := servers.enter_context(web_server(tmp_path))).intercept = meet
            urls.append(f"{web.url}/rows/{number}.parquet")
        assert open_source(urls).expected_rows == len(urls)
    assert not all_asked.broken and ("HEAD", "/rows/_delta_log/") in web.asked


def askers():
    return set(listing.side_by_side(WebFileSystem(), lambda _: threading.current_thread(), range(2)))


@pytest.mark.simulated
def test_only_nested_requests_go_in_turn_where_threads_are_fibers(world):
    def asks_alone(_):
        return askers() == {threading.current_thread()}

    assert listing.side_by_side(WebFileSystem(), asks_alone, range(2)) == [True, True]
    assert threading.current_thread() not in askers()


def test_requests_go_side_by_side_again_after_no_thread_could_start():
    with mock.patch.object(threading.Thread, "start", side_effect=RuntimeError("can't start new thread")):
        assert askers() == {threading.current_thread()}
    assert threading.current_thread() not in askers()


def test_little_more_than_the_ids_is_fetched_to_compare_them(tmp_path):
    ids = [f"{row:01000}" for row in range(10_000)]
    write_points(path := tmp_path / "a.parquet", ids, 1024)
    pq.write_table(pq.read_table(path), path, 250, compression=None, use_dictionary=False)
    with web_server(tmp_path) as web:
        source = open_source(f"{web.url}/a.parquet")
        before = web.sent
        assert sum(map(len, source.recipe.ids_of(source.files[0]))) == len(ids)
        assert web.sent - before < 1.6 * sum(map(len, ids))
