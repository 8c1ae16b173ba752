# The finished system, tried as a new user and read as a new maintainer

A fresh clone with no etcd on `PATH`, then every command, the Python example and the curl example, on small and odd inputs.
Then each caveat in `docs/`, and the code. Times are from a 32-core box that other work kept at a load of 20 to 40.
`make demo` took 44 s, set-up included.

## Defaults that were not safe

| Found | Why it mattered | Now |
|---|---|---|
| `--exclude` with a list that matched nothing succeeded | IDs spelled differently (`1.jpg` for `1`) put the evaluation set into the subset. The command line printed a note, and Python nothing | Refused, showing an ID of the snapshot |
| `medoid up` in a checkout left `.medoid/` untracked | `git add .` would publish the secret and the authority's key. So would `medoid certs` | A folder that either one creates ignores itself |
| Any token could start any number of exports | Each holds a partition in a coordinator's memory | They draw on an allowance for each team, as request bodies already did |
| `delete` printed "deleted 4 IDs" for IDs that had never been there | A takedown with the wrong list looked done | It says what the count means, and when no snapshot holds any of them |

For `--exclude` there were three ways. A warning everywhere changes nothing for a script. Refusing any unmatched ID would
refuse the usual case, an evaluation set that only overlaps the collection. Refusing only a list with no match catches a
wrong spelling or a wrong file, but also a standing blocklist that rightly misses, and its owner would then drop the list
for good. Hence the refusal, with `--allow-unmatched-exclude` for that case. The matches are counted while scoring, so the
refusal comes at the end of the job. A list that is only partly misspelled still passes, and `excluded` shows it.

A true count for `delete` would need a seal and a search before each one, so only the wording changed.

## Caveats that stay

- A collection made in Python with no `expected_rows` has one partition. Its results are right, but one node does the work.
  More by default would break the match with `medoid.select` on small inputs. `collection copy` is the way out.
- `--where "x = 0.3"` misses a float32 0.3, since the stored value is compared exactly. Its original type is not kept.
- A deleted row's bytes stay until its partition is merged. No later snapshot can read them.

## The code

| Looked for | Found |
|---|---|
| Imports against the layers | None. But `_native` and `__main__` were in no layer, and a new package would have gone unchecked; the rule is now exhaustive |
| Files with two jobs | The driver, at about 390 lines, also held its records and its rule for stragglers. They are now `state.py` and `stragglers.py`. The 300 lines left share one state, and were not cut further |
| Logic written twice | The admin's commands had their own tables, times and `--json`. Options were stacked in three ways, and routes declared in two. The event loop's tools lay in four files |
| Dead code | The job kind `lookup`, and `PartitionRef.key`. vulture saw neither, since both names are in use elsewhere |
| Lines that the formatter had folded badly | About 45, now with named parts |

Left as they are:

- `changed`, in a layout and a manifest, has no reader now. It is part of the stored format.
- There are two `digest_of` functions. One sorts keys and one does not, and the second seals backups, so it cannot change.
- `coordinator/data/cache.py` is a weighted LRU in 30 lines. It also shares loads in flight and keeps an oversized value,
  which a library's cache would need as many lines around it to do.

## The test suite

| Run | Tests | Time |
|---|---|---|
| As found, 8 workers | 956 passed | 430 s; the tests' own times add up to 1,898 s |
| Slow files first | 960 passed, 1 failed | 272 s |
| After the fix below, on a fresh clone at 010660f | 961 passed; the network cuts skipped, as `nft` was not on `PATH` | 256 s, and 277 s with set-up |
| Four slow files on 2 cores | 22 passed | 476 s |

pytest-xdist deals out the files with the most tests first. So the fault tests, one to a file, started last: 97% of the
suite was over in under half of the time. The 2-core sample took about a tenth longer than the same files on the whole
box, which suggests 35 to 45 minutes for everything there. That was not run.

`make test` begins with the linters, and on the first fresh clone a few long lines kept every test from running. It now
goes on to the tests, and fails at the end. The times above are without the linters.

**The failure was the test's.** It kills three of four nodes and expects a refusal that names a partition. The manifest has
three copies too, and can be on just those nodes. The job's coordinator, seeing three machines silent, offers the job to
another, which may never have read the manifest and then names that instead. The job was refused either way. Every
coordinator now reads the snapshot before the kill, and the assertion is as it was.
