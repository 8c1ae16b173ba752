# A location cannot be revoked by its listed URL

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as exit 2, for a folder with `%20` in its name.
- **Cause.** URLs are decoded on the way in, and not encoded on the way out.
- **Open.** No fix has been tried, and there is no test yet.
