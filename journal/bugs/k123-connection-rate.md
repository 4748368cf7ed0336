# K123: the connection rate admits up to twice its value

**Found by** two independent testers (models), areas `stress` and `packets`.

**Symptom.** A rate of 143,000 admitted a burst of 166,666, and 500,001 acted as 1,000,000.

**Cause.** The interval between two connections was 1,000,000 / rate microseconds, rounded down.

**Fix.** Each interval is rounded up or down by its position in the second, so that `rate` of them take one second. Nanoseconds would have changed a stored field, and still been inexact.

**Test.** `SubscriberLimits.TheConnectionRateIsExactForABurstAndForASecond`.

**Cost.** One more division for a new connection, if the limit is set.

The manual also said that ports are in the lower half of the range until an address is 40% full. That described the [recovery reserve](../power-loss.md), which
[reserved ports](../port-reservations.md) replaced. Blocks are random over the whole range, and the manual now says so. The behavior is unchanged on purpose: nothing
needs a free upper half any more, and using only the lower one would make ports easier to guess (RFC 6888 REQ-15). So the check of that sentence was removed, not fixed.
