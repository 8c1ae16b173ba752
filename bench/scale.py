"""The main job on a cluster of many machines, one step at a time. The cluster is found through MEDOID_URL.

    python -m bench.scale files DIR --part 3/25          on each loading machine; then `medoid import big DIR`
    python -m bench.scale snapshot big@v1                time a new snapshot, with its frame
    python -m bench.scale job big@v1 -k 50000            time cold jobs; one JSON line each
    python -m bench.scale strike ID merge STOP PID       on the victim, before `job --ids ID`
    python -m bench.scale strike ID root KILL PID --log LOG     on every machine: the root's own strikes
    python -m bench.scale strike ID merge STOP PID --log LOG    on every coordinator: the job's own strikes
    python -m bench.scale check JOB --part 3/125         on each machine; the parts add up to the job's value

Every machine generates its own rows, so give all steps the same --points, --dim, --dtype and --planted.
"""

import argparse
import contextlib
import hashlib
import itertools
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from joblib import Parallel, delayed

import medoid
from bench import check
from bench.corpus import Corpus
from bench.generators.stream import Stream
from bench.planted import POINTS_PER_PICK, plant
from medoid.api.jobs import JobInfo, Submit
from medoid.client.discovery import connect

FILE_BYTES, GROUP_BYTES = 128 << 20, 16 << 20


def data_of(options: argparse.Namespace) -> Stream:
    if options.planted:
        return plant(options.planted, options.k[0], options.points // (POINTS_PER_PICK * options.k[0]))
    return Corpus(options.points, options.dim, options.data_seed, options.dtype)


def rows_of(data: Stream, part: str) -> tuple[int, int]:
    index, count = map(int, part.split("/"))
    return len(data) * index // count, len(data) * (index + 1) // count


def report(**figures: object) -> None:
    # One write, so that two threads' lines cannot run together.
    print(msgspec.json.encode(figures).decode() + "\n", end="", flush=True)


def file_name(start: int) -> str:
    return f"rows-{start:012}.parquet"


def write_file(folder: Path, data: Stream, start: int, stop: int) -> None:
    def tables() -> Iterator[pa.Table]:
        for ids, vectors, attributes in data.batches(GROUP_BYTES // data[:1].nbytes, start, stop):
            column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), data.dim)
            yield pa.table({"id": ids, "vector": column, **attributes})

    first = next(groups := tables())
    options = {"compression": "none", "use_dictionary": first.column_names[2:]}
    with pq.ParquetWriter(folder / file_name(start), first.schema, **options) as writer:
        for table in itertools.chain([first], groups):
            writer.write_table(table)


def files(options: argparse.Namespace) -> None:
    data, folder = data_of(options), Path(options.arguments[0])
    folder.mkdir(parents=True, exist_ok=True)
    (start, stop), step = rows_of(data, options.part), FILE_BYTES // (data.dim * data.dtype.itemsize)
    Parallel(-1)(
        delayed(write_file)(folder, data, at, min(at + step, stop)) for at in range(start, stop, step)
    )


def say(line: str) -> None:
    """For a person. The figures in full go to standard output."""
    print(line, file=sys.stderr, flush=True)


def brief(result: medoid.Result) -> str:
    """Each stage's seconds, tasks and retries, and where the median and the slowest task's time went."""

    def of(stage) -> str:
        times = getattr(stage, "times", {})  # release 0.1.0 has none
        spread = "".join(f" {name} {median:.2f}/{most:.2f}" for name, (median, most) in times.items())
        size = f"{stage.tasks:>5}+{stage.retries:<3} {stage.cpu_seconds:6.0f} CPU s"
        return f"{stage.name:<10}{stage.seconds:6.2f} s {size} {stage.bytes_moved / 1e6:6.0f} MB{spread}"

    return "\n    ".join(map(of, result.trace))


def select(collection: medoid.Collection, job: str | None, **asked: object) -> medoid.Result:
    """A cold job. Only the HTTP API lets the caller choose its ID."""
    asked = {name: value for name, value in asked.items() if value is not None} | {"recompute": True}
    if job is None:
        return collection.select(**asked)
    transport, message = connect(), Submit(collection=collection.name, job=job, **asked)
    return medoid.Job(transport, transport.call("POST", "/v1/jobs", JobInfo, message)).wait()


