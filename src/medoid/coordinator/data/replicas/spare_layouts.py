"""A second form of each layout, apart from its copies, for accepting a loss that took them all."""

import logging
import zlib

from medoid.catalog.data import BLOBS, File
from medoid.catalog.etcd import Op
from medoid.catalog.losses import PRINTS_KIND, SPARES, Spare, spare_name
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Unavailable

log = logging.getLogger(__name__)

_MOST_IN_CATALOG = 16 << 10  # bytes, which every seal writes again
_BEST_PACKING = 8  # a layout that would have to shrink by more is not tried


async def staged_spare(replicas: Replicas, uid: str, layout: File, content: bytes, stamp: int) -> list[Op]:
    """What a transaction needs to replace the collection's spare by that of this layout.

    If that cannot be written now, the old one only goes, and the steward tries again.
    """
    packed = zlib.compress(content, 1) if len(content) <= _BEST_PACKING * _MOST_IN_CATALOG else b""
    if 0 < len(packed) <= _MOST_IN_CATALOG:
        return [SPARES.put(uid + "/", Spare(layout.digest, packed)), BLOBS.delete(spare_name(uid))]
    try:
        file = await replicas.write(PRINTS_KIND, content, stamp, apart_from=layout.holders)
    except Unavailable as error:
        log.warning("a layout has no spare yet: %s", error)
        return [SPARES.delete(uid + "/"), BLOBS.delete(spare_name(uid))]
    return [SPARES.put(uid + "/", Spare(layout.digest)), BLOBS.put(spare_name(uid), file)]
