# `medoid top` hung while etcd had no majority

- **Found by** a model testing `top` under faults.
- **Showed** with two members paused: `/v1/top` gave 503 after 12 s, the client asked again, and nothing was printed in 40 s.
- **Cause.** It read the coordinators and the jobs from the catalog with no limit and no other source.
- **Fix.** As `status` does, it gives the catalog 4 s, and then shows the machines and what the last known coordinators say, with the reason. A coordinator that has never been asked for `top` knows only itself.
- **Left as it is.** A team's token cannot be checked then, so Prometheus' scrapes fail too. The alert for that, `MedoidSilent`, now names etcd among the causes.
- **Test.** `tests/operations/test_top.py`.
