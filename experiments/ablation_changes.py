"""What `experiments.ablation` tries: other values for the numbers, and edits that take out a mechanism."""

# An edit or a recipe reads best on one line.
# ruff: noqa: E501

NONE = 10**12  # a bound that is gone

NUMBERS = {
    "tree.whole_rows": (NONE, 250_000),
    "tree.whole_numbers": (1 << 28,),
    "tree.flat_rows": (0, 1_000_000),
    "tree.candidates_per_pick": ("1,250", f"32,{NONE}", "32,32", "32,125", "16,16"),
    "tree.least_candidates": (0,),
    "tree.rows_per_pick": ("0,800", "150,150", "800,800", "75,400"),
    "tree.small_rows": (1_000_000,),
    "tree.rows": ("0,16000000", f"262144,{NONE}"),
    "tree.judge_rows": (32_768,),
    "tree.visits": (NONE, 5.5, 3),
    "tree.meeting": (1.0, 0.94),
    "tree.coarse_error": (0, 0.07),
    "tree.picks_per_stand_in": (1, 6, NONE),
    "tree.leaf_pairs": ("500,1000000",),
    "tree.trial_rows": (256,),
    "tree.evidence": (0, 12),
    "tree.ceiling_depth": ("2,2", "3.5,3.5", "3,3"),
    "tree.merger_picks": (NONE, 24_000),
    "tree.picks_per_region": (NONE,),
    "tree.regions": ("1,256", "8,8192"),
    "tree.merger_pairs": (5000, 2500),
    "tree.edge_pairs": (10_000, 6000, 3000),
    "tree.pool_per_pick": (2.5,),
    "tree.least_pool": (0,),
    "tree.offers_per_place": ("1,1",),
    "tree.most_swapped_edges": (0, NONE),
    "tree.cells": ("1,8192", f"128,{NONE}"),
    "tree.points_per_cell": (2048,),
    "tree.rows_per_cell": (32,),
    "greedy.exact_pairs": (0,),
    "greedy.least_pairs": (1,),
    "greedy.dense_share": (0.99,),
    "greedy.cell_share": (0.15,),
    "greedy.cell_size": (16, 128),
    "greedy.visits": (8, 64),
    "greedy.cut": (NONE,),
    "greedy.rows_per_entry": (8,),
    "greedy.pairs_per_edge": (160, 320),
    "greedy.rows_per_stand_in": (1, 32),
    "greedy.least_step": (0, 1),
    "greedy.shortlist_per_pick": (3,),
    "greedy.shortlist_pairs": (1500,),
    "greedy.rows_per_pick": (200, 800),
    "greedy.least_rows": (0,),
    "greedy.settling_pairs": (1250,),
    "greedy.depth": (2,),
    "greedy.central": ((1, 1),),
    "greedy.swap_passes": (0, 1),
    "greedy.rows_per_hub": (6,),
    "greedy.price": (0, 0.5),
    "greedy.recall": (0.5, 0.97),
    "greedy.cells._MOST_CELLS": (32_000,),
    "greedy.cells._TRAINING_ROWS": (12,),
    "greedy.cells._ROUNDS": (1,),
    "greedy.cells._CROWDED": (10**9,),
    "greedy.cells._TRIAL_HUBS": (512,),
    "greedy.cells._NEIGHBOURS": (8,),
    "greedy.evidence._SAFE_SHARE": (0.0001,),
    "greedy.evidence._LEAST_SCORE": (0.000001,),
    "greedy.greedy._TRIAL_ROWS": (512,),
    "greedy.ranking._LENGTHS": ("()", "10,100,1000"),
    "greedy.ranking._LEAST_ROWS": (0,),
    "greedy.ranking._PAIRS": (0,),
    "greedy.settle._CHECKS": (0, 1),
    "greedy.settle._LLOYD_ROUNDS": (1,),
    "greedy.settle._MOST_EDGES": (1 << 24,),
    "greedy.shortlist._HUB_EDGES": (0,),
    "tree.frame.REGRET": (0, 0.1),
    "tree.ceilings._PAIRS": (500,),
    "tree.ceilings._LEAST_ROWS": (0,),
    "tree.finalists._FIRST_JUDGES": (NONE,),
    "tree.flat._POOL_PER_PICK": (0,),
    "tree.flat._SHARED_ROWS_PER_PICK": (0,),
    "tree.frame._ROUNDS": (1,),
    "tree.frame._PAIRS": (1024,),
    "tree.leaf._STAND_IN_COPIES": (0, NONE),
    "tree.merge._HOME_ROWS_PER_OFFER": (2,),
    "tree.merge._LEAST_ROWS_PER_PLACE": (0,),
    "tree.merge._MOST_EDGES": (1 << 26,),
    "tree.problem._GIVEN_PAIRS": (4096,),
    "tree.regions._TRIAL_PICKS": (NONE,),
    "tree.root._CHECK_PAIRS": (10_000,),
    "tree.root._SPARSE": (NONE,),
    "tree.sizes._REGION_ROWS": (NONE,),
    "tree.sizes._HASH_BUCKETS": (1,),
    "tree.target._FLOAT_WORK": (0,),
    "jobs.select.by_region._LEAST_OFFERS": (0,),
    "jobs.select.by_region._HUB_SHARE": (NONE, 0.3),
    "jobs.select.leaves._SLACK": (1,),
    "jobs.select.leaves._LEAVES_WITH_NEEDS": (NONE,),
}

