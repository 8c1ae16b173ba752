"""Load a corpus onto many machines, time the main job and the teams' traffic, strike, and check.

python -m bench.fleet KIT pack --hosts 'host{}' --workers 800 --recovery URL     once; copy KIT to each
KIT/run start NUMBER --data DIR --logs DIR &      on each: 0 to 2 coordinate, 3 is the client, the rest work
KIT/run time --logs DIR                           on the client: all steps, or those that are named
KIT/run time traffic once --under 'a rack down'   the same, while you cut machines off
KIT/run time once --under borrowed                after starting the --borrowed machines, which only compute
KIT/run do --logs DIR -- NAME medoid dedup ...    any other module and its words, as a step
KIT/run check NUMBER --logs DIR                   on each worker
KIT/run check NUMBER --logs DIR --job main-job-1 --sample 50000      all rows would take half an hour
KIT/run summary --logs DIR                        with all machines' logs somewhere under DIR
KIT/run phases --logs DIR                         and where each job's time went

python -m bench.fleet KIT pack --workers 6 --rack 2 --points 300000 --partitions 24 -k 500
KIT/run rehearse --data DIR --logs DIR            all of that on this box, with pauses for the faults
"""

import argparse
import contextlib
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import psutil

import medoid
from bench.fleet import machine, steps
from bench.fleet.phases import show_phases
from bench.fleet.plan import FIRST_WORKER, Plan, pack, read_plan
from bench.fleet.summary import summarise


def time_steps(plan: Plan, options: argparse.Namespace, names: list[str], under: str = "") -> bool:
    known, passed = steps.steps(plan, options.seconds, options.per_hour), []
    for name in names or [name for name in known if name != "once"]:
        if name == "import":
            steps.wait_for_files(plan)
            medoid.Client().allow_location(*steps.folders(plan), team="admin")
        label = f"{name}, {under}" if under else name
        passed.append(steps.run_step(label, known[name], options.logs, options.limit))
        if not passed[-1] and name in ("import", "snapshot"):  # all the others need them
            break
    return all(passed)


@contextlib.contextmanager
def paused(machines: list[subprocess.Popen], after: float = 0) -> Iterator[None]:
    victims = [child for each in machines for child in psutil.Process(each.pid).children(recursive=True)]
    (timer := threading.Timer(after, lambda: [victim.suspend() for victim in victims])).start()
    try:
        yield
    finally:
        timer.join()
        for victim in victims:
            victim.resume()


def rehearse(plan: Plan, options: argparse.Namespace) -> bool:
    places = ["--data", options.data, "--logs", options.logs]
    machines = [
        subprocess.Popen([options.kit / "run", "start", str(number), *places])
        for number in range(plan.worker_numbers.stop)
    ]
    try:
        if not time_steps(plan, options, []):
            return False
        with paused(machines[-1:], after=options.seconds / 2):
            time_steps(plan, options, ["traffic"], "one paused")
        with paused(machines[FIRST_WORKER : FIRST_WORKER + plan.rack]):
            time_steps(plan, options, ["once"], "a rack paused")
        for number in plan.worker_numbers:
            machine.check_share(plan, number, steps.CHECKED, options.logs)
            machine.check_share(plan, number, "main-job-1", options.logs, sample=5_000)
    finally:
        for each in machines:
            each.terminate()
        for each in machines:
            each.wait()
    return summarise(options.logs)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kit", type=lambda path: Path(path).resolve())
    verbs = "pack", "start", "time", "do", "check", "summary", "phases", "rehearse"
    parser.add_argument("verb", choices=verbs)
    parser.add_argument("which", nargs="*", help="a machine's number, or the names of steps")
    sizes = {"workers": 800, "rack": 40, "nodes": 1, "points": 2 * 10**9, "dim": 64, "partitions": 10_000}
    for name, default in (sizes | {"borrowed": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("-k", type=int, default=50_000)
    parser.add_argument("--hosts", default="127.0.0.1")
    parser.add_argument(
        "--recovery", default="", help="a share or an s3:// URL; without one, start 0 to 2 on machine 0"
    )
    parser.add_argument("--data", type=Path, default=Path("data"))
    parser.add_argument("--files", type=Path, help="for the generated files, if not in --data")
    parser.add_argument("--logs", type=Path, default=Path("logs"))
    parser.add_argument("--job", default=steps.CHECKED, help="the one to check")
    parser.add_argument("--sample", type=int, default=0, help="rows of each worker to check, if not all")
    parser.add_argument("--under", default="", help="the fault in force, for the table")
    parser.add_argument("--seconds", type=float, default=60, help="of the teams' traffic")
    parser.add_argument("--per-hour", type=int, default=3_600)
    parser.add_argument("--limit", type=float, default=900, help="seconds after which a step is given up")
    own, _, words = "\0".join(sys.argv[1:]).partition("\0--\0")
    return parser.parse_args(own.split("\0"), argparse.Namespace(words=words.split("\0")))


def main() -> bool:
    options = parse()
    if options.verb == "pack":
        pack(options.kit, Plan(**{name: getattr(options, name) for name in Plan.__struct_fields__}))
        return True
    plan, logs = read_plan(options.kit), options.logs
    logs.mkdir(parents=True, exist_ok=True)
    match options.verb:
        case "start":
            files = options.files or options.data
            machine.start(plan, int(options.which[0]), options.kit, options.data, files, logs)
        case "check":
            machine.check_share(plan, int(options.which[0]), options.job, logs, options.sample)
        case "time":
            return time_steps(plan, options, options.which, options.under)
        case "do":
            return steps.run_step(options.words[0], options.words[1:], logs, options.limit)
        case "summary":
            return summarise(logs)
        case "phases":
            show_phases(logs)
        case "rehearse":
            return rehearse(plan, options)
    return True


if __name__ == "__main__":
    sys.exit(not main())
