"""Every number that steers the tree, with its reason. journal/core-sets.md has the measurements."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    # What the leaves send, all together.
    whole_rows: int = 1_000_000
    """Up to here one task is as quick as a tree, and loses no candidate."""
    whole_numbers: int = 1 << 27
    """The same for long vectors, so that a small box has the memory."""
    candidates_per_pick: int = 250
    """A quarter of this loses 0.05 of the gap. A third more gains 0.005, for a sixth more traffic."""
    small_candidates_per_pick: int = 370
    small_candidates: int = 1_000_000
    """A job whose root has the sample spends less on visits, and can afford that."""
    least_candidates: int = 65_536
    """What costs a small job nothing."""
    shortlist_per_pick: int = 8
    long_shortlist: int = 32
    shortlist_extra: int = 16_384
    """A few leaves see much of the data each, so they need not send 250 picks a pick: the long list does,
    up to a quarter of the rows, and never less than the short one."""
    rows_per_pick: int = 150
    """Sampled demand. For the same bytes, 200 with fewer visits lose 0.005 of the gap."""
    least_rows_per_pick: int = 64
    """Half of a small snapshot does for a sample, unless that is less than this."""
    quick_picks: int = 1000
    """Up to here users expect an answer at once. The root then gets less, for 0.005 of the gap."""
    small_rows_per_pick: tuple[int, int] = (400, 800)
    small_rows: int = 2_000_000
    """More demand, for up to 0.01 of the gap, as long as it comes to no more than this."""
    least_rows: int = 131_072
    """With few picks, candidates differ by less than a smaller sample's noise."""
    sharp_rows: int = 1_000_000
    """The same under a threshold, where a row counts for all or nothing. It gains 0.02 of the gap."""
    sharp_numbers: int = 1 << 27
    """Such rows may travel unrounded to most regions. A million of 768 numbers would be 26 GB."""
    most_rows: int = 16_000_000
    """What the root's graph has room for."""
    judge_rows: int = 65_536
    """Compare the finalists, and rank the head of the list."""
    visits: tuple[float, float] = (1.2, 9)
    """Regions that a sampled row visits on average: to find the offers, and if the root only gets edges."""
    space_rows: int = 8192
    """Enough to tell whether int8 is fine enough, and what random picks earn."""
    coarse_error: float = 0.04
    """What fewer bits may add to a sampled row's distances, against those to its nearest picks."""

    # A leaf's greedy.
    picks_per_seed: tuple[int, int] = (3, 8)
    many_seeds: int = 2048
    """Random picks stand in for the other leaves' picks. More of them would hide real hubs and, past so many,
    leave a share too few rows to judge by.
    """
    unseeded_picks: int = 16
    """Among so few, a random one would make the leaf's own set look poor."""
    seed_copies: int = 32
    """Seeds hide their own clusters, so the leaves send this many leaves' worth of them."""
    leaf_pairs: tuple[int, int] = (400, 5000)
    leaf_pairs_squared: int = 500
    """The distances for each row of a share are the root of this times k, within those bounds. At the main
    job 2,000 lose 0.005 of the gap, and 9,000 gain 0.001."""
    few_leaves: tuple[int, int] = (8, 64)
    """The best of many rough searches is good, but the best of eight is not. So few leaves take up to three
    times the least distances, which gains 0.03 of the gap at k = 100.
    """
    pairs_per_edge: int = 80
    """Greedy takes about as long over an edge as the search takes over so many pairs."""
    leaf_rows_per_pick: int = 32
    """Demand that is enough to choose among the candidates that are left."""
    leaf_cut: int = 8
    """A sample too small for that only keeps one candidate in so many, for a larger one to judge."""
    trial_rows: int = 256
    """Held out, to learn what a set is worth within some 0.03."""

    # When the set in hand does not prove half of greedy: see evidence.py.
    safe_share: float = 0.56
    """Half, and a margin for the trial's noise."""
    least_score: float = 0.02
    """Pairs that score less are not searched for beyond the usual."""
    rows_per_hub: int = 48
    """Sampled rows for a pick that is worth so much that it must not be missed."""
    least_rows_per_hub: int = 12
    """What will do if the mergers lack the memory. A hub then still shows twice what our picks do."""
    evidence: float = 5
    """Rows of a leaf's own that such a pick must have. It then shows two or more in nine cases of ten."""
    evidence_edges: int = 1 << 25
    """A leaf that would need a larger graph to tell sends every candidate."""
    recall: float = 0.8
    """Of the pairs that matter, both across regions and within one. So two thirds meet."""
    least_recall: float = 1 / 3
    """Across regions, if memory allows no more. The smallest stars then give 0.6 of greedy; at 0.22, 0.47."""
    doubtful_share: float = 0.15
    """Of the rows that picks seem to cover in int8. On ordinary data it is a few in a hundred."""
    hidden_share: float = 0.05
    """Of what random picks earn. Rows that int8 is too coarse for may hold so much, as outliers do."""
    most_copies: int = 32
    most_pool_edges: int = 1 << 27
    """Copies of an offer come on top of the root's pool, until it is so many times larger or has 3 GB."""

    # Mergers and the root.
    flat_rows: int = 400_000
    """Picks and demand together, past which mergers gain more than their round costs."""
    merger_picks: int = 48_000
    """About half a second of greedy. Smaller mergers cost more in requests and borders than they save."""
    region_rows: int = 800_000
    """Regions are fixed before the leaves run, and must do even if these send every row."""
    picks_per_region: int = 200
    cells_per_region: int = 16
    """If the root gets edges. Larger regions take longer to list them, and smaller ones lose at the
    borders.
    """
    regions_per_leaf: int = 3
    few_regions: int = 16
    """Few leaves mean few cores, for which more regions are only more visits."""
    regions: tuple[int, int] = (8, 256)
    """The least, so that a box's cores have work; the most, unless a merger would overflow."""
    root_rows: int = 2_200_000
    """The largest sample that a root searches itself. For a larger one the mergers list the edges."""
    root_picks: int = 3000
    """From about here edges do as well as the sample, and the root takes a third of the time."""
    pool_per_pick: float = 2.5
    """Offers that the root takes. At 1.7 it loses 0.008 of the gap, and at 3.5 it gains 0.001."""
    small_pool_per_pick: int = 24
    small_pool: int = 20_000
    quick_pool: int = 8000
    rows_per_offer: int = 100
    least_pool: int = 4096
    """A small job can afford more. Past the quick pool, they pay only if the sample can tell them apart."""
    offers_per_place: float = 2.5
    """A region may deserve far more of the pool than its due."""
    least_offers: int = 256
    """For each merger, unless k is less."""
    merger_effort: float = 0.5
    """Twice the effort gains 0.002 of the gap if the root has the sample. Else nothing."""
    wide_choice: int = 64
    """Candidates for each offer, at an effort of 1. With few, half the usual effort finds as much."""
    first_effort: float = 0.2
    refined_depth: int = 4
    refined_edges: int = 24_000_000
    refined_pairs: int = 1 << 34
    """A root with a small pool starts roughly, and swaps among all that beat a row's fourth pick. That gains
    0.01 of the gap over a full search of the same cost."""
    edges_per_row: float = 5.7
    """In the root's graph. This sets how long the root takes. At the main job 4 lose 0.005 of the gap."""
    least_edges: int = 22_000_000
    """A smaller job can afford more for each row."""
    edge_pairs: int = 1000
    """Offers that a row meets when the edges are listed. Half as many lose 0.003 of the gap."""
    phantom_picks: float = 1.0
    """A visitor counts as served so well elsewhere that it has this many picks to gain from."""
    swap_passes: int = 3
    most_swapped_edges: int = 26_000_000
    most_swapped_picks: int = 20_000
    """Swaps gain at most 0.005 of the gap, and take twice as long as greedy."""

    # The finalists.
    standard_errors: float = 4
    """A better set is dropped unscored about once in 30,000 times."""
    ranked_lengths: tuple[int, ...] = (10, 100, 1000)
    """The heads of the list that are chosen anew, as sets. Past them, the order of picking is good."""
    ranking_effort: float = 0.15
    """The picks are good already, so a short search finds the best few."""
    ranked_rows: int = 16
    """A pick that serves fewer sampled rows keeps the place that all the demand gave it."""

    # The frame.
    cells: tuple[int, int, int] = (128, 4096, 8192)
    """The least, the usual and, from 8,192 points a cell, the most. Those gain 0.005 of the gap."""
    frame_numbers: int = 1 << 20
    """In all centres together. Every leaf receives them, and compares its sample with them."""
    points_per_cell: int = 1024
    """So that fitting the frame is a small part of a job."""
    rows_per_cell: tuple[int, int] = (32, 128)
    points_per_row: int = 256
    """The sample that the frame is fitted to. The larger one gains 0.005 of the gap."""


TUNING = Tuning()
