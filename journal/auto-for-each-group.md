# `auto` for groups of different widths

## The problem

`--balance` with `--threshold auto` measured one distance over all groups. I made two groups of 2,000 rows with ten topics each, one
twenty times narrower than the other, and asked for 20 picks. Nine gained nothing, and four topics had none: the first pick in the
narrow group covered all of it. `--stratify` did the same. Under `--gamma auto` every topic still had a pick, as `rbf` has no plateau,
but one group's first pick took nearly all of that group's value, so its gains and any `--min-gain` meant nothing.

## Options

| option | verdict |
|---|---|
| one number, that of the narrowest group | Not built. The wide groups' picks then cover only themselves, and are arbitrary |
| one number for the value, and each group's own for the picking | Not built. The picks would not maximise the reported value, and the recorded number would not repeat them |
| a number for every group, always | Not built. Every program that passes `request.threshold` on would break, also where one number is right |
| a number of its own for a group that the job's does not suit | Built. No golden subset changed, the one with 200 groups under `auto` included |

Idle picks, and topics with a pick, under `--balance --threshold auto` with ten picks a group:

| groups | 0.4.0 | a second sample of the usual size | of 32 MiB, as built |
|---|---|---|---|
| widths 1 and 0.05, 2,000 rows each | 9; 16 of 20 | 0; 20 | 0; 20 |
| the same with 100,000 and 100 rows | 9; 18 of 20 | 1; 19 | 1; 19 |
| four widths from 1 to 0.03 | 27; 30 of 40 | 0; 40 | 0; 40 |
| 200 widths, 200 rows each | 733; 1,691 of 2,000 | 77; 1,953 | 8; 1,995 |
| 2,000 widths, 50 rows each | 7,831; 16,938 of 20,000 | 592; 19,661 | 441; 19,737 |

What stays is mostly the error of `auto` on few rows: the group of 100 rows has the same number and the same idle pick in a job of its own, and the
200 groups have 4 idle picks in such jobs.

## Wrong guesses

- I first meant to round the numbers to powers of two, for fewer calls of the kernel. In many dimensions a fifth more distance is the step from covering nothing to
  covering all, so a threshold is judged by the share of probes that it covers, and is not rounded.
- With few probes that test can never fail: 1.5 / sqrt(8) is over a half. A group sixty times too narrow kept the job's number. Under 16 probes the ratio decides.
- I took four equal, narrow groups for a case that one number suits. Their shared number was 0.9634, which covers each whole, since the rule for piles of copies looks
  across groups. Each now gets its own, near 0.999.

## Costs

A group with its own number leaves the one native call for small groups, and is scored by a call of its own. Two groups cost nothing that shows. With 1,450 such groups,
a job on 100,000 rows went from 0.6 s to 11 s, half of it to measure them; later runs on a loaded machine took up to 20 s. That is why at most 2,048 groups are measured.
A number for each row in the native loops would remove the other half.

A later look, in CPU seconds on one thread, at 2,000 groups of 50 rows in 8 partitions, of which 1,405 got a number. Under one number the job takes 1.0 s.

| | measuring | picking | scoring | in all |
|---|---|---|---|---|
| as first built | 5.2 | 2.7 | 3.7 | 12.0 |
| a group's rows are taken from arrays, and not from Arrow tables | 5.1 | 3.0 | 0.9 | 9.3 |

The rest has no simple cure. Measuring is 2.5 ms of small NumPy calls for each group, none over a quarter of it, so all groups would have to go through `parameter._spacing` at once.
Measuring and picking are bounded by the 2,048 groups. Only scoring is repeated on each partition.

## Stored results

Release 0.4.0 refuses a request with a field that it does not know, and its coordinators read results during an upgrade. So the numbers are stored under a key of their own, and
the stored request keeps `auto`. An old reader then cannot take one number for all groups, and a purge drops the groups' names with that key.

## Groups that are too small to measure

Two rows cannot tell a threshold, and no rule on their distances closed [the last cases](bugs/auto-small-targets.md). But a threshold that is too low leaves picks idle, and their places were filled arbitrarily.
So we stopped mending the number, and let `cosine` break the ties (`jobs/select/groups/ties.py`). The value cannot fall, and one call serves all small groups.

| option | scenes with no pick, in the 17 tests on scenes |
|---|---|
| Fill only the idle picks' places | one each in two tests. The picks that did gain were two of one scene, each of which reached a little of another |
| **Take all of the group's picks by `cosine` if they cover as much, and else fill the idle places** | none |

This holds for a threshold that the user gives too, since a job must give the same picks when it is repeated with the numbers that `auto` found.
Under `rbf` no pick is idle, and a group with two sampled rows still keeps the job's gamma.
