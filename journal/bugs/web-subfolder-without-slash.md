# A pattern over HTTP left out folders that were linked without a slash

- **Found by** a model testing the clients (`web-subfolder-without-slash`).
- **Showed** as 100 of 300 rows from aiohttp's file server, with exit 0.
- **Cause.** Only a link that ended in a slash was a folder.
- **Fix.** So is one whose text does. If the pattern could lead through any other name without an ending, the server is asked: a folder answers with a page, with and without the slash.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** A request for each such name. On a server that answers any name, one that gives a page is refused. A folder named like a file, such as `a.b`, still needs one of the slashes.