def job(options: argparse.Namespace) -> None:
    name, _, snapshot = options.arguments[0].partition("@")
    collection, data = medoid.Client().collection(name), data_of(options)
    asked = dict(getattr(data, "objective", {}), routing=options.routing, where=options.where)
    asked["refresh"] = options.refresh

    def run(k: int, named: str | None) -> None:
        began, started, cpu = time.time(), time.perf_counter(), cpu_of(options.coordinator)
        result = select(collection, named, k=k, snapshot=snapshot or None, **asked)
        seconds = round(time.perf_counter() - started, 2)
        time.sleep(0.3)  # for the release of its outputs
        cpu, ids = round(cpu_of(options.coordinator) - cpu, 2), msgspec.json.encode(result.ids)
        ids = hashlib.sha256(ids).hexdigest()[:12]
        report(
            job=result.job,
            k=k,
            **({"where": options.where} if options.where else {}),
            **({"refreshed": result.refreshed, "unchanged": result.unchanged} if options.refresh else {}),
            snapshot=snapshot,
            points=result.points,
            partitions=result.partitions,
            began=began,
            seconds=seconds,
            value=result.value,
            **({"of_optimum": result.value / data.optimum} if options.planted else {}),
            **({"coordinator_cpu": cpu} if options.coordinator else {}),
            ids=ids,
            # tasks, retries, seconds, CPU seconds, peak MB, MB moved
            stages={
                s.name: (
                    *(s.tasks, s.retries, round(s.seconds, 2), round(s.cpu_seconds, 1)),
                    *(s.peak_memory // 10**6, s.bytes_moved // 10**6),
                )
                for s in result.trace
            },
            trace=result.trace,
        )
        work = sum(stage.cpu_seconds for stage in result.trace)
        say(
            f"{named or ''} k={k} {seconds} s, value {result.value:.3f}, ids {ids}, nodes {work:.0f} CPU s"
            + f", coordinator {cpu}" * bool(options.coordinator)
            + f"\n    {brief(result)}"
        )

    jobs = itertools.product(options.k, options.ids or [None] * options.repeats)
    with ThreadPoolExecutor(options.at_once) as pool:
        list(pool.map(lambda each: run(*each), jobs))


def snapshot(options: argparse.Namespace) -> None:
    """With --rewrite, so many rows first get each other's vectors, so that the last frame will not do.

    With --touch they are written as they were, so that the collection stays the corpus.
    """
    name, _, label = options.arguments[0].partition("@")
    collection, data = medoid.Client().collection(name), data_of(options)
    if count := options.rewrite or options.touch:
        ids = np.random.default_rng().choice(len(data), count, replace=False)
        for some in np.array_split(ids, count // 50_000 + 1):
            collection.insert(some, data[some[::-1] if options.rewrite else some], **data.attributes(some))
    started = time.perf_counter()
    collection.snapshot(label)
    report(snapshot=label, rewritten=options.rewrite, seconds=round(time.perf_counter() - started, 2))


def cpu_of(pid: int | None) -> float:
    return sum(psutil.Process(pid).cpu_times()[:2]) if pid else 0


def strike(options: argparse.Namespace) -> None:
    """Kill or stop a process and its children, some way into a stage of a job that is yet to come.

    A supervisor of nodes is only stopped, so that it starts them again once the job has ended.
    """
    name, stage, how, pid = options.arguments
    client, parent = medoid.Client(), psutil.Process(int(pid))
    if options.log and stage == "root":
        if not _logs(options.log, "the root task starts", name, options.wait):
            return
        if any(trace.name == stage and trace.retries for trace in client.job(name).poll().trace):
            return  # the first root's machine has been struck already
    else:
        if options.log and not _logs(options.log, "driving a", name, options.wait):
            return
        watched = _once_submitted(client, name, options.wait)
        if options.log and watched.info.seconds > 1:
            return  # this coordinator has taken over from the one that was struck
        while stage not in [trace.name for trace in watched.poll().trace] and watched.info.state == "running":
            time.sleep(0.05)
    time.sleep(options.after)
    children = parent.children()
    if children:
        parent.suspend()
    for process in children or [parent]:
        process.send_signal(signal.Signals[f"SIG{how}"])
    try:
        say(f"{how} in {stage} of {name}, which was {client.job(name).info.state}")
        client.job(name).wait()
    finally:
        for process in (*children, parent):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()


def _once_submitted(client: medoid.Client, name: str, wait: float) -> medoid.Job:
    deadline = time.monotonic() + wait
    while time.monotonic() < deadline:
        with contextlib.suppress(medoid.NotFound):
            return client.job(name)
        time.sleep(0.25)
    sys.exit(f"the job {name} never came")


def _logs(log: Path, words: str, name: str, wait: float) -> bool:
    """Wait until the log says that of the job."""
    deadline = time.monotonic() + wait
    with log.open() as lines:
        while time.monotonic() < deadline:
            if not (line := lines.readline()):
                time.sleep(0.02)
            elif words in line and f'"{name}"' in line:
                return True
    return False


def check_part(options: argparse.Namespace) -> None:
    data, result = data_of(options), medoid.Client().job(options.arguments[0]).wait()
    start, stop = rows_of(data, options.part)
    print(repr(check.value(data, data[result.ids], start=start, stop=stop, **getattr(data, "objective", {}))))


def main() -> None:
    steps = {"files": files, "snapshot": snapshot, "job": job, "strike": strike, "check": check_part}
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
    parser.add_argument("--where")
    parser.add_argument("--refresh", metavar="JOB")
    parser.add_argument("--rewrite", type=int, default=0)
    parser.add_argument("--touch", type=int, default=0)
    parser.add_argument("--at-once", type=int, default=1, help="jobs that run together")
    parser.add_argument("--ids", nargs="+", help="one job under each of these, in place of --repeats")
    parser.add_argument(
        "--coordinator", type=int, metavar="PID", help="count its CPU time; list only its URL"
    )
    parser.add_argument("--after", type=float, default=0.3, help="seconds into the stage at which to strike")
    parser.add_argument("--wait", type=float, default=600, help="seconds for which to wait for the job")
    parser.add_argument("--log", type=Path, help="that of this machine's nodes, or of its coordinator")
    options = parser.parse_args()
    steps[options.step](options)


if __name__ == "__main__":
    main()
