"""The text of a filter as a tree."""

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
     | operand [NOT] "in"i "(" literal ("," literal)* ")" -> is_in
     | operand [NOT] "between"i operand "and"i operand -> between
     | operand [NOT] "like"i TEXT -> like
     | operand -> flag
?operand: NAME -> column
        | QUOTED_NAME -> quoted_column
        | literal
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
        raise BadRequest(
            f"the filter cannot be read from character {start + 1}: {text[start : start + 30]!r}"
        ) from None
    _check_size(tree)
    return tree


@cache
def _parser() -> "Lark":
    from lark import Lark

    return Lark(_GRAMMAR, start="any", parser="lalr", lexer="basic")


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
