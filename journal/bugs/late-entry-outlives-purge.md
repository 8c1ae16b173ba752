# A late insert into an annotation brought a purged ID back

- **Found by** a tester of the core (a model).
- **Showed** as entries that named a purged row, after the purge was done. Their insert had been given up before it.
- **Cause.** A late write was refused only if its own IDs had been written in its own collection. A purge wrote nothing to an annotation in which it found nothing.
- **Fix.** Before its last search of an annotation, a purge passes that annotation's write leader as a write of every ID. An earlier request has then landed, and is found, or gets 412.
- **Test.** `test_a_late_entry_does_not_bring_a_purged_id_back`, in `tests/data/test_late_drops.py`.
- **Cost.** One more transaction for each annotation of a purge. It waits for any write that has been told to ask anew, and writes that cross it are sent twice.
