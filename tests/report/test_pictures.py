"""The report's pictures and groups, in a real browser, from every interface."""

import datetime
import functools
import http.server
import threading
from collections import Counter

import numpy as np
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.jobs.score import examples, groups
from tests.client.helpers import cli, cli_json, clusters, refusal, write_parquet

COLOURS = ["red", "green", "blue", "orange"]
DATA, LABELS = clusters([150, 90, 40, 20], spread=0.05)
ODD = 299
DATA[ODD] = np.eye(16)[9] + 0.1 * np.eye(16)[3]
KINDS = [None if label == 2 else COLOURS[label] for label in LABELS]
HOSTILE = "\"><script>document.title='run'</script><img src=x onerror=\"document.title='run'\">"


def draw(folder, name, row):
    square = f'<rect width="9" height="9" fill="{COLOURS[LABELS[row]]}"/>'
    (folder / name).write_text(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 9 9">{square}</svg>')
    return name


@pytest.fixture
def site(tmp_path):
    """Each row's picture on a local server, and the headers of the requests that it gets."""
    requests = []

    class Handler(http.server.SimpleHTTPRequestHandler):
        def log_message(self, *_):
            requests.append(self.headers)

    with http.server.ThreadingHTTPServer(
        ("127.0.0.1", 0), functools.partial(Handler, directory=tmp_path)
    ) as server:
        threading.Thread(target=server.serve_forever).start()
        base = f"http://127.0.0.1:{server.server_port}"
        yield [f"{base}/{draw(tmp_path, f'{row}.svg', row)}?a=1&b=2" for row in range(len(DATA))], requests
        server.shutdown()


@pytest.fixture
def page(browser):
    page = browser.new_page()
    yield page
    page.close()


def strips(page, section):
    """For each figure, the ID and address of each picture. All of them must have loaded."""
    found = page.eval_on_selector_all(
        f"{section} .strip",
        "strips => strips.map(s => [...s.children].map(i => [i.alt, i.getAttribute('src'), i.naturalWidth]))",
    )
    assert all(width for strip in found for _, _, width in strip)
    return [[(int(name), source) for name, source, _ in strip] for strip in found]


def assert_shows_the_clusters(page, path, urls, ids):
    page.goto(path.as_uri())
    shown, worst = strips(page, "#pictures"), strips(page, "#worst")
    assert [strip[0][0] for strip in shown] == ids
    for strip in shown:
        assert len(set(strip)) == 1 + examples.MEMBERS
        assert len({LABELS[row] for row, _ in strip}) == 1
    assert (len(worst), worst[0][0][0]) == (examples.WORST, ODD)
    assert all(source == urls[row] for strip in shown + worst for row, source in strip)
    assert [row.split("\t")[:5] for row in page.locator(".groups tr").all_inner_texts()[1:]] == [
        ["red", "150", "50.0%", "1", "25.0%"],
        ["green", "90", "30.0%", "1", "25.0%"],
        ["no value", "40", "13.3%", "1", "25.0%"],
        ["orange", "20", "6.7%", "1", "25.0%"],
    ]
    for width in (1280, 375):
        page.set_viewport_size({"width": width, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_a_saved_result_is_reported_with_no_cluster(page, site, tmp_path, monkeypatch):
    monkeypatch.setenv("MEDOID_DIR", str(tmp_path / "none"))
    urls, requests = site
    rows, saved = (
        write_parquet(tmp_path / "rows.parquet", DATA, url=urls, kind=KINDS),
        tmp_path / "picks.parquet",
    )
    ids = cli_json("select", "--from", rows, "-k", 4, "--columns", "url,kind", "--out", saved)["ids"]
    rows.unlink()
    assert cli("report", saved).out.strip() == str(tmp_path / "picks.html")
    page.goto((tmp_path / "picks.html").as_uri())
    cli("report", saved, "--image-column", "url")
    assert (page.locator("img").count(), requests) == (0, [])
    assert_shows_the_clusters(page, tmp_path / "picks.html", urls, ids)
    assert {headers["Referer"] for headers in requests} == {None}


def test_a_job_is_reported_with_columns_that_it_did_not_ask_for(page, site, cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("MEDOID_DIR", str(cluster.dir))
    urls, requests = site
    images = cluster.client().create_collection("images", 16, partitions=40)
    images.insert(
        range(len(DATA)),
        DATA,
        url=urls,
        kind=KINDS,
        size=0.5,
        seen=[datetime.datetime(2024, 1, 1)] * len(DATA),
    )
    job = images.submit(4)
    ids, out = job.wait().ids, tmp_path / "report.html"
    images.insert([ids[0]], DATA[:1], url="a later picture")
    cli("report", job.id, "--image-column", "url", "--out", out)
    job.write_report(tmp_path / "python.html", image_column="url", group_column="kind")
    served = cluster.transport().request("GET", f"/v1/jobs/{job.id}/report?image_column=url").data
    assert served == out.read_bytes() == (tmp_path / "python.html").read_bytes()
    assert requests == []
    assert_shows_the_clusters(page, out, urls, ids)
    for option, column, cause in [
        ("--image-column", "link", "unknown column 'link'"),
        ("--image-column", "size", "must hold text"),
        ("--text-column", "size", "must hold text"),
        ("--group-column", "seen", "no groups of 'seen'"),
    ]:
        assert cause in refusal("report", job.id, option, column, "--out", out)


def test_paths_load_from_beside_the_page_whatever_their_characters(page, tmp_path):
    names = [draw(tmp_path, f"a b#{row}?50%é.svg", row) for row in range(len(DATA))]
    medoid.select(DATA, 4, ids=names).write_report(tmp_path / "report.html", image_column="id")
    page.goto((tmp_path / "report.html").as_uri())
    widths = page.eval_on_selector_all("img", "images => images.map(image => image.naturalWidth)")
    assert len(widths) == 4 * (1 + examples.MEMBERS) + 2 * examples.WORST
    assert all(widths)


@pytest.mark.parametrize(
    "address",
    [
        HOSTILE,
        "javascript:document.title='run'",
        "data:text/html,<script>x</script>",
        "s3://a/b",
        "//localhost/x",
        None,
    ],
)
def test_users_text_stays_text(page, tmp_path, address):
    attributes = {"url": [address] * 59 + ["x"], HOSTILE: [HOSTILE, "b"] * 30}
    ids = [f"{HOSTILE}{row}" for row in range(60)]
    result = medoid.select(DATA[:60], 2, ids=ids, attributes=attributes, columns=list(attributes))
    result.write_report(tmp_path / "report.html", image_column="url")
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    page.goto((tmp_path / "report.html").as_uri())
    assert page.title() != "run"
    assert page.locator("script, a, [onerror]").count() == 0
    assert page.locator("#pictures .strip > *").count() == 2 * (1 + examples.MEMBERS)
    assert all(url.startswith("file:///") for url in requests)
    assert page.inner_text(".groups").count(HOSTILE) == 3
    assert result.ids[0] in page.inner_text("#pictures figcaption")


@pytest.mark.parametrize(
    "options", [{}, {"objective": "rbf", "gamma": 0.1, "given": [0, 1], "where": "n != 3"}]
)
def test_examples_and_groups_agree_with_the_assignments(options):
    vectors = np.random.default_rng(1).normal(size=(3000, 8))
    numbers, many = np.arange(3000) % 7, np.arange(3000) % (groups.MAX_GROUPS + 1)
    points = medoid.Points(vectors, attributes={"n": numbers, "many": many}, partitions=70)
    result = points.select(30, columns=["n", "many"], **options)
    assigned = points.assignments(result, **options).sort_by("similarity").to_pylist()
    by_id = {row["id"]: row for row in assigned}
    assert [each.id for each in result.examples.worst] == [row["id"] for row in assigned[: examples.WORST]]
    for each in result.examples.worst + result.examples.members:
        row = by_id[each.id]
        assert each.similarity == row["similarity"]
        assert row["representative"] in (options["given"] if each.pick is None else [result.ids[each.pick]])
    assert Counter(each.pick for each in result.examples.members) == {
        rank: min(examples.MEMBERS, result.represents[rank] - 1) for rank in range(examples.TOP_PICKS)
    }
    in_data, in_subset = Counter(numbers[list(by_id)]), Counter(numbers[result.ids])
    assert {group.value: (group.points, group.picks) for group in result.groups["n"]} == {
        str(value): (count, in_subset[value]) for value, count in in_data.items()
    }
    assert ("many" in result.groups) == (len(set(many[list(by_id)])) <= groups.MAX_GROUPS)


@pytest.mark.parametrize("starts", ["data", ".", "out/deep"])
def test_relative_paths_load_wherever_the_page_is_written(page, cluster, tmp_path, monkeypatch, starts):
    monkeypatch.setenv("MEDOID_DIR", str(cluster.dir))
    monkeypatch.chdir(tmp_path)
    for folder in "data", "out/deep", f"{starts}/a #b":
        (tmp_path / folder).mkdir(parents=True)
    paths = [draw(tmp_path / starts, f"a #b/{row}:&é.svg", row) for row in range(len(DATA))]
    rows, out = write_parquet(tmp_path / "data/rows.parquet", DATA, file=paths), "out/deep/page.html"
    shown, name = ("--image-column", "file"), f"paths-{len(starts)}"
    commands = [
        ("select", "--from", "data/rows.parquet", "-k", 4, "--out", "data/picks.parquet", *shown, "--report"),
        ("report", "data/picks.parquet", *shown, "--out"),
    ]
    if starts != "data":  # a cluster does not know where its rows came from
        cli("import", name, rows)
        job = cli_json("select", name, "-k", 4)["job"]
        commands += [("report", job, *shown, "--out"), ("jobs", "result", job, *shown, "--report")]
    for command in commands:
        assert "no picture" not in cli(*command, out).err
        page.goto((tmp_path / out).as_uri())
        assert len(strips(page, "#pictures")) == 4
        (tmp_path / out).unlink()
    monkeypatch.chdir(tmp_path / "out")
    assert ("no picture was found" in cli("report", "../data/picks.parquet", *shown).err) == (
        starts != "data"
    )


def test_texts_are_shown_as_pictures_are_and_stay_text(page, cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("MEDOID_DIR", str(cluster.dir))
    texts = [f"{row} {HOSTILE} \u202e{'é' * [0, 500, 5000][row % 3]}" for row in range(len(DATA))]
    rows, out = write_parquet(tmp_path / "rows.parquet", DATA, text=texts), tmp_path / "page.html"
    cli("import", "texts", rows)
    result = cluster.client().collection("texts").select(4)
    saved, shown = tmp_path / "picks.parquet", ("--text-column", "text")
    served = f"/v1/jobs/{result.job}/report?text_column=text"
    assert cli("select", "texts", "-k", 4, *shown, "--report", out).out.split() == list(map(str, result.ids))
    for write in (
        lambda: None,
        lambda: cli("select", "--from", rows, "-k", 4, *shown, "--report", out, "--out", saved),
        lambda: cli("report", saved, *shown, "--out", out),
        lambda: cli("report", result.job, *shown, "--out", out),
        lambda: cluster.client().job(result.job).write_report(out, text_column="text"),
        lambda: out.write_bytes(cluster.transport().request("GET", served).data),
    ):
        write()
        page.goto(out.as_uri())
        out.unlink()
        assert page.title() != "run" and page.locator("script, img, a, [onerror]").count() == 0
        picks, worst = (
            page.eval_on_selector_all(
                f"{section} .texts", "all => all.map(t => [...t.children].map(c => c.textContent.trim()))"
            )
            for section in ("#pictures", "#worst")
        )
        numbers = [[int(text.split()[0]) for text in card] for card in picks + worst]
        assert [card[0] for card in numbers[:5]] == [*result.ids, ODD]
        assert all(len(card) == 1 + examples.MEMBERS and len({*LABELS[card]}) == 1 for card in numbers[:4])
        for text in (text for card in picks + worst for text in card):
            whole = texts[int(text.split()[0])]
            assert text in (whole, whole[: examples.SHOWN_LETTERS] + "…") and len(text) < 500
    for width in (1280, 375):
        page.set_viewport_size({"width": width, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= width
    assert "only with --report" in refusal("select", "texts", "-k", 4, *shown)


def test_every_group_with_no_pick_is_named(page, tmp_path):
    labels = [f"class {row % 100}" for row in range(len(DATA))]
    result = medoid.select(DATA, 40, attributes={"label": labels}, balance="label")
    result.write_report(tmp_path / "page.html")
    page.goto((tmp_path / "page.html").as_uri())
    assert {*page.locator(".unpicked bdi").all_inner_texts()} == {*labels} - {
        labels[row] for row in result.ids
    }
    assert "60 groups have no pick" in page.inner_text(".groups")
    assert "60 of the groups" in page.inner_text(".warning")
    assert "already match" not in page.inner_text("#value")


def test_a_file_that_is_not_a_whole_result_is_refused(tmp_path):
    saved = tmp_path / "picks.parquet"
    medoid.select(DATA, 4).write(saved)
    assert "--columns" in refusal("report", saved, "--image-column", "url")
    assert "also the input" in refusal("report", saved, "--out", saved)
    table = pq.read_table(saved)
    for changed, cause in [
        (table[:2], "was changed"),
        (table.select(["id"]), "was changed"),
        (table.replace_schema_metadata(None), "holds no result"),
    ]:
        pq.write_table(changed, saved)
        assert cause in refusal("report", saved)
    saved.write_text("id\n1\n")
    assert "as Parquet" in refusal("report", saved)
    assert "No such file" in refusal("report", tmp_path / "none.parquet")
