# The tests that were loosened before 0.5.0

A review of 0.5.0 listed changes that may have weakened a test. A developer (a model) who had not made them read each.

| Change | Finding |
|---|---|
| Another seed, and no dead machines, in `test_racks_and_corpus.py` | It was weaker. The first case is back beside the second |
| `power_cut` excuses "no coordinator answered" | It excuses only calls that end while no port is open, and it gained a limit on the time to serve again. It stays |
| A score may differ by one unit in the last place after an upgrade | It must now also equal the run in process to the bit. It stays |
| The rolling upgrade starts only from the last release | Earlier ones are refused by design, and a check shows that. It now rolls from 0.4.0 and 0.5.0 |
| An old coordinator's `status` need not name the format | That is the old release's own code. Its requests must still name it |
| The nodes of a box may take 1.1 times their `--memory` | It is as loose as it was. Files in transit do not wait for memory, as the page on limits says |

Six old bugs can no longer be shown as they first were, since their fixes refuse the scene. These tests stand for them. They were matched by their names and journal entries, and were not run against the old code.

| Bug | Test |
|---|---|
| [A drain outran a seal](bugs/drain-outruns-seal.md) | `test_a_node_is_not_drained_while_a_file_for_it_can_be_committed` |
| [A delete wedged a collection](bugs/delete-wedges-collection.md) | `test_a_delete_takes_room_for_its_keys_only` |
| [Tokens queued for a cut-off etcd](bugs/token-queue-hang.md) | `test_a_queue_waits_for_etcd_once` |
| New nodes hid a purge | `test_a_restore_is_refused_while_only_silent_new_machines_know_of_a_purge` |
| [An old disk undid a purge](bugs/old-disk-undoes-purge.md) | `test_old_disks_bring_no_purged_row_back_and_the_restore_waits_for_the_mended_files` |
| [A coordinator outlived its catalog](bugs/outliving-coordinator-blocks-steward.md) | `test_a_coordinator_that_outlives_its_catalog_ends_and_writes_nothing` |

## The release checks, on their first run against 0.5.0

Six of twenty failed. One was a true break: a fix had put a new parameter in the middle of `Collection.delete_during`, and it is now the last.
Two ran an example that needs an annotation and a bucket, and now make the annotation by the manual and export to a folder.
Two expected words that the old coordinators do not say. The last now passes over `may_miss_purges`, a field of a reply that no page described, and whose successor the changelog names.
A second reader (a model) found two of these edits weaker. The check of old coordinators names the format again, and looks for it in their logs. The rolling upgrade from 0.5.0 now also purges through a new coordinator.
