"""The text of a filter as a tree."""

import re
from collections.abc import Sequence
from functools import cache, lru_cache
from typing import TYPE_CHECKING

from medoid.errors import BadRequest, TooLarge

if TYPE_CHECKING:
    from lark import Lark, Token, Tree

MAX_LENGTH = 65_536
MAX_DEPTH = 32
MAX_CONDITIONS = 256

_GRAMMAR = r"""
?any: all ("or"i all)*
?all: term ("and"i term)*
?term: "not"i term -> negation
     | "(" any ")"
     | operand OPERATOR operand -> comparison
     | operand "is"i [NOT] "null"i -> is_null
     | operand "is"i [NOT] "true"i -> is_true
     | operand "is"i [NOT] "false"i -> is_false
     | operand [NOT] "in"i "(" literal ("," literal)* ")" -> is_in
     | operand [NOT] "between"i operand "and"i operand -> between
     | operand [NOT] "like"i TEXT [NAME TEXT] -> like
     | operand -> flag
?operand: name
        | name "::" NAME -> cast
        | literal
name: (NAME | QUOTED_NAME) ("." (NAME | QUOTED_NAME))* -> column
?literal: NUMBER -> number
        | TEXT -> text
        | NAME TEXT -> typed_text
        | "true"i -> true
        | "false"i -> false
        | "null"i -> null

NOT: "not"i
OPERATOR: "<=" | ">=" | "<>" | "!=" | "==" | "=" | "<" | ">"
NAME: /[^\W\d]\w*/i
QUOTED_NAME: /"(?:[^"]|"")+"/
TEXT: /'(?:[^']|'')*'/
NUMBER: /[+-]?(?:[0-9]+(?:\.[0-9]*)?|\.[0-9]+)(?:[eE][+-]?[0-9]+)?(?![\w.])/
%ignore /\s+/
"""

_CONNECTIVES = ("any", "all", "negation")
_BARE_DATE = re.compile(r"(?<![\w'])[0-9]{4}-[0-9]{1,2}-[0-9]{1,2}")


@lru_cache(maxsize=32)
def parse(text: str) -> "Tree[Token]":
    # Most processes never see a filter, so they do not pay for importing lark.
    from lark import UnexpectedCharacters, UnexpectedToken

    if len(text) > MAX_LENGTH:
        raise TooLarge(f"the filter has {len(text):,} characters; the limit is {MAX_LENGTH:,}")
    try:
        text.encode()
        tree = _parser().parse(text)
    except UnicodeEncodeError:
        raise BadRequest("the filter is not valid Unicode text") from None
    except (UnexpectedCharacters, UnexpectedToken) as error:
        if isinstance(error, UnexpectedToken) and error.token.type == "$END":
            raise BadRequest("the filter ends before its last condition is complete") from None
        start = error.pos_in_stream or 0
        date = _BARE_DATE.match(text, max(start - 4, 0))
        hint = f"a date goes in single quotes: '{date[0]}'" if date else _hint(text[:start], text[start:])
        raise BadRequest(
            f"the filter cannot be read from character {start + 1}: {text[start : start + 30]!r}; {hint}"
        ) from None
    _check_size(tree)
    return tree


def _hint(read: str, rest: str) -> str:
    """Why the filter may have stopped making sense between these two pieces."""
    quotes = (
        'a name with spaces or punctuation, or one that is a keyword, goes in double quotes: "image size"'
    )
    if re.match(r"[-+*/%^]|\|\|", rest):
        return f"there is no arithmetic, and {quotes}"
    if re.match(r"[&|!~]", rest):
        return "conditions are joined by `and`, `or` and `not`"
    if rest[:1] in "([" and re.search(r"(?i)\bin\s*$", read):
        return "`in` takes a list in round brackets"
    if rest[:1] == "(" and re.search(r"\w\s*$", read):
        return f"there are no functions, and {quotes}"
    if rest[:1] in "'\"" and rest.count(rest[:1]) % 2:
        return "a quote is never closed"
    if re.search(r"(?i)[<>=]\s*\w+\s*$", read) and not re.match("[<>=!]", rest):
        return "text goes in single quotes, and conditions are joined by `and` or `or`"
    return f"each condition is a comparison, `in`, `between`, `like` or `is`, and {quotes}"


def all_of(filters: str | Sequence[str] | None) -> str | None:
    """One filter that passes the rows that each of these passes."""
    if filters is None or isinstance(filters, str):
        return filters
    if not isinstance(filters, list | tuple) or not all(isinstance(each, str) for each in filters):
        raise BadRequest(f"where is a filter or a list of filters, not {filters!r:.100}")
    if len(filters) < 2:
        return next(iter(filters), None)
    if len(filters) > MAX_CONDITIONS:
        raise TooLarge(f"there are {len(filters):,} filters; the limit is {MAX_CONDITIONS}")
    joined = " and ".join(f"({each})" for each in filters)
    for text in (joined, *filters):  # each alone too: "a) or (b" would escape its brackets
        parse(text)
    return joined


def unquote(quoted: str) -> str:
    return quoted[1:-1].replace(quoted[0] * 2, quoted[0])


@cache
def _parser() -> "Lark":
    from lark import Lark

    return Lark(_GRAMMAR, start="any", parser="lalr", lexer="basic", propagate_positions=True)


def _check_size(tree: "Tree") -> None:
    conditions = 0
    pending = [(tree, 1)]
    while pending:
        node, depth = pending.pop()
        if depth > MAX_DEPTH:
            raise TooLarge(f"the filter is nested more than {MAX_DEPTH} deep")
        if node.data in _CONNECTIVES:
            pending += [(child, depth + 1) for child in node.children]
        else:
            conditions += 1
    if conditions > MAX_CONDITIONS:
        raise TooLarge(f"the filter has {conditions:,} conditions; the limit is {MAX_CONDITIONS}. Use `in`")
