# A recovery left a widened forward open at the collector

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** The lost tail had replaced ports 8000-8009 by 8000-8019. No release followed, so the collector later had two holders of port 8015.
- **Cause.** `pack_port_key` omitted the last port.
- **Fix.** It has it.
- **Test.** `ImpliedReleases.ARecoveryEndsARangeThatItsLostTailHadWidened`.
- **Cost.** None.
