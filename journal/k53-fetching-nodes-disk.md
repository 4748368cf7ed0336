# A recovery ignored a fetching node's newer disk

**Found by:** An independent tester (a model), in the area restart.

**How it showed:** The primary crashed while a replica fetched. `ftnat recover` elected the third node's old state, and lost 99,000 of
100,000 connections.

**Cause:** Only states in memory were compared, and a fetch clears the memory first.

**Fix:** A fetching node keeps announcing the committed part of the state that it discarded. If no state in memory covers it, the recovery
refuses and names the node to restart. Loading the disk again within the running process was not built.

**Test:** `HistoryTest.ARecoveryWaitsForTheNewerDiskOfAFetchingNode`.

**Cost:** The operator restarts that node, or gives its state up with `--from`.
