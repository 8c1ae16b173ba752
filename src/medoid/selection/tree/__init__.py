"""The distributed selection: leaves, then mergers if one cannot take all, then the root."""

from medoid.selection.tree.frame import frame_stage, run_frame
from medoid.selection.tree.leaf import run_leaf
from medoid.selection.tree.merge import run_merge
from medoid.selection.tree.root import Picked, run_root
from medoid.selection.tree.sizes import check_capacity
from medoid.selection.tree.stages import picking_stage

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
