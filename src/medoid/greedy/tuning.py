"""Every number that steers one machine's greedy, with its reason. journal/one-search.md has the trials."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    exact_pairs: int = 1 << 22
    """An input with no more pairs gets plain greedy."""
    least_pairs: int = 1 << 28
    """A tenth of a second, which any search can afford."""

    # Cells.
    dense_share: float = 0.5
    """Of the pairs. Past it, cells cost more than they save."""
    cell_share: float = 0.35
    """Of a search, for finding cells. Four times the cells find as much with two fifths of the pairs."""
    cell_size: int = 32
    """Smaller cells leave the kernel's lanes empty. It is also what a visit to a cell costs, in pairs."""
    visits: int = 24
    """A longer list of cells is dear to keep in order."""
    edge_recall: float = 0.85
    """Of the edges that leave their row's nearest cell. The last few would take most of a search."""

    # The shortlist.
    cut: int = 8
    """A sample that is too small for the whole list keeps one candidate in so many, for a larger one."""
    rows_per_entry: int = 16
    """A sample that is large enough."""
    pairs_per_edge: int = 48
    """Greedy takes about as long over an edge as the search takes over so many pairs."""
    rows_per_stand_in: int = 32
    """More stand-ins would leave the rows too few candidates to judge."""
    least_step: float = 1 / 8
    """So no place draws more than eight rivals while others have none."""

    # A leaf that sends few of its rows, for a large k. journal/leaves-in-two-steps.md has the trials.
    rows_per_sent: int = 128
    least_cut_picks: int = 20_000
    """From both on a first cut pays. At k = 1,000 it loses 0.03 of the gain."""
    first_cut: int = 16
    """It keeps one row in so many."""
    cut_pairs: tuple[int, int] = (560, 340)
    """For each row: in that cut, and among those that it keeps. They do as well as 2,400 in one step."""
    cut_demand: float = 0.3
    """Of the rows."""

    # Choosing k.
    shortlist_per_pick: int = 4
    shortlist_pairs: int = 1800
    """For each candidate, up to k = 2,500."""
    rows_per_pick: int = 400
    first_rows_per_pick: tuple[int, int] = (200, 100)
    """Of those, for greedy before the swaps: of short codes, and of those with a sketch."""
    least_rows: int = 131_072
    """With few picks, candidates differ by less than a smaller sample's noise."""
    settling_pairs: int = 2500
    """For each row, and half of k. The last graph must miss few pairs, or swaps chase its gaps."""
    least_sketched: int = 2500
    """From this k on a leaf's long codes get a sketch, as a root's always may. It halves the time."""
    depth: int = 3
    """A row's ceiling is its loss at this rank among k rough picks."""
    central: tuple[int, int] = (4, 8)
    """Candidates near the mean of each pick's rows. Where clusters are wide they gain 0.14 of the gap.
    Twice as many win back what a sketch misses for a smaller k."""
    swap_passes: int = 2
    """One leaves second picks in piles of copies."""

    # A small k.
    few_picks: int = 300
    """Up to here candidates race. At 1,000 a heat sees too few edges, and loses up to 0.2 of the gap."""
    turns: tuple[int, int] = (2, 1)
    """Of swaps on a small sample, each with new candidates. They gain up to 0.04 of the gap.
    For long codes, with a sketch, a second gains 0.001 for a quarter more time."""
    lloyd_steps: int = 3
    threshold_effort: int = 4
    """For a race under `coverage`, as a multiple. On even data it gains 0.1 of the gap."""

    # The search for hubs.
    rows_per_hub: int = 12
    """In a sample that is to show them."""
    price: float = 0.3
    """Of a hub's gain. One with five rows shows as much in nine cases of ten."""
    recall: float = 0.8
    """Of the spokes that lie in another cell or region than their hub, so many must visit it."""


TUNING = Tuning()
