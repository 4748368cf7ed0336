# A group with a lossy peer link was protected

**Found by:** The project's journal.

**How it showed:** With 20% loss toward one replica and little traffic, the status was `protected` in most samples. The other replica's
crash then cost up to 1.2 s.

**Cause:** A link counted as slow only for a second after its log had stalled, and a nearly idle stream seldom stalls.

**Fix:** Each node counts the gaps in each peer's heartbeats. Twelve within 256 heartbeats make the group degraded for a second. A cut is
one gap, so it does not count.

**Test:** `PeerLinkTest.ALossyLinkIsNoProtection`.

**Cost:** A group whose peer network loses 5% of its packets is degraded.
