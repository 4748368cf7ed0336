# K47: the largest reload stalls the primary under sanitizers

**Found** in CI; see [flaky tests](../flaky-tests.md) and [sanitizers](../sanitizers.md).

**Symptom.** A reload of the largest rule set stops the primary for 400 to 700 ms under TSan, and its link thread under ASan. The release build loses no packet in the same test.

**Cause under TSan.** The sanitizer's runtime. From time to time it stops every thread and maps its whole shadow memory anew. `strace -f -T -e trace=mmap` on the
test with 80 ports a rule shows a second `mmap(0x10000000000, 16492674416640, ...)` in a node, 44 to 52 s after its start. It took 306, 331 and 409 ms in three runs, and all three failed. Each time
the link thread stalled for that long, either asleep or inside that call. The reload only makes the test last so long, and the shadow memory so large.

**Cause under ASan.** Its allocator, by the two options that remove the stall. That was not traced.

**Fix.** None is possible in the node, for which this is a pause of the process. Under TSan the test that allows no election has 12 ports a rule, and another test runs the full reload under load.

**Wrong guess.** That the link thread frees or copies the rules. A profile of the reload shows no long step in it.

That guess is right for [a bootstrap](large-bootstrap-causes-takeover.md), whose first batch has the rules inline.
