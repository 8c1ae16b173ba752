# A folder of over 10,000 files could not grow

- **Found by** a tester (a model).
- **Showed** as "an earlier import made the IDs march/NEW/*", for a name that no import had had.
- **Cause.** Past 10,000 files, an import claimed every name under its prefix, with one digest of them all.
- **Fix.** Each file is claimed, in pages of 10,000. A wide claim from 0.7.0 no longer speaks for a name: the rows are searched instead. If the same files are imported again, their digest matches it, and they get claims of their own.
- **Tests.** The last three in `tests/client/test_unfinished_claims.py`.
- **Cost.** About 45 bytes of the catalog for each file, and a request of up to 128 MiB. Pages are of format 8, so until an upgrade is finished such an import still makes a wide claim. A file under a wide claim that is read again in other company needs `--replace` once, since nothing recorded its content.
