"""A purge reaches `nearest` however a match's answer became an annotation, and only if it holds those IDs."""

import secrets

import numpy as np
import pytest

from medoid.errors import BadRequest, Forbidden, NotFound
from tests.support.annotating import begin_purge, entries
from tests.support.backups import back_up
from tests.support.cluster import team_client
from tests.support.purging import DIM, NODES, Crowd, go_as_far_as_possible, holders

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def nearest_in(cluster, name):
    return [row["nearest"] for row in entries(cluster, name).values()]


def test_a_purge_reaches_answers_that_were_imported_or_matched_against_an_export(cluster, steward, tmp_path):
    people, images, client = Crowd(cluster), Crowd(cluster), cluster.client()
    client.export(people.name, export := tmp_path / "export")
    names = [f"{images.name}-saved"]
    answers = (
        images.points.match(people.name, above=0),
        images.points.match(export, above=0, save_as=names[0]),
    )
    images.points.match(images.name, above=0)  # the latest, but no file agrees with it
    for number, answer in enumerate(answers):
        for ending in "parquet", "csv":
            answer.write(file := tmp_path / f"{number}.{ending}")
            names.append(f"{images.name}-{number}-{ending}")
            client.import_files(names[-1], file, annotates=images.name)
    before = nearest_in(cluster, names[0])
    people.purge(before[:1])
    steward.until()
    assert [nearest_in(cluster, name) for name in names] == [
        [each for each in before if each != before[0]]
    ] * 5
    assert not people.left_of(before[:1])


def test_an_answer_in_csv_is_linked_to_what_gave_all_its_rows(cluster, steward, tmp_path):
    client, vectors = cluster.client(), np.eye(6, dtype=np.float32)
    (train := client.create_collection("train", 6)).insert(range(6), vectors)
    for name, count in ("test", 4), ("hard", 2), ("all", 6):
        client.create_collection(name, 6).insert(range(10, 10 + count), vectors[:count])
        train.match(name, above=0.5).write(tmp_path / f"{name}.csv")
    (tmp_path / "part.csv").write_text("id,nearest\n0,10\n5,15\n")
    for name in (names := ("test", "hard", "all", "part")):
        client.import_files(f"of-{name}", tmp_path / f"{name}.csv", annotates="train")
    for name, one in ("test", 13), ("hard", 11), ("all", 10):
        begin_purge(client.collection(name), [one])
    steward.until()
    left = [sorted(nearest_in(cluster, f"of-{name}")) for name in names]
    assert left == [[10, 11, 12], [10], [11, 12, 13, 14, 15], [15]]


@pytest.mark.parametrize("later", ["", "-copy"])
def test_an_answer_that_two_matches_gave_is_linked(cluster, steward, tmp_path, later):
    client, vectors, name = cluster.client(), np.eye(2, dtype=np.float32), f"t{secrets.token_hex(4)}"
    (train := client.create_collection(f"{name}-train", 2)).insert([0, 1], vectors)
    (test := client.create_collection(name, 2)).insert([10, 11], vectors)
    train.match(name, above=0.5)
    if not later:
        test.drop()
    (test := client.create_collection(name + later, 2)).insert([10, 11], vectors)
    train.match(test.name, above=0.5).write(file := tmp_path / "leaks.csv")
    if later:  # only the user knows whose IDs they are
        with pytest.raises(BadRequest, match=f"'{name}'.*'{name}-copy', which gave the same answer"):
            client.import_files(f"{name}-leaks", file, annotates=train.name)
        assert nearest_in(cluster, f"{name}-leaks") == []
        client.collection(f"{name}-leaks").link(test.name)
    client.import_files(f"{name}-leaks", file, annotates=train.name)
    begin_purge(test, [10])
    steward.until()
    assert nearest_in(cluster, f"{name}-leaks") == [11]


def begin_match(cluster, images, people, pieces, **more):
    asked = {"collection": images.name, "against_pieces": pieces, "top": 1, "exported_from": people.name}
    return cluster.client().job(
        cluster.transport().call("POST", "/v1/jobs/match", message=asked | more)["job"]
    )


def upload(cluster, job, name, **query):
    piece = {"rows": [{"id": name, "vector": [1] * DIM}]}
    cluster.transport().call("POST", f"/v1/jobs/{job.id}/against", message=piece, query=query)


