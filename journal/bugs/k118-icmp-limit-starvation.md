# K118: heavy senders keep others from getting "fragmentation needed"

**Found by** an independent tester (a model), area `packets`.

**Symptom.** With 20 heavy senders, 16 of 1,000 other subscribers never got an ICMP error, below the total limit.

**Cause.** Each destination had one of 1,024 shared buckets, and a heavy sender kept its bucket empty.

**Fix.** A destination has five of 4,096 buckets, and the fullest decides. With 100 heavy senders, which use up the total limit, one destination in about 50,000
shares all five (computed). Resetting a bucket for another address was rejected: two heavy senders would reset each other's limit.

**Test.** `IcmpRateLimiter.HeavySendersStarveNoOtherDestination`.
