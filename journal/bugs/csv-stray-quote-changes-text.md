# CSV cells lost quotes, or a line feed

- **Found by** a model checking public reports of other tools' bugs (`csv-stray-quote-changes-text`, `csv-crlf-at-block-end`).
- **Showed** as `Blue sky.jpg` for `"Blue" sky.jpg`, and a byte lost at each 4 MiB.
- **Cause.** Arrow joins what follows a closing quote to the cell, and drops a line feed at the start of a block.
- **Fix.** `readers/csv_blocks.py` cuts whole rows by CSV's grammar, refuses such a quote, and hands Arrow one block at a time.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** 100,000 rows of 64 values, every cell quoted, take 2.4 s of CPU, from 1.3. Other CSV is as before (one run each).
- **Since.** A file with tabs is now read as one that quotes nothing ([what-files-hold](../what-files-hold.md)).
