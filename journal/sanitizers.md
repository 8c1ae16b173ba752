# What the sanitizers see

A race in the swaps gave 0.2.0 subsets that could not be repeated, so `make sanitize` was added. Its tests were chosen to take every route of the
tree. That is the wrong measure: ThreadSanitizer sees a race only in a loop that runs on two threads, and small tests give most loops one.

So a throwaway build logged each call of `parallel` that started a second thread. Of 17 loops, two never did in those tests: the search over
many groups, and exact scoring for up to eight picks. The recorded answers for quotas reach the first, and the second got a test.

Then a race was planted: every task writes one word. `make sanitize` fails on it, and two recorded cases alone report it in seven loops. A planted read past an array fails it too.

- A report changed only the exit status of the process, which pytest ignores in its workers. It now ends the process at once, and so names its test.
- We guessed that the counter that hands out tasks hides races, since a sequentially consistent increment orders a finished task before
  every later one. With the planted race it found the same seven loops as a relaxed one, on one core. It could hide a race between two distant tasks only.
