"""Options that several commands share."""

import json
from collections import Counter
from collections.abc import Callable
from typing import Any, TypeVar

import click

F = TypeVar("F", bound=Callable[..., Any])


def together(*options: Callable[[Any], Any]) -> Callable[[F], F]:
    def decorate(command: F) -> F:
        for option in reversed(options):
            command = option(command)
        return command

    return decorate


def names(context: click.Context, option: click.Parameter, text: str | None) -> list[str] | None:
    return None if text is None else [name.strip() for name in text.split(",") if name.strip()]


def _types(context: click.Context, option: click.Parameter, text: str | None) -> dict[str, str] | None:
    types: dict[str, str] = {}
    for pair in names(context, option, text) or ():
        name, _, kind = map(str.strip, pair.rpartition("="))
        if not name or types.setdefault(name, kind) != kind:
            raise click.BadParameter(f"give each column one type, as in version=string, not {pair!r}")
    return types or None


def _number_or_auto(text: str) -> float | str:
    try:
        return text if text == "auto" else float(text)
    except ValueError:
        raise ValueError(f"{text!r} is neither a number nor 'auto'") from None


as_json = click.option("--json", "as_json", is_flag=True, help="Print JSON.")

reading = together(
    click.option("--id-column", metavar="C", help="The column of IDs, if it is not clear."),
    click.option("--vector-column", metavar="C", help="The column or array of vectors, if it is not clear."),
    click.option("--attributes", metavar="A,B", callback=names, help="Keep only these other columns."),
    click.option(
        "--types",
        metavar="A=TYPE,B=TYPE",
        callback=_types,
        help="Read columns as string, float64, int64, ...",
    ),
    click.option(
        "--table-version", metavar="V", help="Of a Lance, Delta or Iceberg table. Default: the newest."
    ),
    click.option("--metadata", metavar="PATH", help="The Parquet shards that go with .npy or .npz shards."),
    click.option(
        "--id-from-path", metavar="PREFIX", help="Make IDs from PREFIX, the file's name and the row."
    ),
    click.option(
        "--on-bad-row",
        type=click.Choice(["refuse", "skip"]),
        help="Refuse the input (default), or skip and list its bad rows.",
    ),
    click.option(
        "--as-given",
        is_flag=True,
        help="Go ahead despite missing shards, a table's log, repeated IDs or pandas' index.",
    ),
)

placing = together(
    click.option(
        "--partitions", type=int, metavar="P", help="A fixed count. Default: by the rows, and growing."
    ),
    click.option("--expected-rows", type=click.IntRange(1), metavar="N", help="Default: the input's size."),
    click.option(
        "--placement-key", type=click.IntRange(0, 2**63 - 1), metavar="KEY", help="Keys the hash of the IDs."
    ),
)

seed = click.option("--seed", type=int, metavar="S", help="Default: 0.")
where = click.option(
    "--where",
    metavar="EXPR",
    multiple=True,
    help="Only these rows: \"source in ('a', 'b') and day >= 270\". Repeated: all of them.",
)

with_annotations = click.option(
    "--with", "with_", metavar="NAME[@SNAPSHOT]", multiple=True, help="Use this annotation's columns too."
)

partial = click.option("--partial", is_flag=True, hidden=True)  # only an import of 0.6.0 holds off a reader
allow_unjudged = click.option(
    "--allow-unjudged", is_flag=True, help="Read saved verdicts also for rows that are newer than their job."
)

running = together(
    with_annotations,
    allow_unjudged,
    click.option("--save-as", metavar="NAME", help="Make an annotation with the answer for each row."),
    click.option("--recompute", is_flag=True, help="Use no stored result and no cached task output."),
    click.option(
        "--priority",
        type=click.Choice(["low", "normal", "high"]),
        help="Among your team's jobs. A low one also yields to other teams'.",
    ),
    partial,
    click.option(
        "--timeout",
        type=click.FloatRange(0, min_open=True),
        metavar="SECONDS",
        help="Refuse a job that is not finished by then.",
    ),
    click.option("--detach", is_flag=True, help="Print the job's ID and return; see `medoid jobs`."),
)

