# An abandoned lookup blocked other lookups and the stop

- **Found by** a model, area: audit. Script: `open-audit/abandoned_lookup_blocks_node`.
- **Symptom.** Three abandoned listings delayed the stop by over 70 s (K19).
- **Cause.** The search of the trail ignored its stop token, and all searches shared one mutex.
- **Fix.** The search checks the token for each file and port. A `SearchSlot` waits with the request's checks, and lookups of one holder have a slot of their own.
- **Test.** `SearchSlot.AnAbandonedSearchStopsAndFreesTheSlot`.
- **Cost.** Two searches can run at once.
