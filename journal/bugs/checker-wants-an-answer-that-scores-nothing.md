# The checker wanted an answer where no subset scores

**Found by** a whole run of CI, in the fault test on borrowed machines. A job was balanced by `day`, with the candidates `day < 15` and a target within `day >= 100`. So no group had both, and it was refused because "the picks score 0".

**Cause.** That refusal is right, and the checker also rejects any answer with the value 0. But it allowed the refusal only if the barren groups were due all the picks, and a group with no row that counts is due none.
The workload draws such a request only now and then.

**Fix.** If no group can score at all, the checker takes that refusal as due. The recorded history then passes. The product, and the test's limits, timing, workload and seed, are unchanged.
