"""The rule for starting on a disk that may be old, in every small case, and the reading of that disk."""

import itertools

import pytest
from msgspec.structs import replace

from medoid.catalog.member.roster import Roster
from medoid.keeper.admission import (
    Stance,
    founding_token,
    latest_roster,
    may_found,
    next_step,
    step_among,
)
from medoid.keeper.disk import NOWHERE, UNUSABLE, Disk, Position, _records
from medoid.keeper.program import environment
from medoid.net.addresses import Address
from tests.support.cluster import eventually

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


A, B, C, D = (Address(name, 1) for name in "abcd")
BEFORE, AFTER = Roster((A, B, C), 7), Roster((A, B, D), 8)


def step_of_a(heard):
    """The disk of A is from before D took the seat of C."""
    return step_among(
        A,
        stance("a", 5),
        latest_roster({A: replace(stance("a", 5), roster=BEFORE), **heard}, (A, B, C, D)),
        heard,
    )


@pytest.mark.parametrize("phase", ["waiting", "voting"])
def test_a_former_member_or_a_spare_is_no_evidence(phase):
    former = replace(stance("c", 2), roster=BEFORE)
    b = Stance("b", phase, Position(2, 6), AFTER)
    assert step_of_a({C: former}) == "wait"
    assert step_of_a({B: b, C: former}) == "wait"
    assert step_of_a({B: b, D: replace(stance("d", 4), roster=AFTER)}) == "start"

    b = replace(b, roster=BEFORE)
    assert step_of_a({B: b, D: stance("d", 0)}) == "wait"
    assert step_of_a({B: b, D: replace(stance("d", 0), replaces=C)}) == "start"


def test_empty_founders_wait_for_every_spare_since_it_may_have_a_seat():
    founders = Roster((A, B, C))
    blank = replace(stance("b", 0), roster=founders)
    assert may_found(founders, [blank, blank, blank])
    for spare in (None, Stance("d", "voting"), stance("d", 3), replace(blank, roster=Roster((D, A, B)))):
        assert not may_found(founders, [blank, blank, spare])


def test_the_disk_is_read_as_etcd_wrote_it_and_a_torn_end_is_left_out(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    folder = cluster.data_dir("etcd-0")
    # `up` can return before this keeper has noted that, and until then a broken log rightly counts as none.
    eventually(lambda: not Disk(folder)._is_founding(), what="the end of the founding")
    cluster.down()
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


E, F, X, Y = (Address(name, 1) for name in "efxy")
OURS = Roster((A, B, C), 1000, "1")
STRANGERS = {
    "another cluster, founded later on these machines": Roster((A, B, C), 2000, "2"),
    "another cluster, founded later on others": Roster((A, X, Y), 2000, "2"),
    "a lost catalog": Roster((A, B, C), 500, "2"),
    "a lost catalog with the same ID": Roster((A, B, C), 500, "1"),
    "a disk that has no roster": Roster((A, B, C), 0, "2"),
}


def starting(disks):
    """Who starts, of those that are up. Each has a roster, and the length of its log."""
    stances = {at: replace(stance(at.host, length), roster=roster) for at, (roster, length) in disks.items()}

    def step(at):
        heard = {other: each for other, each in stances.items() if other != at}
        return step_among(at, stances[at], latest_roster(stances, (A, B, C, D, E, F)), heard)

    return {at for at in stances if step(at) == "start"}


@pytest.mark.parametrize("stranger", STRANGERS)
@pytest.mark.parametrize("length", [1, 6, 9])
def test_the_two_sound_disks_start_beside_one_of_another_catalog(stranger, length):
    disks = {A: (STRANGERS[stranger], length), B: (OURS, 5)}
    assert not starting(disks)
    assert starting(disks | {C: (OURS, 7)}) == {B, C}


@pytest.mark.parametrize("cluster", ["1", "lost"])
def test_former_members_outvote_no_one_in_any_order(cluster):
    former = {D: (Roster((D, E, F), 997, cluster), 9), E: (Roster((D, E, A), 998, cluster), 9)}
    current = {A: (OURS, 5), B: (OURS, 6), C: (OURS, 7)}
    for up in subsets(current):
        assert starting(former | {at: current[at] for at in up}) == ({B, C} if len(up) == 3 else set())


SUCCESSORS = {
    "its spare": Stance("c", "waiting", NOWHERE, Roster((D, E, F), 5000, "new")),
    "its member": Stance("c", "waiting", Position(2, 3), Roster((C, D, E), 5000, "new")),
    "its founder": Stance("c", "blank", NOWHERE, Roster((C, D, E))),
}


@pytest.mark.parametrize("third", SUCCESSORS)
def test_two_lost_members_do_not_start_on_the_word_of_one_that_a_new_catalog_has(third):
    def starts(listed):
        stances = {at: replace(stance(at.host, 5), roster=OURS, listed=(A, B, C)) for at in (A, B)}
        stances[C] = replace(SUCCESSORS[third], listed=listed)
        roster = latest_roster(stances, (A, B, C))
        heard = {at: {other: each for other, each in stances.items() if other != at} for at in (A, B)}
        return [step_among(at, stances[at], roster, heard[at]) for at in (A, B)].count("start")

    assert starts((C, D, E, F)) == 0
    assert starts((A, B, C)) == 2  # it merely has the wrong disk


def test_founders_use_the_default_token_beside_an_earlier_release():
    founders = {each: Stance(each.host, "founding", nonce=each.host) for each in (C, A, B)}
    assert founding_token(founders) == "a"
    assert founding_token(founders | {C: Stance("c", "founding")}) == ""


def test_etcd_is_told_of_no_proxy(monkeypatch):
    for name in ("HTTPS_PROXY", "https_proxy", "ALL_PROXY"):
        monkeypatch.setenv(name, "http://127.0.0.1:9")
    assert "http://127.0.0.1:9" not in environment().values()
