# A cluster for one command, under Slurm

A lab that has only Slurm could not use more than one machine: installing took root, systemd and a step for each host.

## What runs where

| Option | |
|---|---|
| Three coordinators and etcd members on three machines, as when installed | The command runs on one task, and dies with it. More of them would save nothing, and would need a shared recovery location, which then lies about |
| **Chosen:** etcd, the coordinator and the recovery folder on the first task | Only one machine is fatal, and etcd listens on loopback alone. The others may die, since rows have three copies |
| Compute-only nodes that read the files for each stage | No copies to write, but rows must be dealt at random, so each stage would read every file on every machine |

The servers are the foreground commands, started as children. With under three machines the first takes the missing labels, so that the second may still die.
One task runs `--from` in process, since a cluster there would only add an import.

`--from` becomes an import by the nodes. Files without IDs are numbered in process, and an import refused them, so imports gained `row_numbers`, which [a reserved name has replaced](bugs/numbered-import-takes-ids.md).
Fourteen commands (Parquet, arrays, Lance, JSON, patterns, repeated IDs, skipped rows, 600,000 rows with default partitions, refusals) gave the same output both ways, but for absolute paths in errors.
A path with `..` was quietly read by the client alone, and is now resolved first.

## Meeting

Slurm gives the tasks no secret. PMI needs a flag of `srun`, munge is not everywhere, and a port derived from the job's ID would let in any user of the network.
So the first task writes a file with mode 600 into a shared folder, and deletes it once all have called. The others check its owner and mode, since that folder may be open to all.

## Who clears up

I guessed that Slurm always sends SIGTERM first. On Slurm 22.05, tasks that ignored signals and counted for 5 s showed otherwise:

| After 1.5 s | The step's tasks | Those of a second, overlapping step |
|---|---|---|
| `scancel JOB`, even with `-s KILL` | count to the end | count to the end |
| `scancel JOB.STEP` | killed at once | count to the end |
| Ctrl-C twice | killed at once | count to the end |

When a task dies, Slurm also kills what it has started. So neither a handler nor a child can be relied on.

| Option | |
|---|---|
| Files in a tmpfs of a private namespace | They vanish with the processes, but take up to five times the rows in memory, and many sites forbid such namespaces |
| Files without names | etcd and the nodes need folders |
| `--task-epilog` | The user would have to give it |
| **Chosen:** a lock on each folder, and *sweepers* that wait for it | One beside each task, which also serves without Slurm, and one on each machine in a second step. If that step cannot start, the run goes on. The next run removes what both have missed |

The first sweeper slept half a second between passes, for servers that were still dying, and so outlived its job. Now the servers share the lock.

## Figures

One run each, under Slurm on one overloaded machine, of 200,000 x 768 rows in 20 files, with k = 1,000. They show that it works, and say nothing of speed on real machines.

| | Whole command | Its job | Picks and value |
|---|---|---|---|
| in process | 14 s | | |
| 20 nodes of one core | 45 s | 13 s | the same |
| 6 nodes, of which one was killed during the import | 37 s | 15 s | the same |

## `medoid up` on a busy machine

It had failed once in a test, with etcd timing out. That log was gone. Pausing all members for 25 s, at seven moments of a start, ended no process, and `up` succeeded each time.
Its wait had three faults, which `run` would have copied:

- With no patience, a look was given up after half a second if the coordinator's ping said that etcd was slow, although the answer was on its way.
- All members had to answer each coordinator within 1.5 s, in one and the same round of looks. Now each must have been seen once.
- It asked ten times a second, which added to the load.

A stand-in coordinator shows the first two in `test_launcher.py`. Whether they caused that one failure is not known.
With the members paused for 1.5 to 3 s in turns, and awake for 0.4 s between, the old code took 65 s and the new 58 s. Awake for 0.2 s or less, both ran out of their 120 s.
Four clusters started at once on two busy cores took 30 to 47 s before and 39 to 43 s after, eight times each, and none failed.

## What stands in the way

- The import writes three copies that a single job hardly needs.
- If the first task dies, `srun`'s helper process may end the sweepers' step before it has swept. That was not seen, and the check cannot use Slurm's cgroup plugins.

## Where the 45 s went

Of the 45 s on 20 nodes, the job took 13 s, as in one process: 10 s of it is the root, which is one task. The import took about 15 s, judged by its bar. That leaves about 17 s to start and to end.
A run of three nodes and an empty command took 9.2 s on the same overloaded machine, and 14 s of CPU. Nearly all of that is Python's imports: 1.1 s for the task, 1.1 s for each keeper of etcd, 1.8 s for each `medoid node` and 2.9 s for the coordinator.
Twenty tasks on one machine pay about 60 s of CPU for them, which separate machines would pay side by side. The end took 0.5 s. No long sleep showed in a healthy start, so none was removed.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### What it uses

| | Default | Option of `medoid run` |
|---|---|---|
| cores | those that Slurm has granted the task. Many sites grant one, unless you give `srun` `--exclusive` or `-c` | `--cores` |
| memory for tasks | half of what Slurm has granted, or of the machine's. See sizing. The first task needs about 2 GB more | `--memory` |
| disk | `TMPDIR` on each machine. In all it needs up to five times the size of the rows, so it should be a local disk, and not memory | `--scratch` |
| a folder that all machines see | the current one or, if that is read-only, your home | `--shared` |
| network | the first machine's address by its name, or else another that answers. Ports are chosen freely | `--interface` |

The tasks meet through one small file in the shared folder, which only you can read, and which is deleted once all have called, or at the end. It has a new secret and a new certificate authority.
All traffic is encrypted and needs that secret, and etcd listens only on the first machine's loopback. So other users of the machines or of the network can neither read rows nor join.
Once most tasks are there, the command waits for the rest only a tenth of `--timeout` (300 s), and they join when they come.
If most have not met within the timeout, the step fails with exit 3. A task that comes only after the command has ended waits as long, and exits 3.

### When it ends early

| Event | What happens |
|---|---|
| a node, the coordinator or an etcd member dies | it is started again, and the command goes on |
| a task other than the first is killed | the command goes on with the other copies, while two machines are left and each file has one. `srun` then exits with that task's code, although the results are whole. Slurm ends the step itself under `--kill-on-bad-exit`, or if a machine fails and the job lacks `--no-kill` |
| the first task is killed | the others end, and the command must be run again |
| `scancel`, a time limit or Ctrl-C | the command is stopped, and so is everything that it has started |

In each case the folders are removed. For tasks that get SIGKILL, a second step called `medoid-sweeper` does that.
If that is killed too, or a machine loses power, a folder `medoid-run-*` stays, which only you can read. Your next run on that machine removes it.