CELLS, GREEDY, SETTLE, SHORTLIST, RANKING = (
    f"greedy/{name}.py" for name in ("cells", "greedy", "settle", "shortlist", "ranking")
)
LEAF, MERGE, ROOT, SIZES, CEILINGS, REGIONS, TARGET = (
    f"tree/{name}.py" for name in ("leaf", "merge", "root", "sizes", "ceilings", "regions", "target")
)
DIRECT, BY_REGION, BY_HASH = (f"jobs/select/{name}.py" for name in ("direct", "by_region", "by_hash"))
LEAF_PAIRS = "min(math.isqrt(least * max(k, least) * min(64 // leaves + 1, 5)), most)"
STEPS = "[0, count // 256, count // 32, count // 4, count]"

MECHANISMS = {
    "half-leaf-pairs": [(LEAF, LEAF_PAIRS, f"{LEAF_PAIRS} // 2")],
    "quarter-leaf-pairs": [(LEAF, LEAF_PAIRS, f"{LEAF_PAIRS} // 4")],
    "fixed-leaf-pairs": [(LEAF, LEAF_PAIRS, "2000")],
    "no-least-leaf-pairs": [(LEAF, "max(k, least)", "k")],
    "no-more-for-few-leaves": [(LEAF, "min(64 // leaves + 1, 5)", "1")],
    "no-leaf-second-shortlist": [(LEAF, "if len(chosen) > 2 * k:", "if False:")],
    "no-leaf-narrowing": [(LEAF, "if space is frame.space else", "if False else")],
    "no-leaf-hubs": [(LEAF, "elif evidence.radius:", "elif False:")],
    "no-leaf-hub-rows": [(LEAF, "-(-evidence.rows(4 * GREEDY.rows_per_hub) // budget.leaves)", "0")],
    "no-unrounded-rows": [(LEAF, " or not (evidence.is_safe or problem.objective.smooth)", "")],
    "no-2-bits": [(LEAF, "for bits in (2, 4):", "for bits in (4,):")],
    "no-twins": [(LEAF, "np.where(times[home] > 1,", "np.where(False,")],
    "no-own-share": [("greedy/graph.py", "demand.own.max(initial=-1) >= 0", "False")],
    "no-sample-by-loss": [(GREEDY, "Urn(after + before *", "Urn(before *")],
    "two-stand-in-steps": [(SHORTLIST, STEPS, "[0, count // 16, count]")],
    "one-stand-in-step": [(SHORTLIST, STEPS, "[0, count]")],
    "no-step-by-sample": [(SHORTLIST, " len(sample) / (4 * kept),", "")],
    "no-ceiling-stretch": [(CEILINGS, "total((trial[:, 0] + trial[:, 1]) / spacing[places]) / len(trial)", "1")],
    "no-ceiling-ranks": [(CEILINGS, "1.5, depth * len(picks) / k", "1.5, 1.5")],
    "half-ceiling-picks": [(CEILINGS, "k // 4 + 64", "k // 8 + 64")],
    "no-root-of-regions-visits": [(REGIONS, " math.sqrt(len(self._used)) + 0.5,", "")],
    "no-spoke-margins": [(REGIONS, "if not evidence.radius:", "if True:")],
    "no-spoke-cells": [(CELLS, "            if radius:", "            if False:")],
    "no-stretched-centres": [(CELLS, "np.sqrt(1 + variance /", "np.sqrt(1 + 0 * variance /")],
    "no-training-bound": [(CELLS, " math.sqrt(for_cells / 128),", "")],
    "no-greedy-frame": [("tree/frame.py", "    for _ in range(_ROUNDS):", "    centres = few[:cells]\n    for _ in range(_ROUNDS):")],
    "no-half-of-rows": [(SIZES, ", max(self.total // 2, 64 * self.k, TUNING.small_rows)", "")],
    "no-regions-by-leaves": [(SIZES, "max(2 * len(self.shares), 16)", "10**9")],
    "no-dues-by-need": [("tree/packing.py", "if by_need is None else", "if True else")],
    "no-merger-shortlist": [(MERGE, "(listed := count * 3 // 2) < len(codes)", "(listed := 0)")],
    "short-merger-list": [(MERGE, "count * 3 // 2", "count")],
    "no-merger-hubs": [(MERGE, "        if hubs.radius:", "        if False:")],
    "no-merger-check": [(MERGE, "rescuers(codes, home, index, count, effort).index", "index[:0]")],
    "no-worth-above-ceilings": [(MERGE, '["worth"] += np.bincount(', '["worth"] += 0 * np.bincount(')],
    "no-root-check": [(ROOT, "checked(codes, picks, k, around, problem.effort(len(codes) * _CHECK_PAIRS))", "picks.index")],
    "no-central": [(GREEDY, ", central(candidates, picks, sample, settling)", "")],
    "no-rivals": [(GREEDY, "[picks, rivals,", "[picks,")],
    "no-root-hubs": [(GREEDY, "(hubs := evidence.hubs(demand.left)).radius", "(hubs := evidence.hubs(demand.left)) is None")],
    "no-second-graph": [(GREEDY, "by_swaps(candidates, np.unique(pool), sample, picks, k, settling, hubs)", "picks")],
    "no-longer-short-lists": [(GREEDY, " + 50 * math.isqrt(k)", "")],
    "no-listing-by-k": [(GREEDY, " * min(math.sqrt(max(k / 2500, 1)), 4)", "")],
    "no-settling-by-k": [(GREEDY, " + min(k, 20_000) // 2", "")],
    "no-radius-before-thinning": [(SETTLE, "if is_scarce and", "if False and")],
    "no-sharp-edges": [("greedy/graph.py", "is_sharp &= not objective.smooth", "is_sharp &= False")],
    "no-coarse-row-trial": [("tree/problem.py", "self._may_hide_hubs(rows)", "False")],
    "no-head-swaps": [(RANKING, "if count < 100:", "if False:")],
    "no-leaf-finalist": [
        (DIRECT, '"leaf": wire.candidates_in(inputs.table("finalist"), job.schema),', "**{},"),
        (BY_REGION, '"leaf": wire.candidates_in(inputs.table("finalist"), job.schema),', "**{},"),
        (BY_HASH, '"leaf": wire.candidates_in(finalist, job.schema),', "**{},"),
    ],
    "no-merger-finalist": [
        (BY_REGION, '"merger": offers[best_first(facts["worth"].astype(np.float32))[: problem.k]],', "**{},"),
        (BY_HASH, '"merger": Candidates.of(offers[0][: problem.k]),', "**{},"),
    ],
    "no-nearest-finalist": [(TARGET, "if is_small(opening.codes, opening):", "if False:")],
    "no-target-stand-ins": [(TARGET, "if len(stand_ins) and count < problem.k:", "if False:")],
    "no-target-hubs": [(TARGET, "if evidence.is_safe or not opening.left:", "if True:")],
    "no-heavy-route": [("jobs/select/route.py", "if picks < candidates and", "if False and")],
    "one-heavy-share": [("jobs/select/route.py", "0.5 if 64 * sizes.k <= leaves.HEAVY_ROWS else 0.9", "0.9")],
}  # fmt: skip

