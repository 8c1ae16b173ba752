"""The distributed selection: leaves, then mergers if one cannot take all, then the root."""

from medoid.tree.frame import frame_stage, run_frame
from medoid.tree.leaf import run_leaf
from medoid.tree.merge import run_merge
from medoid.tree.root import Picked, run_root
from medoid.tree.sizes import check_capacity
from medoid.tree.stages import picking_stage

__all__ = [
    "Picked",
    "check_capacity",
    "frame_stage",
    "picking_stage",
    "run_frame",
    "run_leaf",
    "run_merge",
    "run_root",
]
