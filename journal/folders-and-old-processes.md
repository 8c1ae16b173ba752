# A folder for each subject, and only the last release beside this one

**The problem.** The coordinator's `data/` had 58 files and `steward/` 44, purges were mentioned in 100 files, and `jobs/` had 45 files at its top. Of 47 calls of the upgrade gate, 24 used its default,
the current release, so raising `RELEASE` would have shut them again during every upgrade.

## The moves

About 150 files moved by a script that rewrote imports, and the linter's layers were then made to hold. Five imports pointed up, and their names moved down. Two guesses were wrong:

- `strata.py` and the groups' objectives looked like parts of scoring and of `select`. The imports showed that `auto`, the lookups and scoring all read them, so they are in `jobs/shares/`.
  For the same reason the options' stages are in `jobs/options/`, below scoring, and not inside `select/`.
- The whole of `catalog/member/` did not belong to the keeper. Its addresses, roster, notice and witness are about the catalog's own records, and stay. The process is in `keeper/`.

The circle in `readers/` was one class, `ReadOptions`, which now has a file of its own.

## The deletions

555 lines of source went and 229 came, in 76 files. `to=` is now required at every gate.

- The gates had hidden a race. A coordinator served while it looked for processes that were too old. Without the gates it could have written something that they misread, so it now answers only pings and `status` until that look has ended.
- Work that 0.5.0 accepted has no token on record, and every revocation used to search for it. It is now cancelled once, before the earlier release is shut out. That also replaced the search through a request's spellings for a hidden `auto`.
- Three fields stay on the wire though this release ignores them, since a node of 0.6.0 would fall back on the behaviour of 0.4.0 or 0.5.0 without them: `Shape.states_kind`, `Examine.is_upgraded` and `Seal.partition`.
- The records that keep an earlier coordinator out stay, because one may be started by mistake.

Tests of the deleted paths went with them: those of nodes and coordinators of 0.4.0 as witnesses, of asking nodes for their release, of drains and batches beside 0.3.0 and 0.4.0, and of jobs that 0.2.0 left.
Tests of *data* from those releases stay, and now write it themselves.
