# The URL of `--recovery` was not decoded

- **Found by** a reader of the code (a model), as a sibling of the same mistake in other URLs.
- **How it showed.** `file:///mnt/my%20share` made a folder named `my%20share` beside the mount. An SFTP password with `%40` was sent as it stood.
- **Cause.** The prefix was only cut off, and fsspec decodes nothing.
- **Fix.** The path, user and password of a `file`, `sftp`, `ssh`, `ftp` or `smb` URL are decoded once. A plain path and a bucket's key stay as they are.
- **Test.** `test_a_url_is_decoded_once_and_a_path_or_a_key_never`.
- **Cost.** A cluster that has used such a URL no longer finds its folder, and `status` says so. Write each `%` as `%25`, or move the folder.
