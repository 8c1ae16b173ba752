"""The judge of the selection tree: many kinds of job, against greedy and the earlier releases.

data       the data sets, and their cache
jobs       the jobs
measure    one run of one job, by medoid, greedy or chance
pool       runs side by side, within cores and memory
yardsticks the stored figures
report     the tables
"""
