# `catalog abandon` left automatic backups without a word

- **Found by** a tester of the operator's tools (a model).
- **Showed** as exit 0, with the lost catalog's backups still in the recovery location, after the machines had been given new credentials.
- **Cause.** A folder that lacks the present secret's signature is passed over, and so is one that is not mounted.
- **Fix.** The reply and the command name the folder that was left.
- **Not chosen.** Emptying it. A disk with stray files from a cluster that shares the location looks just the same, and that cluster would lose its backups and its roll.
- **Test.** `tests/data/test_generations.py`: `test_abandoning_leaves_the_folder_of_another_cluster_alone`.
- **Cost.** None.
