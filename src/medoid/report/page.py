"""The figures that the page shows."""

from functools import cache
from typing import Any, NamedTuple

import jinja2
import numpy as np

from medoid.api.jobs import Result
from medoid.jobs.request import NEAR_COPY, allotted_by, spelled
from medoid.report import charts
from medoid.report.pictures import group_tables, pictures

_TOP_PICKS = 10
_MILESTONES = (0.01, 0.1, 0.25, 0.5, 0.75, 1.0)


class Milestone(NamedTuple):
    picks: int
    value: float
    share: float
    gain: float
    """The mean gain of the picks since the milestone before."""


def render(
    result: Result,
    image_column: str | None = None,
    text_column: str | None = None,
    group_column: str | None = None,
) -> str:
    """The page. It has no script and loads nothing but the pictures, and the user's text in it stays text."""
    figures = _pick_figures(result) if result.ids else {}
    if (image_column, text_column) != (None, None):
        figures |= pictures(result, image_column, text_column)
    if result.map.sample:
        figures["sample_dots"], figures["pick_dots"] = charts.scatter(result.map.sample, result.map.picks)
    return _template().render(
        result=result,
        frame=charts,
        columns={name: values for name, values in result.columns.items() if isinstance(values, list)},
        near_copy=NEAR_COPY,
        grouped=allotted_by(result.request),
        groups=group_tables(result, group_column, image_column, text_column),
        longest_stage=max((stage.seconds for stage in result.trace), default=0) or 1,
        request=spelled(result.request)
        | {"given_where": result.given_where}
        | {name: f"{getattr(result.request, name)}: {text}" for name, text in result.outside.items()}
        | {name: text.replace("sha256", "digest") for name, text in result.lists.items()},
        **figures,
    )


def _pick_figures(result: Result) -> dict[str, Any]:
    values = result.given_value + np.cumsum(result.gains)
    random = result.random_value_estimate
    # The first picks earn most of the value. The axis starts above them, or the rest would look flat.
    low, high = min(values[len(values) // 100], random), max(values[-1], random)
    margin = (high - low) * 0.05
    sizes = np.array(result.represents, float)
    largest_first = np.argsort(-sizes, kind="stable")
    return {
        "value_chart": charts.by_rank(values, "picks", "value", low - margin, high + margin, log=False),
        "milestones": _milestones(values, result.given_value),
        "size_chart": charts.by_rank(
            sizes[largest_first],
            "picks, largest first",
            "represents",
            1,
            max(sizes.max(), 1),
            log=True,
        ),
        "median_size": float(np.median(sizes)),
        "largest": largest_first[:_TOP_PICKS].tolist(),
    }


def _milestones(values: np.ndarray, given_value: float) -> list[Milestone]:
    milestones = [Milestone(0, given_value, 0, 0)]
    for picks in sorted({max(1, round(share * len(values))) for share in _MILESTONES}):
        value, before = float(values[picks - 1]), milestones[-1]
        gain = (value - before.value) / (picks - before.picks)
        milestones.append(Milestone(picks, value, value / values[-1] if values[-1] else 1.0, gain))
    return milestones[1:]


@cache
def _template() -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("medoid.report", "."),
        autoescape=True,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters["number"] = charts.number
    environment.filters["percent"] = "{:.1%}".format
    return environment.get_template("page.html")
