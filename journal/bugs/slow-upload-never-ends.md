# An upload of over 30 s never got through

- **Found by** a model testing what the code assumes of libraries (`slow-upload-never-ends`).
- **Showed** as "no coordinator answered" for 15 MB at 250 KB/s.
- **Cause.** The body went to one `sendall`, whose time-out is a total.
- **Fix.** It is sent in slices of 256 KiB.
- **Test.** `tests/client/test_transport.py`, on an upload that keeps moving.
- **Cost.** Not measured: four calls for each MiB.
