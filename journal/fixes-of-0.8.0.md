# The fixes of 0.8.0

Testers of 0.7.0 (models) had left 84 scripts that showed a loss, a leak or a wrong answer. Those were grouped by cause, and each cause had one owner. [The index](README.md) names each one's entry, and [bugs/](bugs/) has each bug.

## Loading is no slower

`python -m bench.importing --gigabytes 2 --nodes 16`, on 32 idle cores of an AMD EPYC, at `fe6f8802` and `4d747ecb` in turns. The seconds are until a snapshot is ready.

| | 0.7.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| Six clients | 16.0, 17.3, 16.4 | 15.2, 16.5, 17.3 | 1.01 |
| The nodes, from 16 folders | 15.6, 16.6, 16.8 | 15.9, 16.5, 18.3 | 0.99 |

In the simulator a tiny import takes 20 to 30 ms longer, since its turn now passes the write leader.
