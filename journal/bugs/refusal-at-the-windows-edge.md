# A late copy of a request got 404 after the first had got 200

- **Found by** a model checking recorded histories, once, with no script.
- **Showed** at the very end of the request window.
- **Cause.** The window was checked on arrival. A copy could then outlast the first answer, and record its own.
- **Fix.** Recording a refusal compares the horizon too. Past it the copy gets 412.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
