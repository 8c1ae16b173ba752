# A conflict ended an export, and a store without conditional writes gave no cause

- **Found by** a tester of stores (a model), with a stand-in for S3.
- **Showed** as exit 2 after one `409 ConditionalRequestConflict`, and as "a header you provided implies functionality that is not implemented" on a store that answers `If-None-Match` with 501.
- **Cause.** S3's reference says to retry after that 409, but neither botocore nor s3fs does. Exports and the recovery location each made the conditional write themselves.
- **Fix.** Both go through `storage/conditional.py`. It sends the whole object up to six times within about 3 s, then reports an outage, and it names conditional writes after a 501.
- **Test.** tests/storage/test_conditional.py, for both writers, through s3fs.
- **Not chosen.** Adding 409 to `may_pass`: other 409s are for good, such as Azure's for a name that is taken, and a client's export would still have ended. Falling back to a check and then a write: two exports could then overwrite each other's files, which the manual rules out.
- **A limit.** A store that ignores the header is not noticed. The manual states the need.
