# Purges queued with no bound

**Found by** a tester (a model).

**How it showed.** With one purge every 1.5 s beside backups, and no fault, their time grew from 47 to 187 s. After 270 s, 54 of 100 had ended.

**Cause.** Each purge rewrote the collection and every backup by itself, and its new files had to be searched by all the others. So a round took longer with each purge that waited.

**Fix.** Up to 50 purges of a collection take a step together. Each still looks, counts, retires and erases results by itself, with one shared reading of the backups.
Then their IDs are joined in one table, with the last epoch through which each ID goes, so a file is written once and a backup mended once.
The joined table is searched again, since two purges may name the same row, and a backup must count it once.

**What must not be shared.** A file can be in several layouts, and is written once for all. So purges go together only if they may change the same layouts:
with the same scope, and the same backups out of reach. After a failed rewrite each goes alone for a round, and a wave begins with the smallest purge's files. Thus none waits for another.

**Test.** tests/data/test_purge_pace.py.

**Cost.** One more search of the tablets that are rewritten. Nodes of 0.5.0 know only one epoch for a whole table, so nothing is shared until an upgrade is finished.
