"""The requests of a fault run's readers, answered in process and held against the checker.

    python -m tests.faults.rehearsal 101 102 --requests 500

Which snapshot a request meets in a real run depends on timing. This goes on far past the end of one, with a
new snapshot for each request, to find those on which the checker and medoid disagree.
"""

import argparse
import itertools
import logging
import multiprocessing
import random
import sys
from collections import Counter

import medoid
from tests.faults import model
from tests.faults.check_results import check_refusal, check_result, in_process
from tests.faults.draws import draw_numbers, draw_request
from tests.faults.user import fields_of

_READERS = 7, 8, 9  # their places among the workload's users
_WRITES_A_REQUEST = 10


def rehearse(seed, reader, requests, scale=0.25):
    """Returns the complaints, and how many requests ended in which way."""
    shapes, complaints, endings = model.shapes("rehearsal", scale), [], Counter()
    rng, writers = random.Random(f"{seed}/{reader}"), random.Random(f"{seed}/{reader}/writers")
    versions = {shape: dict.fromkeys(range(shape.rows), 1) for shape in shapes}
    for turn in range(2, requests + 2):
        (shape,) = rng.choices(shapes, [each.traffic for each in shapes])
        rng.random()  # as a reader does, to choose among its snapshots
        request, live = draw_request(rng, shape), versions[shape]
        for _ in range(0 if shape.planted else _WRITES_A_REQUEST):
            _write(writers, shape, live, turn)
        rows = shape.make(*zip(*sorted(live.items()), strict=True))
        op = {"request": request, "partitions": shape.partitions}
        try:
            op |= fields_of(in_process(shape, rows, shape.partitions)(request))
            op["kind"] = "score" if "ids" in request else "select"
            found = [complaint for _, complaint in check_result(shape, rows, op)]
        except medoid.BadRequest as error:
            op |= {"kind": "refusal", "reason": str(error)}
            found = list(check_refusal(shape, rows, op))
        endings[op["kind"]] += 1
        brief = {name: "[...]" if isinstance(value, list) else value for name, value in request.items()}
        complaints += [f"{seed}/{reader}/{turn} {shape.name} {brief}: {each[-300:]}" for each in found]
    return complaints, endings


def _write(rng, shape, live, version):
    numbers = draw_numbers(rng, shape)
    if rng.random() < 0.75:
        live |= dict.fromkeys(numbers, version)
    else:
        for number in numbers:
            if number >= model.PERMANENT:
                live.pop(number, None)


def _quietly(arguments):
    logging.getLogger("medoid").setLevel(logging.ERROR)
    return rehearse(*arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--requests", type=int, default=300, help="of each reader; a run has about 60")
    parser.add_argument("--scale", type=float, default=0.25, help="multiplies the collections' sizes")
    parser.add_argument("--workers", type=int, default=4)
    args = parser.parse_args()
    work, total = itertools.product(args.seeds, _READERS, [args.requests], [args.scale]), Counter()
    with multiprocessing.get_context("spawn").Pool(args.workers) as pool:
        for complaints, endings in pool.imap_unordered(_quietly, work):
            total.update(endings, complaints=len(complaints))
            print(*complaints, dict(total), sep="\n", flush=True)
    sys.exit(bool(total["complaints"]))


if __name__ == "__main__":
    main()
