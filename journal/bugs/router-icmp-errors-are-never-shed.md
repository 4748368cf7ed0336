# A router's ICMP errors were never shed

- **Found by** a model, area: limits. Script: `open-limits/router_icmp_errors_are_never_shed`.
- **Symptom.** ICMP errors from an inside address that is no subscriber's filled the hold queue. The others lost 86 to 96% of their new connections. First fragments from such an address did the same.
- **Cause.** The shedder took them for packets that are dropped at once, but they go to the primary.
- **Fix.** A packet that would be held is always charged to its sender. See [the design](../shedder-asks-the-packet-path.md).
- **Test.** `LoadShedding.IcmpErrorsOfAnInsideRouterFillTheHoldQueue`, `FragmentsFromAForgedInsideAddressFillTheHoldQueue`.
- **Cost.** A verdict for each sample.