def test_a_purge_ends_a_match_that_has_its_rows_from_an_export_and_waits_for_one_that_may(cluster, steward):
    people, images = Crowd(cluster), Crowd(cluster)
    jobs = [begin_match(cluster, images, people, 2) for _ in range(2)]
    for job, name in zip(jobs, people.names, strict=False):
        upload(cluster, job, name)
    state = people.purge(purged := people.names[:1])
    later = begin_match(cluster, images, people, 1)
    go_as_far_as_possible(steward)
    assert [job.poll().state for job in jobs] == ["refused", "running"]
    assert (state()["state"], state()["waits_for_work"]) == ("erasing", [f"job {jobs[1].id}"])
    assert not holders(cluster, people.written[purged[0]], NODES)
    upload(cluster, jobs[1], people.names[2], piece=1)
    answer = jobs[1].wait().to_arrow()
    steward.until()
    assert cluster.client().job(jobs[1].id).wait().to_arrow() == answer
    assert (later.poll().state, people.left_of(purged)) == ("running", set())
    later.cancel()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_so_it_does_if_the_id_is_in_a_piece_that_is_yet_to_come(cluster, steward, is_deleted):
    people, images = Crowd(cluster, partitions=1), Crowd(cluster, partitions=1)
    job = begin_match(cluster, images, people, 1, save_as=(saved := f"{images.name}-leaks"))
    people.purge(purged := people.names[:1])
    go_as_far_as_possible(steward)
    upload(cluster, job, purged[0])
    job.wait()
    assert nearest_in(cluster, saved) == []  # its commit has left the entry out
    if is_deleted:
        job.delete()
    steward.until()
    with pytest.raises(NotFound):
        cluster.client().job(job.id).wait()
    assert (nearest_in(cluster, saved), people.left_of(purged)) == ([], set())


def test_a_link_reaches_earlier_results_and_backups_after_a_drop(cluster, steward, tmp_path):
    people, images = Crowd(cluster, partitions=1), Crowd(cluster, partitions=1)
    (faces := images.points.annotate(f"{images.name}-faces")).insert(images.names, nearest=people.names)
    job = images.points.submit(1, with_=faces.name, columns=["nearest"])
    purged = list(job.wait().columns["nearest"])
    back_up(cluster, tmp_path / "backup.json")
    try:
        faces.link(people.name)
        faces.drop()
        people.purge(purged)
        steward.until()
        assert (job.poll().state, people.left_of(purged)) == ("refused", set())
    finally:
        cluster.run("catalog", "release")


def test_verdicts_outlive_a_collection_that_they_read(cluster, steward, tmp_path):
    train, old, test, client = Crowd(cluster), Crowd(cluster), Crowd(cluster), cluster.client()
    jobs = train.points.submit_match(old.name, above=0), old.points.submit_dedup(0.9)
    before = [job.wait().to_arrow() for job in jobs]
    train.points.match(test.name, above=0).write(file := tmp_path / "leaks.csv")
    old.points.drop()
    assert [client.job(job.id).wait().to_arrow() for job in jobs] == before
    client.import_files(name := f"{train.name}-leaks", file, annotates=train.name)
    nearest = nearest_in(cluster, name)
    test.purge(nearest[:1])
    steward.until()
    assert nearest_in(cluster, name) == [each for each in nearest if each != nearest[0]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing says that such a column holds IDs")
def test_a_purge_finds_its_ids_in_any_column_of_an_annotation(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.annotate(name := f"{crowd.name}-pairs").insert(crowd.names[:1], twin=crowd.names[1:2])
    crowd.purge(crowd.names[1:2])
    steward.until()
    assert entries(cluster, name) == {}


def test_other_numbers_in_nearest_are_spared_until_its_owner_links_them(cluster, steward, tmp_path, caplog):
    client, vectors = cluster.client(), np.eye(3, dtype=np.float32)
    (points := client.create_collection("numbered", 3)).insert([0, 1, 2], vectors)
    points.match(vectors, above=0.5).write(file := tmp_path / "leaks.csv")
    client.import_files("leaks", file, annotates="numbered")
    assert "medoid collection link leaks" in caplog.text
    (other := client.create_collection("other", 3)).insert([0, 1, 2], vectors)
    begin_purge(other, [0])
    steward.until()
    with pytest.raises(Forbidden):
        team_client(cluster).collection("leaks").link("other")
    cluster.run("collection", "link", "leaks", "other")
    begin_purge(other, [1])
    steward.until()
    assert sorted(nearest_in(cluster, "leaks")) == [0, 2]


def test_a_second_link_adds_to_the_first(cluster, steward):
    images, exam, quiz = (Crowd(cluster, partitions=1) for _ in range(3))
    leaks = images.points.annotate(f"{images.name}-leaks")
    leaks.insert(images.names[:4], nearest=exam.names[:2] + quiz.names[:2])
    for each in exam, quiz:
        cluster.run("collection", "link", leaks.name, each.name)
    for each, left in (exam, quiz.names[:2]), (quiz, quiz.names[1:2]):
        each.purge(each.names[:1])
        steward.until()
        assert sorted(nearest_in(cluster, leaks.name)) == sorted([exam.names[1], *left])
        assert not each.left_of(each.names[:1])
