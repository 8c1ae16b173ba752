"""The main job on a cluster of many machines, one step at a time. The cluster is found through MEDOID_URL.

    python -m bench.scale files DIR --part 3/25          on each loading machine; then `medoid import big DIR`
    python -m bench.scale job big@v1 -k 50000            time cold jobs; one JSON line each
    python -m bench.scale strike merge STOP PGID         on the victim, just before `job`
    python -m bench.scale check JOB --part 3/125         on each machine; the parts add up to the job's value

Every machine generates its own rows, so give all steps the same --points, --dim, --dtype and --planted.
"""

import argparse
import hashlib
import os
import signal
import time
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
from joblib import Parallel, delayed

import medoid
from bench import check
from bench.corpus import Corpus
from bench.generators.stream import Stream
from bench.planted import POINTS_PER_PICK, plant

FILE_BYTES = 128 << 20


def data_of(options: argparse.Namespace) -> Stream:
    if options.planted:
        return plant(options.planted, options.k[0], options.points // (POINTS_PER_PICK * options.k[0]))
    return Corpus(options.points, options.dim, options.data_seed, options.dtype)


def rows_of(data: Stream, part: str) -> tuple[int, int]:
    index, count = map(int, part.split("/"))
    return len(data) * index // count, len(data) * (index + 1) // count


def report(**figures: object) -> None:
    print(msgspec.json.encode(figures).decode(), flush=True)


def write_file(folder: Path, data: Stream, start: int, stop: int) -> None:
    ((ids, vectors, attributes),) = data.batches(stop - start, start, stop)
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), data.dim)
    table = pa.table({"id": ids, "vector": column, **attributes})
    path, group = folder / f"rows-{start:012}.parquet", (16 << 20) // vectors[0].nbytes
    pq.write_table(table, path, compression="none", use_dictionary=list(attributes), row_group_size=group)


def files(options: argparse.Namespace) -> None:
    data, folder = data_of(options), Path(options.arguments[0])
    folder.mkdir(parents=True, exist_ok=True)
    (start, stop), step = rows_of(data, options.part), FILE_BYTES // (data.dim * data.dtype.itemsize)
    Parallel(-1)(
        delayed(write_file)(folder, data, at, min(at + step, stop)) for at in range(start, stop, step)
    )


def job(options: argparse.Namespace) -> None:
    name, _, snapshot = options.arguments[0].partition("@")
    collection, data = medoid.Client().collection(name), data_of(options)
    objective = getattr(data, "objective", {})
    for k in options.k:
        for _ in range(options.repeats):
            started = time.perf_counter()
            result = collection.select(
                k, snapshot=snapshot, recompute=True, routing=options.routing, **objective
            )
            report(
                job=result.job,
                k=k,
                points=result.points,
                partitions=result.partitions,
                seconds=round(time.perf_counter() - started, 2),
                value=result.value,
                **({"of_optimum": result.value / data.optimum} if options.planted else {}),
                ids=hashlib.sha256(msgspec.json.encode(result.ids)).hexdigest()[:12],
                # tasks, retries, seconds, CPU seconds, peak MB, MB moved
                stages={
                    s.name: (
                        *(s.tasks, s.retries, round(s.seconds, 2), round(s.cpu_seconds, 1)),
                        *(s.peak_memory // 10**6, s.bytes_moved // 10**6),
                    )
                    for s in result.trace
                },
                times={s.name: s.times for s in result.trace if s.times},  # a task's: median, most
            )


def strike(options: argparse.Namespace) -> None:
    """Signal process groups half a second into a stage of the next job. Stopped ones go on when it ends."""
    stage, name, *groups = options.arguments
    client = medoid.Client()
    while not (running := [info.job for info in client.jobs()[:3] if info.state == "running"]):
        time.sleep(0.1)
    watched = client.job(running[0])
    while stage not in [trace.name for trace in watched.poll().trace] and watched.info.state == "running":
        time.sleep(0.05)
    time.sleep(0.5)
    for group in groups:
        os.killpg(int(group), signal.Signals[f"SIG{name}"])
    report(job=watched.id, signal=name, stage=stage)
    if name == "STOP":
        watched.wait()
        for group in groups:
            os.killpg(int(group), signal.SIGCONT)


def check_part(options: argparse.Namespace) -> None:
    data, result = data_of(options), medoid.Client().job(options.arguments[0]).wait()
    start, stop = rows_of(data, options.part)
    print(repr(check.value(data, data[result.ids], start=start, stop=stop, **getattr(data, "objective", {}))))


def main() -> None:
    steps = {"files": files, "job": job, "strike": strike, "check": check_part}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=steps)
    parser.add_argument("arguments", nargs="+")
    parser.add_argument("--points", type=int, default=200_000_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--dtype", choices=("float32", "float16"), default="float32")
    parser.add_argument("--data-seed", type=int, default=0)
    parser.add_argument("--planted", help="a family of bench.planted, in place of the skewed corpus")
    parser.add_argument("--part", default="0/1")
    parser.add_argument("-k", type=int, nargs="+", default=[50_000])
    parser.add_argument("--routing", choices=("hash", "region"))
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    steps[options.step](options)


if __name__ == "__main__":
    main()
