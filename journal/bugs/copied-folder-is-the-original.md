# Commands in a copy of a cluster's folder acted on the original

- **Found by** a model testing the operator's tools (`copied-folder-is-the-original`).
- **Showed** as `up` saying Ready with none of its processes running, and a drop that hit the original.
- **Cause.** The copy has the same ports and secret, and nothing asked whose process answered.
- **Fix.** `up` starts nothing while another process has one of the ports. Other commands refuse if none of the folder's coordinators runs and something listens on their ports.
- **Test.** `tests/operations/test_cluster_folder.py`.
- **Cost.** `up` takes 10 s to report a port that is taken. A copy and its original cannot be up together.
