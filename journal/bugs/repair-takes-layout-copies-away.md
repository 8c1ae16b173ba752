# Repair replaced a layout of four copies by one of two

- **Found by** a tester of disks (a model).
- **How it showed.** Two of four nodes were down for 15 seconds, and nobody wrote. Then the other two lost their disks. Every segment had a sound copy, but the collection was refused until `accept-loss`.
- **Cause.** Repair gave last copies a second one, and recorded that in a new layout, which only two machines could take.
- **Fix.** It needed none of its own. [Fallbacks](../accepting-loss.md#fallbacks), which came in just after the find, cover every change of a layout: the machines that were away keep the earlier one, and the steward makes the lost one again.
  The tester's script holds since then.
- **Test.** `test_a_layout_that_repair_wrote_during_an_outage_is_made_again`.
- **Cost.** None beyond that of the fallbacks.
