# A keeper's account missed a delete, and stayed wrong (closed)

- **Found by** a reviewer (a model), with a script on a lone etcd.
- **Showed** as an account that fitted no sound member, so its keeper could not vouch for a woken member's copy. No answer was wrong, but the catalog would have waited for the third member.
- **Cause.** etcd 3.4.23 accepts a watch from the revision to which it was compacted, and drops that revision's deletes. The account resumed from just there, and nothing ever checked it again.
- **Fix.** A watch starts at the last revision that the account has, and passes over its events. If that one is compacted away, etcd ends the watch and the account starts anew.
  A slow watcher can meet the same gap in the middle of its stream. So the account is also compared with its member's records every 30 s, or less often if that takes over 1% of the time. It starts anew if a second member agrees against it.
- **Not chosen.** Starting anew whenever its own member disagrees. That member's damage is what the account exists to outlast.
- **The same kind elsewhere**, by reading. A `Mirror` uses the other watch, and counts its keys after each replay, so a dropped delete makes it scan again.
  A node's inventory is a difference from the very version that the steward names, and is sent whole otherwise. The members are scanned again after any removal.
- **Tests.** `tests/catalog/test_accounts.py`.
- **Cost.** One read of the member's records for each check. It was not measured on a large catalog.
