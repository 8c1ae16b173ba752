# An annotation could make another user's client read and upload any file

**Found by** a tester (a model), before the release.

**How it showed.** By reading. A match sent over HTTP could give any path or URL as its files. `match --update` by anyone else opened that, even before the cluster refused another team, and a teammate's client uploaded the vectors. Every team could also see the path, and with it a secret that is part of a URL's path.

**Cause.** The annotation stored the path and the options for reading, and the client trusted them.

**Fix.** The path stays in a note in the user's own folder, and the annotation has only the note's random name. A note is found by that name together with the annotation's and the parent's uid, so copying the name gains nothing. Always asking for `--against` would have been simpler, but an update is meant to take its options from the first job. Showing the path only to the token that saved it fails where users share a token. Uploading only if the digest fits still reads the file, and refuses a test set that has grown.

**Test.** In tests/cluster/test_updates.py, `test_no_path_reaches_the_cluster_and_no_annotation_names_a_users_files`.

**What is left.** Notes are never deleted. Each is about 150 bytes, and only a job that is given `--against` writes one.
