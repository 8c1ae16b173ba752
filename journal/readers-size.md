# What the readers' lines pay for

*The changes in this entry are not in the product, apart from fixes of bugs. [shelved-work.md](shelved-work.md) says where they are.*

The aim was fewer lines than the 3,835 of release 0.4.0, counted by `wc -l` over the package. It is missed: there are about 5,100.

## What could go without any behaviour

| change | why it was there |
|---|---|
| An annotation's files are read by the `Recipe` of rows | They had their own copy of the choice of columns, the cutting into batches, the bad rows and the fingerprint |
| A reader's facts are declared once, and the message to other machines is made from them | Two lists of 22 names, and a test that they agreed |
| One rule for named shards | Counting from 0, dates and versions each had an expression and a step |

That gave back about 70 lines. The fixes of the same days took them again: cut streams, counted folders, and keeping the IDs of text from its first pass.
A search for names that nothing uses found none.

## What each part costs

| part | 0.4.0 | now | what would go with it |
|---|---|---|---|
| Reading on the nodes (`confinement`, `headers`, `orders`, `questions`, `read_ahead`) | 0 | 410 | Imports by the nodes, and the guard on where they read |
| `known`, `entries`, `outdated` | 0 | 155 | `--skip-known`, annotations' files, and `--replace`, whose code was in the importer |
| Repeated IDs | 0 | 114 | Shards that restart their IDs would lose rows with exit 0 |
| Web servers | 105 | 303 | Retries, mirrors, servers without ranges, and listings of several pages |
| Which files are rows (`layout`, `folders`, `formats`) | 572 | 735 | Mixed folders, paired metadata, and the refusal of versions, missing shards and logged tables |
| From shards to batches | 655 | 881 | One schema for all files, resuming, and the same batches on any machine |
| Paths, patterns and archives | 644 | 647 | |
| CSV | 604 | 607 | |
| JSON | 414 | 423 | |
| Arrays and lists | 409 | 409 | |
| Parquet and Arrow | 263 | 237 | |
| Lists of IDs | 169 | 183 | |

The formats themselves have not grown. The first two rows are 565 lines that 0.4.0's readers had no use for, and without them there would still be 700 too many.
To reach the aim, a quarter of the package would have to go: for instance all reading on the nodes, all web servers, and CSV. Each is documented.
Moving the first two rows to other packages would change only the count, and was not done. [The second look](readers-second-look.md) weighs smaller redesigns, which add up to about 200 lines.
