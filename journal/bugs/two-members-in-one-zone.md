# The chart let two etcd members share a zone

- **Found by** a model testing `medoid run` and the chart.
- **Showed** after a member's pod was moved. Cutting off that zone then stopped the catalog.
- **Cause.** The spread over zones counted the spare, so a zone with only the spare looked as full as one with a member.
- **Fix.** etcd's pods also prefer a zone that has none of the first three. It is not required, or machines without zones could take no pod. With the same move and a zone cut off, a job took 3 s and an import 4 s.
- **Test.** `tests/deploying/check_chart.py`.
- **Cost.** The scheduler does not know that a spare has taken a seat.
