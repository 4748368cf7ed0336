# Congestion of all links occasionally moves an address (open)

**Found by** `test_congestion_of_all_links_moves_no_address` in `tests/real_clients/measure_link_faults.py`, which is outside CI. Rank 3.

**Symptom.** With all three inside links throttled to 3 Mbit/s, an address moved to another node in 1 of 12 runs at c59ae36, and in 1 of 10 at deeb030. The host was contended.

**Cause.** Not found. No fix was tried.
