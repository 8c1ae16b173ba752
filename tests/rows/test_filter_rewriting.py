import pytest

from medoid.rows.filters import conditions_on, renamed


def test_only_names_of_columns_are_renamed():
    where = """u.a = 'u.a' or "u"."a"::int > 1 and u.ab"""
    assert renamed(where, {"u.a": 'x "y"'}) == '''"x ""y""" = 'u.a' or "x ""y"""::int > 1 and u.ab'''


@pytest.mark.parametrize(
    ("where", "left"),
    [
        ("a", "(a)"),
        ("other", None),
        ("a or other", None),
        ("not (a and other)", None),
        ("((a and (other and b in (1, 2))))", '(a) and ("c" in (1, 2))'),
        ("other and not (a or b) and (a) ", '(not (a or "c")) and (a)'),
        ("other and a between 1 and 2 and b is not null", '(a between 1 and 2) and ("c" is not null)'),
        ("other and (a or (a and a)) and a like 'x%'", "(a or (a and a)) and (a like 'x%')"),
        ("other and ((a) or (a))", "((a) or (a))"),
    ],
)
def test_conditions_on_other_columns_are_left_out_only_where_all_must_hold(where, left):
    assert conditions_on(where, {"a": "a", "b": "c"}) == left
