# Two datagrams share an IP identification when its counter wraps

**Found by** an independent tester (a model), area `review`, from reading.

**Symptom.** At the wrap of a counter, two consecutive fragmented datagrams of one pair of hosts got the same identification: every 5 days at 10,000 datagrams a second.

**Cause.** The value is a 32-bit counter modulo 21,845, and 2^32 modulo 21,845 is 1.

**Fix.** The counters have 64 bits, and start just below 2^32, so that every run crosses that value.

**Test.** `IdentificationTableTest.RepeatsNoValueEarlyWhenItsCounterPasses32Bits`.

**Cost.** 16 KiB.
