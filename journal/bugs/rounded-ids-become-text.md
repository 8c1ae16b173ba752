# IDs that pandas had rounded were taken as text

- **Found by** a model checking public reports of other tools' bugs (`rounded-ids-become-text`).
- **Showed** as picks such as `1.6105216041436938e+18`.
- **Cause.** Only a spreadsheet's `E+` was known.
- **Fix.** Every spelling of a large float is refused as an ID, in CSV, JSON and lists.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
