# A coordinator of 0.3.0 is not kept out of an upgraded cluster (open)

- **Found by** a model checking the upgrade from 0.3.0. It has no script.
- **Shows** as a coordinator of 0.3.0 that starts on format 4 and says Healthy, and as a drain that returns early if it is watched through one, beside or after 0.4.0.
- **Cause.** It does not know the record of the least release (see `old-node-joins-upgraded-cluster`), nor that a drain now waits for writes under way.
- **Test.** None: it needs a build of 0.3.0.
- **Tried.** No fix.
