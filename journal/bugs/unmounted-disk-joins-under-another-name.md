# A machine that booted unmounted joined under another name

- **Found by** a tester of the fixes to departed disks (a model).
- **Showed** as rows under a bare mount point, in a healthy cluster.
- **Cause.** A new machine takes its unique name if its label is refused, unless the cluster knows it by its address. A removed node, or one that a restore expects, was not known so. Nothing was on record against the unique name.
- **Fix.** A machine also keeps the name of a departed or silent node of its label whose mount point it lies under. It is then refused under that name, and `status` says why.
- **Test.** `test_a_machine_that_boots_unmounted_gets_no_other_name`, in `tests/operations/test_departed_disks.py`.
- **Cost.** A machine's first start lists the departed disks. Another machine with the same host name and path, and no disk there, needs `--name` while the first is away.
