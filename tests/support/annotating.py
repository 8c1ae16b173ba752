"""Annotations of a crowd, and purges that must reach them."""


def annotated(cluster, crowd, suffix, client=None):
    """Its values count as the rows' own bytes."""
    marks = (client or cluster.client()).collection(crowd.name).annotate(f"{crowd.name}-{suffix}")
    values = [f"{suffix} of {name[::-1]}" for name in crowd.names]
    marks.insert(crowd.names, **{suffix: values})
    for name, value in zip(crowd.names, values, strict=True):
        crowd.written[name].append(value.encode())
    return marks


def entries(cluster, name):
    annotation = cluster.client().collection(name)
    pieces = annotation.read_rows(annotation.snapshot().name)
    return {row.pop("$id"): row for piece in pieces for row in piece.to_pylist()}


def begin_purge(collection, ids):
    collection._await_purge = lambda info, _: info  # the steward is the test's
    collection.delete(ids, purge=True)
