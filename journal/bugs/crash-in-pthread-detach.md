# A native loop could crash its process as it started a thread

- **Found by** one run of all the tests, in which a worker died of a segmentation fault inside the exact pass.
- **Wrong guess.** We suspected a read past a buffer by AMX, whose loads no sanitizer sees. But the test passed with a guard page after every allocation, and so did 4,284 replays of its calls with random bytes in fresh memory.
- **Cause.** `parallel` started each helper with `std::thread(...).detach()`, and a helper that finds no work ends at once. glibc 2.36's `pthread_detach` marks the thread as detached, and then reads its descriptor again.
  If the caller loses its core between those two instructions, the thread can end and unmap its stack, which holds the descriptor. [oneTBB has met the same crash.](https://github.com/uxlfoundation/oneTBB/issues/1758)
- **Shown** by a timer whose handler sleeps for 5 ms whenever it interrupts `pthread_detach`, with glibc's cache of stacks turned off. One of three processes crashed within 20 s, at just that instruction. Without the timer, 480,000 calls did not.
  The first crash left no native stack, so that it was this one is an inference.
- **Fix.** Threads are created detached. Three processes then made 70,000 calls each under that timer.
- **Test.** `tests/kernels/test_threads.py` requires that the module does not refer to `pthread_detach`.
- **Reach.** A node or a job in process died. No answer could be wrong. The threads of 0.6.0 were joined.
