"""What the client times. Each step adds its figures to figures.jsonl."""

import json
import os
import secrets
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import urllib3

from bench.corpus import SOURCE_NAMES
from bench.fleet.machine import ROWS_A_FILE
from bench.fleet.plan import COLLECTION, Plan
from bench.scale import file_name, say

SNAPSHOT = f"{COLLECTION}@v1"
CHECKED = "to-be-checked"
"""The ID of a job with few picks. To check the main job's takes a worker minutes at 64 dimensions."""
_FILTERED_ROWS = 400_000


def folders(plan: Plan) -> list[str]:
    return [f"http://{plan.address(number, 'files')}/rows/" for number in plan.worker_numbers]


def files(plan: Plan) -> list[str]:
    shares = zip(folders(plan), map(plan.rows_of, plan.worker_numbers), strict=True)
    return [folder + file_name(start) for folder, rows in shares for start in rows[::ROWS_A_FILE]]


def wait_for_files(plan: Plan) -> None:
    retries = urllib3.Retry(300, backoff_factor=0.5, backoff_max=2)
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda url: urllib3.request("GET", url, retries=retries), folders(plan)))


def narrow_filter(plan: Plan) -> str:
    """The last days of the smallest source, with about 400,000 rows if it has so many."""
    rows = plan.points - int(plan.data.source_starts[-2])
    return f"source = '{SOURCE_NAMES[-1]}' and day >= {max(0, 365 - 365 * _FILTERED_ROWS // rows)}"


def steps(plan: Plan, seconds: float, per_hour: int) -> dict[str, list]:
    size = ["--points", plan.points, "--dim", plan.dim]
    job = ["bench.scale", "job", SNAPSHOT, *size]
    narrow = ["-k", 100, "--where", narrow_filter(plan)]
    fresh = f"{COLLECTION}@s{secrets.token_hex(3)}"
    later, changes = f"{COLLECTION}@v2", plan.points // 100
    return {
        "join": ["medoid", "status", "--wait", "--nodes", plan.workers * plan.nodes],
        "import": ["medoid", "import", COLLECTION, *files(plan), "--partitions", plan.partitions],
        "snapshot": ["bench.scale", "snapshot", SNAPSHOT, *size],
        "main": [*job, "-k", plan.k, "--ids", "main-job-1", "main-job-2", "main-job-3"],
        "small": [*job, "-k", min(1_000, plan.k), "--ids", CHECKED],
        "filtered": [*job, *narrow, "--repeats", 3],
        "twelve": [*job, *narrow, "--repeats", 12, "--at-once", 12],
        "fresh": ["bench.scale", "snapshot", fresh, *size, "--dtype", "float16", "--touch", 2_000],
        "inserting": ["bench.fresh", COLLECTION],
        "traffic": ["bench.teams", SNAPSHOT, *size, "--seconds", seconds, "--per-hour", per_hour],
        "changed": ["bench.scale", "snapshot", later, *size, "--dtype", "float16", "--rewrite", changes],
        "refresh": ["bench.scale", "job", later, *size, "-k", plan.k, "--refresh", "main-job-1"],
        "once": [*job, "-k", plan.k],
    }


def run_step(name: str, words: list, logs: Path, limit: float) -> bool:
    began = time.time()
    with (logs / "figures.jsonl").open("a") as figures:
        command = [sys.executable, "-Pm", *map(str, words)]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True)
        try:
            printed = process.communicate(timeout=limit)[0]
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)  # its children hold the pipe too
            printed = process.communicate()[0]
        lines = printed.decode().splitlines()
        step = {"step": name, "began": began, "seconds": time.time() - began, "code": process.returncode}
        step["figures"] = [json.loads(line) if line.startswith("{") else line for line in lines]
        print(json.dumps(step), file=figures)
    say(f"== {name}: {step['seconds']:.1f} s, exit {process.returncode}")
    return process.returncode == 0
