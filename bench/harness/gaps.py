"""The quality benchmark's values as gaps closed, job by job and in summary."""

import statistics
from collections.abc import Iterator, Sequence

from bench.harness import store

PEERS = {
    "sample": "greedy on a sample",
    "kmeans": "FAISS k-means",
    "superkmeans": "SuperKMeans",
    "papers": "the papers' merge",
}
GOAL = 0.9  # for every job


def method_name(method: str) -> str:
    return PEERS.get(method, f"medoid, {method}")


def closed(row: dict) -> dict:
    """Each method's gap closed in a job; none if the job's data has no stored yardstick."""
    values = store.stored(row["data"], row["fingerprint"]).get(row["label"], {})
    if (greedy := store.yardstick(values)) is None:
        return {"gap_closed": {}}
    random = values["random"]
    values |= {variant: run["value"] for variant, run in row["runs"].items()}
    return {
        "random_share": random / greedy,
        "gap_closed": {name: (value - random) / (greedy - random) for name, value in values.items()},
    }


def _line(start: str, cells: list[str]) -> str:
    return f"{start:<49}" + "".join(f"{cell:>{max(8, len(cell) + 1)}}" for cell in cells)


def heading(variants: Sequence[str]) -> str:
    start = f"{'data':<16}{'objective':<9}{'k':>6}{'parts':>7}{'random/gr.':>11}"
    return _line(start, [*PEERS, *(f"{variant:>15}" for variant in variants)])


def job_line(row: dict, variants: Sequence[str]) -> str:
    gaps, runs = row["gap_closed"], row["runs"]
    start = f"{row['data']:<16}{row['objective']:<9}{row['k']:>6}{row['partitions']:>7}"
    if not gaps:
        return f"{start}  NO YARDSTICK for this data: run python -m bench.peers --data {row['data']}"
    cells = [(f"{gaps[peer]:.3f}" if peer in gaps else "-").rjust(len(peer)) for peer in PEERS]
    cells += [f"{gaps[v]:.3f} {runs[v]['rounds']}r {runs[v]['seconds']:5.1f}s" for v in variants]
    return _line(f"{start}{row['random_share']:>11.3f}", cells)


def _summary_line(title: str, method: str, rows: list[dict]) -> str:
    gaps = [row["gap_closed"][method] for row in rows]
    worst = rows[gaps.index(min(gaps))]
    return (
        f"| {title} | {len(gaps)} | {statistics.median(gaps):.3f} | {sum(gap < GOAL for gap in gaps)} "
        f"| {min(gaps):.3f} | `{worst['data']}` {worst['objective']}, k = {worst['k']:,} |"
    )


def summary(rows: list[dict], variants: Sequence[str]) -> Iterator[str]:
    """A Markdown table for the tuning data, and one for the held-out data."""
    for title, held_out in ("tuning data", False), ("held-out data", True):
        judged = [row for row in rows if row["held_out"] == held_out and row["gap_closed"]]
        if not judged:
            continue
        yield f"| {title} | jobs | median | under {GOAL:.2f} | worst | worst job |\n|---|---|---|---|---|---|"
        for method in (*variants, *PEERS):
            if found := [row for row in judged if method in row["gap_closed"]]:
                yield _summary_line(method_name(method), method, found)
            through_tree = [row for row in found if row["runs"].get(method, {}).get("rounds") == 3]
            if through_tree and not method.endswith("-scaled"):
                yield _summary_line("of those, in three rounds", method, through_tree)
        yield ""
