# Tasks on one machine chose the same port

- **Found by** a model testing `medoid run` and the chart.
- **Showed** in 37 of 300 trials of the choice alone, with 64 tasks. A node or a server of the first task would then never listen.
- **Cause.** A port was tested when it was chosen, and opened seconds later. The test also saw only loopback.
- **Fix.** A task holds the UDP ports of the same numbers for as long as it runs, and tests all addresses. A restarted node keeps its port. A lock file would not have served other users' runs.
- **Test.** `tests/operations/test_run.py`.
