"""The report, in a real browser."""

import re

import numpy as np
import pytest

import medoid
from bench.corpus import Corpus
from medoid.report.page import render

DATA = Corpus(5000, dim=16)
MARKUP = "<script>document.title='run'</script><img src=x>\"'&"


@pytest.fixture
def show(browser, tmp_path):
    """Opens a result's page. It must load nothing else, and draw no complaint from the browser."""
    page = browser.new_page()
    path = tmp_path / "report.html"
    requests, complaints = set(), []
    page.on("request", lambda request: requests.add(request.url))
    page.on("console", lambda message: complaints.append(message.text))

    def open_page(result):
        result.write_report(path)
        page.goto(path.as_uri())
        return page

    yield open_page
    page.close()
    assert (requests, complaints) == ({path.as_uri()}, [])


def test_the_page_shows_the_whole_result(show):
    attributes = DATA.attributes(np.arange(len(DATA)))
    result = medoid.select(
        DATA[:], 200, attributes=attributes, where="day < 300", exclude=[1, 2], columns=["source"]
    )
    page = show(result)

    assert f"{result.value:,.2f}" in page.inner_text("#headline")
    curve = [
        tuple(map(float, pair.split(","))) for pair in page.get_attribute("#value .curve", "points").split()
    ]
    assert curve == sorted(curve, key=lambda point: (point[0], -point[1]))
    heights = [y for _, y in curve]
    assert heights == sorted(heights, reverse=True)
    assert heights[-1] < float(page.get_attribute("#value line.random", "y1")) < heights[0]
    assert page.locator("#map .sample circle").count() == len(result.map.sample) > 100
    assert page.locator("#map .picks circle").count() == len(result.map.picks) > 10
    largest = int(np.argmax(result.represents))
    assert page.locator("#represents tr").nth(1).locator("td").all_inner_texts()[1:3] == [
        str(result.ids[largest]),
        f"{result.represents[largest]:,}",
    ]
    assert page.locator("#time .bar").count() == len(result.trace)
    for fact in ("day < 300", result.snapshot_digest, result.lists["exclude"], "cosine"):
        assert fact.replace("sha256", "digest") in page.inner_text("#request")
    for width in (1280, 375):
        page.set_viewport_size({"width": width, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        assert all(chart.bounding_box()["height"] > 150 for chart in page.locator("svg").all())


def test_users_text_stays_text(show):
    ids = [f"{MARKUP}{number}" for number in range(50)]
    where = "note = '" + MARKUP.replace("'", "''") + "'"
    attributes = {"note": MARKUP, MARKUP: 1}
    page = show(
        medoid.select(DATA[:50], 3, ids=ids, attributes=attributes, columns=list(attributes), where=where)
    )
    assert page.locator("script, img").count() == 0
    assert page.inner_text("#represents").count(MARKUP) == 7
    assert where in page.inner_text("#request")


@pytest.mark.parametrize(
    ("vectors", "options"),
    [
        (DATA[:1], {"k": 1}),
        (np.ones((40, 3)), {"k": 30}),
        (DATA[:3], {"k": 2, "given": [0, 1, 2]}),
        (DATA[:99], {"k": 9, "attributes": {"w": np.eye(99)[0]}, "weight": "w", "given": [0]}),
        (DATA[:99], {"k": 9, "attributes": {"w": 1e-7}, "weight": "w"}),
        (DATA[:99], {"k": 9, "objective": "coverage", "threshold": 0.999}),
    ],
    ids=["one point", "copies", "no picks", "no gain", "tiny weights", "coverage"],
)
@pytest.mark.filterwarnings("error")
def test_odd_results_still_draw(show, vectors, options):
    result = medoid.select(vectors, **options)
    assert not re.search(r"\b(nan|inf)\b", render(result))
    assert show(result).locator("#request").is_visible()
