# An import went into the annotation of a dropped collection

- **Found by** a model testing annotations.
- **Showed** as a successful `import quality --annotates images` after `images` had been dropped and made again. It replaced the old entries, and no job could read the new ones.
- **Cause.** The importer compared the parent's name.
- **Fix.** It compares the uid, which a collection's info now has as `annotates_uid`.
- **Test.** `tests/cluster/test_annotations.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
