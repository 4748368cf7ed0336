# A jumbo-frame mismatch between the replicas was not detected

**Found by:** An independent tester (a model), who read the fix of k67.

**How it showed:** The peer interfaces had an MTU of 9,000, and the replicas' path dropped packets above 8,950 bytes. The status was
`protected`, and no connection opened after the primary's crash and one burst.

**Cause:** A probe has 1,500 bytes, but the log's segments were as large as the interface allowed.

**Fix:** Peer connections set `TCP_MAXSEG` to 1,460, except on loopback, so the probes test the size that is used. The link's
bandwidth is tested [separately](k67-throttled-link-between-replicas.md).

**Test:** `SegmentSizeTest.NeitherEndSendsASegmentThatIsLargerThanAProbe`.

**Cost:** The peer network no longer uses jumbo frames. That was not measured.
