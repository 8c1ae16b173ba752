"""Every number that steers the tree, with its reason. journal/one-search.md has the trials."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    # What the leaves send, all together.
    whole_rows: int = 1_000_000
    """Up to here one task is as quick as a tree, and loses no candidate."""
    whole_numbers: int = 1 << 27
    """The most vectors times dimensions that one task takes as they are stored. That keeps it under 3 GB."""
    flat_rows: int = 500_000
    """Picks and demand together, past which mergers gain more than their round costs."""
    candidates_per_pick: tuple[int, int] = (32, 250)
    """The least, and the most. Between them each leaf sends k."""
    least_candidates: int = 65_536
    rows_per_pick: tuple[int, int] = (150, 800)
    """Sampled demand: the least, and what a job takes while that comes to no more than `small_rows`."""
    small_rows: int = 2_000_000
    rows: tuple[int, int] = (131_072, 16_000_000)
    """With few picks, candidates differ by less than a smaller sample's noise. The root can take no more."""
    judge_rows: int = 65_536
    """Compare the finalists, and rank the head of the list."""
    judges_per_pick: int = 32
    """With so many, the root by region also picks a set for the judges."""
    visits: float = 11
    """Regions that a sampled row visits on average. With 0.85 of them long rows lose up to 0.01."""
    most_visits: int = 1 << 28
    most_products: int = 1 << 51
    """Up to here, beside given points, every sampled row visits every region and may meet every candidate.
    So many products take two core-hours. journal/short-cuts.md has the trials."""
    coarse_error: float = 0.035
    """What fewer bits may add to a sampled row's distances, against those to its nearest picks."""

    # Small leaves. journal/pools.md has the trials.
    pooled_leaf: int = 2048
    """With fewer eligible rows a leaf only hands them to a pool."""
    pooled_picks: tuple[int, int] = (500, 1000)
    """The largest k for that, with short and with long vectors. Past it one root is slower than mergers."""
    pool_rows: int = 16_384
    pool_rows_per_pick: int = 50
    """A hub then has enough rows in a pool, even among noise in 4,096 dimensions."""
    pool_pairs: int = 8
    """For each row and dimension. With a leaf's usual effort, long vectors lose 0.02 of the gain."""

    # What they keep for the root to read.
    kept_numbers: int = 1 << 29
    kept_per_pick: int = 64
    """A sample has so many vectors times dimensions, or so many rows for each pick."""
    least_saving: int = 4
    """All rows tell more than a sample, so they are kept until they are so many times as many."""

    # A leaf's greedy.
    picks_per_stand_in: int = 3
    leaf_pairs: tuple[int, int] = (180, 2400)
    """The distances for each row of a share: the root of the first times k, within those bounds.
    Few leaves take up to twice as many, which gains 0.025 of the gap."""
    trial_rows: int = 512
    """Held out, to learn what a set is worth within some 0.02."""
    evidence: int = 5
    """Rows of a leaf's own that a hub must have, or the leaf sends every candidate."""
    ceiling_depth: tuple[float, float] = (2.5, 2)
    """About so many of the final picks lie below a sampled row's ceiling: up to `small_rows`, and past them,
    where the root has no time for more edges."""
    long_ceiling_depth: tuple[float, float] = (2, 3)
    """Among long vectors a row's nearest picks stand out more. But a large job's leaves guess from far fewer
    picks than k, and too low among small topics: 1.4 loses 0.015. journal/wide-topics.md has the trials."""

    # Mergers and the root.
    merger_picks: int = 50_000
    """Smaller mergers cost more in requests and borders than they save."""
    picks_per_region: int = 200
    regions: tuple[int, int] = (8, 256)
    """The least, so that a box's cores have work; the most, unless a merger would overflow."""
    leaves_per_region: float = 12
    most_regions: int = 768
    """So many leaves mean more machines than the usual regions, and each machine should have a merger."""
    merger_pairs: int = 6000
    """For each candidate in the shortlist, and for each sampled row, over all its visits, for the edges."""
    screened_pairs: tuple[int, int] = (9000, 4200)
    """The same two, if most pairs meet only on a sketch. Three times the latter gain 0.001."""
    pool_per_pick: float = 3.5
    """Offers that the root takes. Several regions offer one small topic, so 2.5 can lose 0.03 of the gap."""
    least_pool: int = 1024
    """On top of those. At k = 1,000, four times as many gain 0.001 of the gap."""
    offers_per_place: tuple[float, float] = (1.5, 1.3)
    """Of short and of long vectors. A region may deserve far more of the pool than its due."""
    outdone: float = 0.85
    """Of what an earlier offer gains a row. A root without swaps gets no weaker edge. At 1 it loses 0.002."""
    listed_per_offer: float = 1.5
    """On a merger's shortlist. 1.2 loses up to 0.006 on a long tail."""

    # The route by challengers. journal/challengers.md has the trials.
    challenged_picks: int = 2000
    """Past this k its two lone tasks take longer than mergers do."""
    first_rows: tuple[int, int] = (96, 16_384)
    """For the first answer: for each pick, and the least. At k = 1,000, 64 lose 0.01 of the gain."""
    challenged_share: int = 5
    """The eligible rows must be so many times that sample. With fewer the usual leaves cost no more."""
    challengers: tuple[int, int] = (48, 12_288)
    """That the root picks from, likewise. Half as many lose 0.01 on data without clusters."""
    challenged_rows: tuple[int, int] = (250, 65_536)
    """The root's sample, likewise."""
    spare_challengers: tuple[int, int] = (512, 32_768)
    """What the leaves send beyond that: each, and all for the least k. With none, 1,000 leaves lose 0.04."""

    # The frame.
    most_cells: int = 8192
    """There are about twice the root of the rows. Half as many lose 0.005 of the gap."""
    rows_per_cell: int = 64
    """The sample that the frame is fitted to."""


TUNING = Tuning()
