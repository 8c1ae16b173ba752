"""What runs on each machine: medoid's processes, a web server with its share of the files, and a meter."""

import asyncio
import json
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
from aiohttp import web
from joblib import Parallel, delayed

import medoid
from bench import check
from bench.fleet.plan import CLIENT, Plan
from bench.scale import write_file

ROWS_A_FILE = 1_250_000  # about as in the public sets of image embeddings
_METER_EVERY = 0.5


def commands(plan: Plan, number: int, kit: Path, data: Path) -> dict[str, list]:
    def own(service: str) -> list:
        host, port = plan.host(number), plan.port(number, service)
        return ["--credentials", kit / "certs" / host, "--host", host, "--port", port]

    etcd, label = plan.addresses("etcd"), ["--tls", "--machine", f"m{number}"]
    if number < CLIENT:
        recovery = plan.recovery or data.with_name("recovery")
        return {
            "etcd": [*own("etcd"), "--members", etcd, "--data-dir", data],
            "coordinator": [*own("coordinator"), *label, "--etcd", etcd, "--recovery", recovery],
        }
    node = [*own("node"), *label, "--rack", f"r{plan.rack_of(number)}", "--count", plan.nodes]
    node += ["--coordinators", plan.addresses("coordinator"), "--data-dir", data]
    if "{}" not in plan.hosts:  # each would take the whole box for its own
        node += ["--cores", plan.nodes, "--memory", f"{2 * plan.nodes}G"]
    if number not in plan.worker_numbers:
        node.append("--compute-only")
    return {} if number == CLIENT else {"node": node}


def generate(plan: Plan, number: int, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    rows = plan.rows_of(number)
    if not (done := folder.with_suffix(".done")).exists():
        Parallel(-1, prefer="threads")(
            delayed(write_file)(folder, plan.data, at, min(at + ROWS_A_FILE, rows.stop))
            for at in rows[::ROWS_A_FILE]
        )
        done.touch()


async def serve_files(folder: Path, host: str, port: int) -> None:
    app = web.Application()
    app.router.add_static("/rows/", folder, show_index=True)
    await (runner := web.AppRunner(app, access_log=None)).setup()
    await web.TCPSite(runner, host, port).start()


async def meter(log: Path, data: Path) -> None:
    """Running totals for the machine, and for each kind of process, so that any step can be looked up."""
    me = psutil.Process()
    cpuinfo = dict(re.findall(r"^(model name|flags)\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.M))
    wide = [each for each in ("avx2", "avx512_vnni", "amx_int8") if each in cpuinfo["flags"].split()]
    about = {"cores": psutil.cpu_count(), "cpu": " ".join([cpuinfo["model name"], *wide])}
    log.with_suffix(".json").write_text(json.dumps(about))
    with log.open("a", buffering=1) as lines:
        while True:
            # A tunnel passes each byte through several interfaces, so only the busiest counts.
            cpu, net = psutil.cpu_times(), max(psutil.net_io_counters(pernic=True).values())
            now = {"at": time.time(), "busy": sum(cpu) - cpu.idle - cpu.iowait, "iowait": cpu.iowait}
            now |= {"sent_mb": net.bytes_sent / 1e6, "disk_mb": shutil.disk_usage(data).used / 1e6}
            now |= {"read_mb": psutil.disk_io_counters().read_bytes / 1e6, "stolen": cpu.steal}
            now["free_mb"] = psutil.virtual_memory().available / 1e6
            for child in me.children():
                try:
                    family = child, *child.children(recursive=True)
                    now[child.cmdline()[3]] = sum(sum(each.cpu_times()[:4]) for each in family)
                except (psutil.Error, IndexError):  # it has ended
                    continue
            print(json.dumps({name: round(value, 2) for name, value in now.items()}), file=lines)
            await asyncio.sleep(_METER_EVERY)


def start(plan: Plan, number: int, kit: Path, data: Path, files: Path, logs: Path) -> None:
    """Run until SIGTERM. Started again, it keeps its data and its files."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    data, files, children = data / f"m{number}", files / f"files-{number}", []
    data.mkdir(parents=True, exist_ok=True)

    async def stay() -> None:
        if number in plan.worker_numbers:
            await serve_files(files, plan.host(number), plan.port(number, "files"))
        await meter(logs / f"meter-{number}.jsonl", data)

    try:
        for name, options in commands(plan, number, kit, data).items():
            with (logs / f"{name}-{number}.log").open("a") as log:
                words = [sys.executable, "-Pm", "medoid", name, *map(str, options)]
                children.append(subprocess.Popen(words, stdout=log, stderr=log))
        if number in plan.worker_numbers:
            generate(plan, number, files)
        asyncio.run(stay())
    finally:
        for child in children:
            child.terminate()
        for child in children:
            child.wait()


def check_share(plan: Plan, number: int, job: str, logs: Path, sample: int = 0) -> None:
    """This worker's part of a job's value, from rows that are generated again, with none of medoid's code.

    With `sample`, it is an estimate from so many random rows, and has a variance.
    """
    result, rows = medoid.Client().job(job).wait(), plan.rows_of(number)
    picks, variance = plan.data[result.ids], 0.0
    if sample:
        some = np.random.default_rng().integers(rows.start, rows.stop, sample)
        halves = (delayed(check.scores)(plan.data[ids], picks) for ids in np.array_split(some, 2))
        parts = np.concatenate(Parallel(2, prefer="threads")(halves)) * len(rows)
        part, variance = parts.mean(), parts.var() / sample
    else:
        part = check.value(plan.data, picks, start=rows.start, stop=rows.stop)
    found = {"job": job, "rows": len(rows), "part": part, "variance": variance}
    found |= {"points": result.points, "value": result.value}
    (logs / f"check-{job}-{number}.json").write_text(json.dumps(found))
