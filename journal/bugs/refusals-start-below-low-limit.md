# Refusals started far below a lowered `max_connections`

- **Found by** a model, area: flaky tests.
- **Symptom.** After a reload to 150, only 89 entries were usable.
- **Cause.** Each writer's share of the limit was a fraction of the table's capacity.
- **Fix.** Each policy sizes the shares by its limit (`SlotAllocator::set_limit`).
- **Test.** `SlotAllocatorTest.ALowLimitIsExactInALargeTable`. `OperationsTableSize` no longer moves the role to the small table first.
- **Cost.** A limit far below the capacity renews the shares as often as a table of that size would.
