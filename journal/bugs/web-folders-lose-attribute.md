# Over HTTP, a folder such as `split=test` gave no attribute

- **Found by** a model testing the clients (`web-folders-lose-attribute`).
- **Showed** as rows with no `split`, which filters then missed, and as "no file" for the pattern `split=*`.
- **Cause.** A server's listing spells the folder `split%3Dtest`, and links were taken as spelled.
- **Fix.** A web path is unquoted once before it is matched, ordered, or read for attributes. A file's name in `--id-from-path` keeps the URL's spelling,
  so that a file which 0.3.0 imported gets the same IDs again.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** Files whose links have quoted characters may come in another order than in 0.3.0: the one that they have on a disk.
