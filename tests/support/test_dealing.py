from tests.support.dealing import deal


def dealt(longest=60, **seconds):
    """Tests whose names begin with the same capital letter share a fixture."""
    return deal(seconds, seconds.get, lambda name: name[0] if name[0].isupper() else None, lambda _: longest)


def test_the_longest_hand_comes_first():
    assert dealt(short=5, A1=20, long=50, A2=10, B1=1) == [["long"], ["A1", "A2"], ["short"], ["B1"]]


def test_a_long_file_is_cut_into_hands_that_keep_its_order():
    times = {"A1": 10, "A2": 40, "A3": 70, "A4": 5, "A5": 6}
    assert dealt(**times) == [["A3"], ["A1", "A2"], ["A4", "A5"]]
    assert dealt(float("inf"), **times) == [list(times)]


def test_a_slow_hand_ends_with_quick_tests_and_each_test_is_dealt_once():
    quick = dict.fromkeys("abcde", 0.1)
    assert dealt(**quick, slow=9, A1=0.1, slower=10) == [
        ["slower", "e", "d"],
        ["slow", "c", "b"],
        ["a"],
        ["A1"],
    ]