request = together(
    click.option("--objective", type=click.Choice(["cosine", "rbf", "coverage"]), help="Default: cosine."),
    click.option(
        "--gamma", type=_number_or_auto, metavar="G|auto", help="For rbf: exp(-G * squared distance)."
    ),
    click.option(
        "--threshold",
        type=_number_or_auto,
        metavar="T|auto",
        help="For coverage: the least cosine that covers.",
    ),
    seed,
    where,
    click.option(
        "--candidates", metavar="EXPR", help="Only these rows can be picked. @rest: all but the target's."
    ),
    click.option("--represent", metavar="EXPR", help="Only these rows, the target, count in the value."),
    click.option("--candidates-ids", metavar="FILE", multiple=True, help="The candidates, as a list of IDs."),
    click.option("--represent-ids", metavar="FILE", multiple=True, help="The target, as a list of IDs."),
    click.option("--avoid", metavar="EXPR", help="Pick nothing near these rows, whatever --where says."),
    click.option("--represent-from", metavar="SOURCE", help="The target, as files or COLLECTION[@SNAPSHOT]."),
    click.option("--avoid-from", metavar="SOURCE", help="The rows to avoid, likewise."),
    click.option("--given-from", metavar="SOURCE", help="Points already chosen, likewise."),
    click.option("--avoid-threshold", type=float, metavar="T", help="The least cosine that is too near."),
    click.option("--balance", metavar="COLUMN", help="Give each of its values an equal part of k."),
    click.option(
        "--stratify", metavar="COLUMN", help="Give each of its values a part in proportion to its rows."
    ),
    click.option("--weight", metavar="COLUMN", help="Count each point this many times."),
    click.option(
        "--given",
        metavar="FILE",
        multiple=True,
        help="Points already chosen: they cover, and are not returned. May be repeated.",
    ),
    click.option("--given-where", metavar="EXPR", help="Points already chosen, as a filter."),
    click.option(
        "--exclude",
        metavar="FILE",
        multiple=True,
        help="Points that are neither picked nor counted. May be repeated.",
    ),
    click.option("--allow-unmatched-exclude", is_flag=True, help="Go ahead if --exclude names no point."),
    click.option("--allow-missing-given", is_flag=True, help="Go ahead if some --given points are gone."),
    click.option(
        "--group-parameters", type=json.loads, metavar="JSON", help="As in a result of `auto` with groups."
    ),
    click.option("--min-gain", type=float, metavar="G", help="Leave out picks that gain less."),
    click.option("--columns", metavar="A,B", callback=names, help="Attributes to return, or `vector`."),
    click.option("--routing", type=click.Choice(["hash", "region"]), help="How picks travel to mergers."),
    click.option("--merge-capacity", type=int, metavar="PICKS", help="The most picks for one merger."),
    running,
)

report = together(
    click.option(
        "--image-column", metavar="C", help="Report pictures, whose URLs or paths are in this column."
    ),
    click.option("--text-column", metavar="C", help="Report the texts in this column."),
    click.option(
        "--group-column", metavar="C", help="Report its groups' shares. Default: the job's --columns."
    ),
)

results = together(
    click.option("--out", metavar="FILE", help="Write the picks: .parquet, .csv, .jsonl; .txt, .npy (IDs)."),
    click.option("--assignments", metavar="FILE", help="Write each point's representative and similarity."),
    click.option("--report", metavar="FILE", help="Write the result as one HTML page."),
    report,
    as_json,
)


def split_target(target: str) -> tuple[str, str | None]:
    """COLLECTION[@SNAPSHOT] as its parts."""
    collection, at, snapshot = target.partition("@")
    if not collection or (at and not snapshot):
        raise click.UsageError(f"{target!r} is not COLLECTION or COLLECTION@SNAPSHOT")
    return collection, snapshot or None


def chosen(values: dict[str, Any]) -> dict[str, Any]:
    """The options that the user gave, so that the others keep the library's defaults."""
    return {name: value for name, value in values.items() if value not in (None, ()) and value is not False}


def refuse_repeats(command: click.Command | None, arguments: list[str]) -> None:
    """click keeps only the last value of an option that is given twice."""
    while command is not None:
        context = click.Context(command, resilient_parsing=True, **command.context_settings)
        _, arguments, seen = command.make_parser(context).parse_args(list(arguments))
        for option, count in Counter(seen).items():
            is_switch = getattr(option, "is_flag", False) and not option.secondary_opts
            if count > 1 and not (option.multiple or is_switch):
                names = "/".join(option.opts + option.secondary_opts)
                raise click.UsageError(f"{names} is given more than once, but takes one value")
        if not (isinstance(command, click.Group) and arguments):
            return
        command, arguments = command.get_command(context, arguments[0]), arguments[1:]