CHANGES = [f"{name}={value}" for name, values in NUMBERS.items() for value in values] + list(MECHANISMS)

_NEXT_TO_NOTHING = "objective=cosine cosine=0.5 star=100 huddle=0.999997 taken=1 noise_weight=0"
PLANTED = {
    "hub3": "rows=300000 k=300 star=3 partitions=250 merge_capacity=100000",
    "hub5-hash": "rows=200000 k=100 star=5 partitions=100 routing=hash merge_capacity=40000",
    "wide-decoys": "rows=1200000 k=13000 cosine=0.6 star=50 decoys=3500 decoy_size=100 decoy_width=0.5",
    "small-decoys": "rows=1400000 dim=32 k=12500 cosine=0.88 star=10 margin=0.002 decoys=90000 decoy_size=8 misses=3000",
    "huddle": "rows=1200000 dim=32 k=24000 partitions=100 cosine=0.8 star=4 huddle=0.95",
    "misses": "rows=1200000 star=200 misses=500 margin=0.0005",
    "rbf": "rows=250000 objective=rbf cosine=0.9 reach=0.3 star=12 merge_capacity=80000",
    "clumps": "rows=240000 dim=128 k=5 cosine=0.6 star=2000 clump=333 hollow=10",
    "rbf-whole": "rows=240000 dim=128 objective=rbf cosine=0.9 reach=0.3 star=10",
    "crowd": "rows=200000 k=20 cosine=0.9 star=100 crowd=0.999",
    "big-stars": "rows=1200000 k=20 star=2000 partitions=8 hollow=40",
    "next-to-nothing": f"rows=1200000 {_NEXT_TO_NOTHING}",
    "few-weights": "rows=1200000 k=10 star=21 noise_weight=0 partitions=1000",
    "target": "rows=1200000 k=300 star=8 noise_kept=0.05 filter=represent partitions=100",
    # A search over drawn recipes added these.
    "drawn-rbf": "seed=5119 rows=1200000 dim=32 k=1000 routing=hash objective=rbf cosine=0.95 reach=0.3 star=10 decoys=30000 noise_kept=0.05",
    "drawn-stars": "seed=5166 rows=240000 k=2000 cosine=0.6 margin=0.002 star=3 huddle=0.6 decoys=54000 decoy_width=0.2 noise_kept=0.6",
    "drawn-quota": "seed=5133 rows=120000 dim=384 merge_capacity=40000 star=5 hollow=400 taken=100 decoys=3000 decoy_width=0.45 crowd=0.99 noise_kept=0.6 filter=candidates balance=1",
}  # fmt: skip

