# A small k by challengers

At 768 dimensions, k = 100 and k = 1,000 of 3.2M rows cost 120 and 220 CPU s, of which the leaves took 87 and 117. Each leaf searched its whole share to send a handful.
