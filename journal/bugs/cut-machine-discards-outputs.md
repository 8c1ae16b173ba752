# A machine that could not reach the other nodes made the driver throw away sound outputs, again and again

- **Found by** a model testing the core (`cut-machine-discards-outputs`).
- **Showed** as a job that was refused after 120 s, or took six times as long, while one machine answered coordinators but could not call nodes.
- **Cause.** A failed pull always blamed the holder. The reader rested for at most 5 s, which had passed by the time its inputs were made again, so it ran on the
  same machine. The fault tests' tasks take milliseconds.
- **Fix.** A reader that has reached no other machine, or is in trouble again, moves off its machine, and the outputs stay until a second machine fails to pull them.
  An output that is given up is made on another machine than its holder's. Both are preferences, so a task with nowhere else to run still runs there.
- **Test.** `tests/coordinator/test_cut_machines.py`: each of four machines cut in four ways, with tasks of 30 s.
- **Cost.** A lone output that a restarted node has lost takes one more failed pull before it is made again.
