# Under load, `status` never finished

- **Found by** a run of the whole suite on a box whose load reached 400.
- **How it showed.** All processes were up and took writes, but for 300 s `status` said "part of the status could not be read: timed out".
- **Cause,** from reading the code. Each check was cancelled after 8 s. That of the copies takes a few dozen trips to etcd in a row, so once a trip takes a few tenths of a second, every call threw its work away and the next began again.
- **Fix.** No caller cancels a look (`coordinator/looks.py`). A caller waits 8 s for one that begins after its call. Failing that, it gets the last one that came too late, with a note of its age.
  That holds for a minute, and only if no `status` since that look began has seen other nodes, disks or outages.
- **Not chosen:** a longer wait. Clients of 0.5.0 give up after 15 s, and any figure is too short for some load.
- **A side effect.** A hung disk had been recognised by the cancellation. It is now recognised by an inventory that times out while the node answers pings.
- **Test.** `test_a_check_that_always_outlasts_the_patience_is_still_heard`.
- **Cost.** On a cluster that slow, a call can be a look behind.

## The first call

The first fix had not been seen to work on a cluster. With 0.2 s added to each sync of every etcd member, a look took half a minute. The fourth call and the later ones were healthy, so the minutes were gone.
But the first three exited 3 on a sound cluster, and said that it needed a person.

- **Fix.** A look that is still under way is no verdict. `medoid status` and `Client.status()` ask again, for up to two minutes. At first they did so only if nothing else was wrong, which hid missing copies and purges while a node was down. It no longer counts as needing a person.
  Reads that do not depend on each other now share their trips to etcd.
- **Test.** `test_one_call_of_status_gets_the_verdict_of_a_slow_check`.
- **What is left.** One call over HTTP can still say "timed out", unless it has `wait`. With 0.45 s for each sync the catalog is called silent, and inserts failed then too.
