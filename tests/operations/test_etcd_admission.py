"""The rule for starting on a disk that may be old, in every small case, and the reading of that disk."""

import itertools

import pytest

from medoid.catalog.member.admission import Stance, next_step
from medoid.catalog.member.disk import NOWHERE, UNUSABLE, Disk, Position, _records

NAMES = "abc"


def stance(name, length):
    return Stance(name, "waiting", Position(2, length)) if length else Stance(name, "blank")


def restarts():
    """Log lengths after one member has forgotten any part of its log, and how much was committed before."""
    for before in itertools.product(range(1, 5), repeat=3):
        for forgetful in range(3):
            for kept in range(before[forgetful] + 1):
                yield [kept if i == forgetful else before[i] for i in range(3)], sorted(before)[1], forgetful


def voters_from(lengths, already_voting, reachable):
    """Who votes once no one can take another step without a quorum."""
    stances = [
        Stance(NAMES[i], "voting") if i in already_voting else stance(NAMES[i], lengths[i]) for i in range(3)
    ]

    def heard(i):
        return [stances[j] if j in reachable else None for j in range(3) if j != i]

    starting = {i for i in reachable - already_voting if next_step(stances[i], heard(i)) == "start"}
    return already_voting | starting


def subsets(items):
    return [set(chosen) for size in range(4) for chosen in itertools.combinations(items, size)]


def test_no_majority_can_form_that_lacks_a_committed_entry():
    for lengths, committed, forgetful in restarts():
        for voting in subsets({0, 1, 2} - {forgetful}):
            for reachable in subsets(range(3)):
                for pair in itertools.combinations(voters_from(lengths, voting, reachable), 2):
                    assert max(lengths[i] for i in pair) >= committed, (lengths, voting, reachable)


def test_a_majority_always_forms_once_all_three_are_heard():
    for lengths, _, forgetful in restarts():
        for voting in subsets({0, 1, 2} - {forgetful}):
            assert len(voters_from(lengths, voting, {0, 1, 2})) >= 2


@pytest.mark.parametrize(
    "other", [None, Stance("c", "voting"), stance("c", 3), Stance("c", "waiting", NOWHERE)]
)
def test_two_empty_disks_do_not_found_a_new_catalog_beside_an_old_one(other):
    assert next_step(stance("a", 0), [stance("b", 0), other]) == "wait"


def test_the_disk_is_read_as_etcd_wrote_it_and_a_torn_end_is_left_out(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.down()
    folder = cluster.data_dir("etcd-0")
    whole = Disk(folder).read()
    assert whole.member_id and whole.position.term >= 2 and whole.position.entry > 5

    (path,) = folder.glob("member/wal/*.wal")
    log = path.read_bytes()[: 1 << 20]
    final = [record for record in _records(log) if log[record.start + 1] == 2][-1]
    for cut in range(final.start - 8, final.stop - 1):
        path.write_bytes(log[:cut].ljust(len(log), b"\0"))
        torn = Disk(folder).read()
        assert torn.position.entry == whole.position.entry - 1 or not any(log[cut : final.stop])
    path.write_bytes(b"not a log")
    assert Disk(folder).read() == UNUSABLE
    assert Disk(folder / "missing").read() is None
