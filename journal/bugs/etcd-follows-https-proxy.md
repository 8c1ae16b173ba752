# With a proxy in the environment, no catalog formed

- **Found by** a model reading the libraries (`etcd-follows-https-proxy`).
- **Showed** as thousands of `CONNECT`s at the proxy, and 503 from the coordinator.
- **Cause.** etcd sends Raft through `HTTPS_PROXY`, which the keeper passed on.
- **Fix.** Variables that end in `_proxy`, in either case, are withheld.
- **Test.** `tests/operations/test_etcd_admission.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
