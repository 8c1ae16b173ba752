# A list of IDs that was replaced while it was read lost IDs of both versions

- **Found by** a model testing the clients (`list-replaced-while-read`).
- **Showed** as excluded rows among the picks, when a remote list was published again between two requests.
- **Cause.** Only files of rows were checked for a change.
- **Fix.** So is each file of IDs, once it is read, unless its size was unknown.
- **Test.** `tests/readers/test_web_files.py`.
- **Cost.** One more request for each remote list.
