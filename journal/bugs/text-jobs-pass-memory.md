# Jobs on documents passed `--memory`

- **Found by** a model testing the guards (`text-jobs-pass-memory`).
- **Showed** as 1.35 GB under 700M, for a job that asked for no text.
- **Cause.** A task copied every attribute, and its plan counted none.
- **Fix.** A task loads only the attributes that its job names, and asks the board for their size (`node/tasks/columns.py`).
- **Test.** `tests/operations/test_unfolding.py`.
- **Cost.** Tasks that read texts may wait for memory.
- **Tried.** Nothing that failed.
