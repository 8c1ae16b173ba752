# A box passed `--memory` now and then

- **Found by** a run of all tests on a busy machine. `test_the_nodes_of_a_box_stay_within_its_memory` saw 848 MiB under `--memory 768M`, where it allows 845.
- **Showed** again once in 16 runs of the same scene, four at a time on nine cores: 867 MiB. Each sample noted the board's rows beside each node's anonymous and mapped memory.
- **First cause.** A seal asked for six times its size, and the box used eleven times. Its inputs are sent by other nodes, and its two replicas are received and joined
  there, and none of that asks for room. With eight seals at once, every node does it for the others.
- **Second cause.** The scans of `lookup`, `census` and `draw` stated one copy of the partition. With several segments a task has two, one mapped and one gathered.
  Ten tasks that stated 31 MB each took the box to 827 MiB, of which 242 were mapped.
- **Fix.** A seal asks for five more times its size, up to the 16 MiB above which a replica goes straight to disk. The three scans state two copies, as scoring and the leaves do.

  | | runs | peaks, MiB |
  |---|---|---|
  | before | 16 | 696 to 867 |
  | a seal asks for eight times | 12 | 719 to 821, all in the scans or the last seal |
  | and the scans for two copies | 24 | 662 to 824; the two highest in the last seal |
  | and a seal for eleven times | 16 | 668 to 803 |

- **Cost.** Where memory is short, fewer small seals and scans run at once. That was not timed.
- **Not chosen.** Leaving mapped pages out of the test, since the kernel can take them back. The manual states its figures as PSS, which counts them.
- **Still open.** The board fills the box up to `--memory` by estimates, so the peak still passes it by up to 5%.
