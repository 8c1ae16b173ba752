# An outside check of early picks, teams, indexes and overlapping epochs

A tester (a model) who wrote none of them listed what the manual promises of these features, and held clients' records against that, on two cores.
The three faults that it found came from reading and from odd requests. None came from a failing machine, and no row was lost or wrong.

| Promise | How it was tried | Outcome |
|---|---|---|
| Early picks are the result's | 35 kinds of request with the last task held back, simulated. 18 jobs by pools or with 32 roots, whose driver's machine was killed, paused or cut off in a given stage. 176 jobs of the two runs below | Never other IDs. But [picks that score 0](bugs/early-picks-that-score-nothing.md) were given and then refused |
| An adopted job gives the same answer | The same 18 jobs, against a calm run. In some the machine came back meanwhile | The same IDs and value |
| An index never changes an answer | 14 simulated histories of 14 steps: inserts, replacements, deletes, purges, splits, changed annotations, restarts, and bits flipped under an index. After each step a filter ran three times, on a new or an old snapshot, against a model's rows and vectors | Held, over 892 reads by an index. [A dead node kept its room](bugs/dead-node-keeps-room-for-indexes.md) |
| An import takes effect once and whole | 14 simulated imports of 36 overlapping parts, sent all at once and some twice, in epochs of two batches. Each met four of: kills, pauses, cuts, deletes, inserts and purges | Every row and vector was the model's, over 182 overlapped epochs |
| An expired token is refused | Five routes on three coordinators, and after a restore, on real processes | Held. A revoked one that had not expired stayed revoked |
| A team's settings last | A rolling upgrade from 0.6.0, then a backup, a lost catalog and a restore | The share and the disk came back, and the disk still refused an import. A team over its disk could still select, delete and drop |
| Only floods of new collections are slowed | 100 calls for one name | [They were slowed too](bugs/brake-counts-existing-collections.md) |

Two runs of `tests.faults.campaign --wide --rivals` (seeds 13 and 16) had no violation. For them alone, a stage's epochs held one batch, and every waiting user also asked for the picks.
They are small: 20 faults, 904 inserts, 137 selections, 27 reads by an index and 18 overlapped epochs, all of those in the first run.

## Not checked

- Wrong clocks. A token expires by each coordinator's own date, as the manual says.
- A token that expires during a download or a client's import, and a team's disk against an import by the nodes.
- Whether shares and priorities give the stated parts of the cores.
- Early picks by challengers. Every such job here kept them back until it was scored.

Beside 0.6.0, a new client's `picks()`, `priority` or `team set` fails if it reaches an earlier coordinator. The manual says to upgrade clients last.
