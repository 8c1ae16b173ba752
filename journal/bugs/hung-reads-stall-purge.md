# One disk that hung in its reads stalled a purge

- **Found by** a tester of disk faults (a model).
- **Showed** as a purge that had not returned after 180 s, with the rows still on the sound disks too.
- **Causes.** A backup's file is known only by its name, so its holders are asked for its digest. Every holder was waited for, up to 60 s a file.
  And a node's deletes queued for the same four threads as its reads.
- **Fix.** The question ends once most of the holders agree, since the rest could not outvote them. Deletes have a thread of their own.
- **Test.** `tests/data/test_purge_ailing_disks.py`.
- **Cost.** One more thread in a node.
- **Later.** `status` still said Healthy. A node now reports a read that is 20 s overdue, and `status` names it (`test_a_node_reports_a_read_that_hangs`). Its copies still count, and are not made again elsewhere.
