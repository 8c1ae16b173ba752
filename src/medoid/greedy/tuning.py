"""Every number that steers one machine's greedy, with its reason. journal/large-k-greedy.md and
journal/kernel-speed.md have the measurements.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    # The shortlist.
    shortlist_per_pick: int = 6
    """A longer list on the same edges is worse, since the sample has to shrink."""
    shortlist_extra: int = 2000
    """What costs a small job nothing."""
    scaffold_per_pick: int = 2
    """Gain over a cover as close as the final one tells what a candidate adds in the end."""
    rows_per_scaffold: int = 64
    """A closer cover leaves too few rows to judge by."""
    shortlist_rows_per_pick: int = 256
    """With far fewer, the best of many estimates is mostly noise."""
    shortlist_pairs_per_candidate: int = 2_500
    """Finds most of a candidate's gain on real data."""
    shortlist_sites_per_cell: int = 256
    """Rough cells overlap, and so shortlist more rivals for each place."""
    shortlist_leeway: float = 1.5
    """No row meets more than so many times the mean, or a huge cluster's outliers would take all the pairs.
    """
    damping: float = 0.34
    """So about three picks for each place."""
    batch_slack: int = 3
    """A batch of neighbours may deserve so many times its part of the list."""
    scarce_edges: int = 4
    """For each candidate. With fewer, a sample shows small clusters nothing, so all rows are used."""
    attempts: int = 4
    """A shortlist can run dry while other candidates still gain."""
    least_share: float = 0.1
    """Of all pairs. If one graph can search that much, no shortlist is drawn up."""

    # The census, which replaces the shortlist's sample where luck decides.
    least_signal: int = 4
    """The candidates' variance, against that of sampling."""
    census_trial: int = 256
    """Candidates that are enough to tell that variance."""
    census_leeway: int = 3
    """Even data has no cluster that could take all the pairs."""
    census_pairs_per_candidate: int = 20_000
    """Half as many lose 0.02 of the gap."""
    most_census_pairs: int = 1 << 33
    """A few CPU seconds."""
    census_edges_per_candidate: int = 512
    """With more, a sample does see the differences."""
    most_census_edges: int = 1 << 27
    """As long again as the pairs take."""
    census_extra: int = 8000
    """A longer list gains nothing."""

    # The phases.
    rows_per_pick: int = 512
    """For the last phase. More gain under 0.005 of the gap."""
    early_rows_per_pick: int = 256
    """Early picks matter less to the whole."""
    least_rows: int = 16_384
    """What costs a small job nothing."""
    pairs_per_row: int = 4_500
    """3,000 lose 0.02 of the gap."""
    most_pairs_per_candidate: int = 22_500
    """Bounds the time for a very large k."""
    least_pairs: int = 1 << 30
    """A quarter of a second, which any job can afford."""
    hurried: float = 0.5
    """An effort at which greedy only draws up a pool for another, and searches less."""
    edges_per_row: int = 40
    """16 save a fifth of the memory, for a seventh more time."""
    least_edges: int = 1 << 22
    """Also the pairs up to which an input gets plain greedy."""
    growth: int = 4
    """Of the picks, from phase to phase. Halving it changes nothing."""
    nearly_all: float = 0.9
    """Of the rows. Copying so many costs more than searching the rest."""
    opening: int = 128
    """The first k / 128 picks matter little to the rest, and share one sample."""
    dense_share: float = 0.6
    """Of the pairs. Past it, cells cost more than they save."""
    sites_per_cell: int = 128
    """Smaller cells find more gain for the pairs, but cost more to visit."""
    leeway: int = 3
    """As for the shortlist. A search with care gets at least this."""

    # Settling, which replaces the phases where only the whole set counts. journal/settling.md has the trials.
    settled_picks: tuple[int, int] = (400, 3000)
    """With fewer picks the phases close 0.01 more of the gap, and with many more 0.02."""
    survey_per_pick: int = 8
    """The shortlist. 6 lose 0.002 of the gap."""
    survey_rows_per_pick: int = 64
    """Twice as many gain nothing for the same pairs."""
    survey_pairs_per_candidate: int = 2000
    """Half as many lose 0.008 of the gap."""
    ceiling_depth: int = 3
    """At 2, a ceiling too often stands in for a pick that is needed, which loses up to 0.16 of the gap."""
    settled_pairs_per_row: int = 1000
    """And half of k. Twice as many gain up to 0.01 of the gap."""
    settled_sites_per_cell: int = 32
    """Cells of 64 need half as many pairs again. Smaller ones leave the kernel's lanes empty."""
    settled_passes: int = 1
    """Of swaps. A second gains 0.001 of the gap."""
    settled_room: int = 3
    """Times the edges that are expected. Only copies of one point make more."""
    unpaid_share: float = 0.01
    """Of the gain below the ceilings, or of the loss that is left. If rows lose more above their ceilings,
    those are raised."""
    settling_rounds: int = 4
    """Ceilings that still mislead after so many leave the job to the phases."""

    # Cells.
    most_cells: int = 1024
    """Every row is compared with each, and has a bit for each."""
    training_share: float = 0.04
    """Of the search that the cells serve. More training saves less than it costs."""

    # A search with care.
    clump_rows_per_cell: int = 270
    """If care asks for more rows, picks in hand earn under a tenth of a cell, so no cell is one clump."""
    most_thinning: int = 4
    """Of the rows that care asks for, so that their edges fit. A hub then keeps a dozen."""

    # Swaps and the polish.
    swap_passes: int = 3
    """Later passes find next to nothing."""
    few_rows_per_pick: int = 32
    """With fewer, one pass finds nearly every swap."""
    most_swapped_rows: int = 1 << 19
    """Past that, the one pass is most of what a core does alone."""
    swap_candidates_per_pick: int = 5
    """Runners-up that the polish tries."""
    swap_candidates_extra: int = 100
    """So that a very small k has some."""
    rivalry: float = 1.5
    """Damps the greedy that finds them, so that they lie near the picks."""
    polish_pairs: int = 1 << 31
    """Half a second. Larger jobs go without."""
    polish_room: int = 1 << 24
    """The edges that go with so many pairs."""
    polish_depth: int = 3
    """A row's edges reach past so many picks."""
    polish_passes: int = 6
    """Every pick may move, so swaps go on for longer."""
    polish_rounds: int = 2
    """Picks that have moved have new neighbours to try."""
    near_centres: int = 6
    """Candidates near each k-means centre. They gain up to 0.05 of the gap."""
    lloyd_rounds: int = 5
    """The centres only need to point the way."""


TUNING = Tuning()
