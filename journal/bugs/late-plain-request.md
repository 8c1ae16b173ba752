# A late request over HTTP acted on a later collection of its name

- **Found by** models testing faults (`late-plain-request`) and storage (`late-drop`).
- **Showed** as rows deleted from, or a drop of, a collection that was made while the request waited at a paused coordinator.
- **Cause.** Without `Medoid-Collection` the name was looked up on arrival, and no compare tied the collection to `Medoid-Request`.
- **Fix.** Every change finds its collection through `http/meaning.py`. With `Medoid-Request`, one that was created after that moment gets 412. With
  neither header the request is ambiguous if the name was ever dropped, and gets 412 with the header to send. A drop marks its name for good in one of
  65,536 buckets.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** A plain change reads etcd once more. Plain HTTP programs that use a name again must send `Medoid-Collection`. Once two dropped names share
  a bucket, so must those of any other name in it. The client of 0.1.0 sends neither header, so it cannot change a collection under such a name; the check of the upgrade from that release showed this.
- **Tried.** Requiring the header on every call was not built: it would break every plain program, where only names that are used again are in doubt.