# The panel has only two jobs that one task takes whole, and none in three rounds by hash.
SMALL = {
    "tail384": ("tail384", 200_000, 5000, {}),
    "fewtopics": ("fewtopics", 200_000, 2500, {}),
    "blobs": ("blobs", 200_000, 1000, {}),
    "blobs-k10": ("blobs", 100_000, 10, {}),
    "copies": ("copies", 300_000, 3000, {}),
    "sheets": ("sheets", 300_000, 2000, {}),
    "cloud": ("cloud", 150_000, 300, {}),
    "spreads": ("spreads", 20_000, 500, {}),
    "coverage": ("sheets", 100_000, 200, {"objective": "coverage", "threshold": 0.98}),
    "hash": ("manytopics", 200_000, 1000, {"routing": "hash", "merge_capacity": 20_000}),
    "capacity": ("fewtopics", 200_000, 3000, {"merge_capacity": 9000}),
}

# Changes that do no harm alone may still stand in for each other.
TOGETHER = {
    "no-tree-checks": "no-root-check no-merger-check no-worth-above-ceilings",
    "no-idle-bounds": f"""
        tree.cells=1,{NONE} tree.rows=262144,{NONE} tree.leaf_pairs=500,1000000 no-half-of-rows no-2-bits
        greedy.cells._MOST_CELLS=32000 no-training-bound greedy.shortlist._HUB_EDGES=0
        tree.regions._TRIAL_PICKS={NONE} jobs.select.by_region._LEAST_OFFERS=0
        jobs.select.by_region._HUB_SHARE={NONE} tree.flat._SHARED_ROWS_PER_PICK=0 tree.ceilings._LEAST_ROWS=0
    """,
    "plainer-search": """
        greedy.least_step=0 greedy.rows_per_stand_in=32 greedy.cells._TRIAL_HUBS=512
        greedy.greedy._TRIAL_ROWS=512 greedy.settle._CHECKS=1 greedy.settle._LLOYD_ROUNDS=1 greedy.price=0.5
        no-longer-short-lists no-sample-by-loss no-step-by-sample two-stand-in-steps
    """,
    "plainer-tree": f"""
        no-ceiling-stretch no-dues-by-need no-leaf-second-shortlist no-leaf-narrowing
        tree.picks_per_region={NONE} tree.leaf._STAND_IN_COPIES={NONE}
    """,
    "needless": f"""
        no-merger-check greedy.settle._CHECKS=1 no-dues-by-need no-sample-by-loss greedy.least_step=0
        no-ceiling-stretch no-merger-finalist no-training-bound no-head-swaps one-heavy-share tree.cells=1,8192
        greedy.settle._LLOYD_ROUNDS=1 greedy.shortlist._HUB_EDGES=0 tree.ceilings._LEAST_ROWS=0
        tree.regions._TRIAL_PICKS={NONE} jobs.select.by_region._LEAST_OFFERS=0
        greedy.rows_per_stand_in=32 greedy.cells._TRIAL_HUBS=512 greedy.greedy._TRIAL_ROWS=512
    """,
    "doubtful": f"""
        no-root-check no-worth-above-ceilings no-leaf-second-shortlist greedy.price=0.5
        greedy.ranking._LEAST_ROWS=0 greedy.cells._MOST_CELLS=32000 tree.finalists._FIRST_JUDGES={NONE}
        tree.flat._SHARED_ROWS_PER_PICK=0
    """,
    "half-pairs": "half-leaf-pairs tree.merger_pairs=5000 tree.edge_pairs=6000 greedy.pairs_per_edge=40",
    "quarter-pairs": "quarter-leaf-pairs tree.merger_pairs=2500 tree.edge_pairs=3000 greedy.pairs_per_edge=20",
    "finer-cells": "greedy.visits=64 greedy.cell_size=32",
    "better-frame": "tree.points_per_cell=512 tree.frame._PAIRS=4096 tree.frame._ROUNDS=5",
}
PLAINER = "no-idle-bounds+plainer-search+plainer-tree"
# For `--changes`, after the single ones.
LATER = [
    *TOGETHER,
    PLAINER,
    f"{PLAINER}+no-tree-checks+no-stretched-centres",
    "no-root-check+no-merger-check",
    "no-root-check+no-worth-above-ceilings",
    "greedy.visits=32",
    "needless+doubtful",
    "needless+doubtful+half-pairs+better-frame+greedy.visits=32",
    "greedy.pairs_per_edge=40",
    "tree.picks_per_region=400",
    "tree.pool_per_pick=5+tree.offers_per_place=1,1",
    "half-pairs+finer-cells",
    "quarter-pairs+finer-cells",
    f"half-pairs+finer-cells+better-frame+tree.picks_per_region={NONE}",
    f"half-pairs+finer-cells+better-frame+tree.picks_per_region={NONE}+tree.visits=5.5+tree.meeting=0.94",
    f"quarter-pairs+finer-cells+better-frame+tree.picks_per_region={NONE}+no-sample-by-loss+two-stand-in-steps",
]
