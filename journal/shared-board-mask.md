# A mask in shared memory corrupted the heap

With 800 nodes on one box, one to three died in each of five imports, with messages from glibc such as "invalid next size (unsorted)". One crashed in uvloop's callback for a closed handle.

## Wrong guesses

The deaths began to show after the reading process and the two hops were added, so those were suspected. So were a collection of uvloop's handles in another thread, and pages zeroed by `malloc_trim` or the kernel.
9,000 calls to a reading process and 13,000 under TLS, most of them cancelled, ran clean under Python's debug allocator. So did 1,000 small seals under glibc's.

## What found it

A whole core, in a folder of its own, and a walk over the heap's chunks in gdb. The last sound chunk had room for 132 words of 16 bits and held 133, all over 32,767: ephemeral ports.

`Board._dispatch` picked the ports of the nodes with spare memory by a boolean mask, and the mask was a view of the file that all nodes map. NumPy counts a mask, allocates, and then copies by the mask again.
A node that set its flag in between made it write past the array. That line runs only when a box with several nodes is short of memory, and has been there since release 0.2.0.

## The fix

The mask is copied first. Every other mask on the board is computed, and so is private. The only other mapped files are immutable.
tests/node/test_shared_board.py failed three times of three without the copy. One more import on 800 nodes then lost none, and ended after 136 s.
