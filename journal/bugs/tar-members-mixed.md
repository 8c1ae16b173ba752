# Shards in a tar archive were stored with each other's bytes

- **Found by** a model checking public reports of other tools' bugs (`tar-members-mixed`).
- **Showed** as thousands of wrong vectors, with exit 0.
- **Cause.** fsspec's tar members share one file position, and eight threads read them.
- **Fix.** Each call on a file has its filesystem to itself, unless the protocol is known to be safe (HTTP, S3, GCS, Azure, Hugging Face). That covers
  FTP and SFTP too, which were not run.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** Archives and such protocols are read one call at a time.
