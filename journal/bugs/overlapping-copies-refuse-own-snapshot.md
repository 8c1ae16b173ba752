# Overlapping copies of a request were refused for the snapshot that it had made

- **Found by** a model testing the latest fixes (`overlapping-copies-refuse-own-snapshot`). It is in 0.3.0 too.
- **Showed** as 409 "exists already" for all three copies, in 23 of 30 requests with `Medoid-Request` and no `request_id`.
- **Cause.** Each copy drew its own `request_id`, so one took the other's snapshot for a stranger's. Its refusal was on record first, and stood for all.
- **Fix.** Without a `request_id`, the digest under which the request's answer is kept serves as one. Creating a collection drew one in the same way, and has the same fix.
- **Test.** `tests/data/test_long_answers.py`. Its case for collections did not fail before the fix, as that race is much shorter.
- **Cost.** None. A copy that reaches a coordinator of 0.3.0 still draws its own.
