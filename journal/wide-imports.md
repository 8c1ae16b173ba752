# Imports on hundreds of machines

Every tablet pulled from every batch's holder. On 800 machines that is 640,000 pairs in each epoch, so a seal now takes two hops.
