"""A pattern over HTTP finds the files on every page of a folder's listing."""

import http.server
import re
import threading
from pathlib import Path

import pytest

from medoid.errors import BadRequest, Unavailable
from medoid.readers import read_ids
from medoid.rows.schema import ID
from tests.readers.saving import IDS, read, shards

pytestmark = pytest.mark.usefixtures("in_own_folder")


class Pages(http.server.BaseHTTPRequestHandler):
    """Lists two of the six files on a page. The last number in a page's URL says which."""

    def do_GET(self):
        path, headers = Path(self.path[1:]), {}
        if path.is_file():
            body = path.read_bytes()
        elif self.path.endswith("upload"):
            return self.send_error(403)
        else:
            page = int(["1", *re.findall("[0-9]+", self.path)][-1])
            if page == 3 and self.server.fault:
                return self.send_error(self.server.fault)
            names = sorted(each.name for each in Path("d").iterdir())[2 * page - 2 : 2 * page]
            onward = self.server.onward.format(page + 1) * (page < self.server.pages)
            headers = {"Content-Type": "text/html"} | ({"Link": onward} if onward.startswith("</") else {})
            links = [f'<a href="/d/{name}">{name}</a>' for name in names]
            body = "".join([*links, onward * ("Link" not in headers), '<a href="?upload">+</a>']).encode()
        self.send_response(200)
        for header in (headers | {"Content-Length": len(body)}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.fixture
def web():
    shards(*(f"d/{number}.parquet" for number in range(6)))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Pages) as server:
        server.fault, server.pages = None, 3
        server.pattern = f"http://127.0.0.1:{server.server_port}/d/*.parquet"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize(
    "onward",
    [
        '<a href="?cursor={}">weiter</a>',
        '<a href="/d?page={}"><img src="arrow.png"></a>',
        '<a href="index{0}.html">{0}</a>',
        '<a href="/d/page/{}/"><b>Next page</b> &raquo;</a>',
        '<a href="/list?dir=d&amp;from={}">&rarr;</a>',
        '<a rel="next" href="/list/{}">suivant</a>',
        '<a href="page-{}.html">weiter</a>',
        '<a aria-label="Next page" href="/list/{}"><svg></svg></a>',
        '<link rel="next" href="/list/{}">',
        '</list/{}>; rel="next"',
        '<a href="/list/{}"><img src="arrow.png" alt="Next"></a>',
        '<a href="/list/{}">Go to the next page</a>',
        '<a href="/list/{0}">Page {0}</a>',
        '<a href="index.php?p={}">weiter</a>',
    ],
)
def test_every_page_is_read(web, onward):
    web.onward = onward
    assert read(web.pattern)[ID] == read_ids(web.pattern, "int64").to_pylist() == IDS


def test_a_dead_link_that_only_mentions_more_is_passed_over(web):
    web.onward = '<a href="?page={}">next</a><a href="/upload">Learn more about us</a>'
    assert read(web.pattern)[ID] == IDS


def test_pages_that_go_on_past_the_files_come_to_an_end(web):
    web.onward, web.pages = '<a href="?page={}">next</a>', 10**9
    assert read(web.pattern)[ID] == IDS


@pytest.mark.parametrize(("fault", "error"), [(404, BadRequest), (403, BadRequest), (503, Unavailable)])
def test_a_page_that_fails_is_not_the_last(web, fault, error):
    web.onward, web.fault = '<a href="?page={}">weiter</a>', fault
    with pytest.raises(error):
        read(web.pattern)


@pytest.mark.parametrize(
    "onward",
    [
        '<button onclick="go({})">Load more</button>',
        '<a href="#">Next</a>',
        '<input type="submit" value="Next">',
    ],
)
def test_a_listing_that_only_a_browser_can_continue_is_refused(web, onward):
    web.onward = onward
    with pytest.raises(BadRequest, match="name each URL"):
        read(web.pattern)
