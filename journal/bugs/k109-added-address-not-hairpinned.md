# K109: packets to an added pool address leave by the outside

**Found by** an independent tester (a model), area `packets`.

**Symptom.** A subscriber already sent to an address when a reload added it to the pool. Its steady packets went on leaving by the outside, and refreshed the row.

**Cause.** The row had a hairpin flag, set at its opening. The local path trusted the flag, while the primary asked the policy.

**Fix.** The flag is gone, and both paths ask the policy. Setting the flag in every update would have kept two sources of one fact. An exempt row whose
destination joins the pool has no external endpoint to hairpin from, so its next packet ends it.

**Tests.** `Reload.FlowToAnAddedAddressBecomesAHairpin` and `Reload.ExemptFlowToAnAddedAddressBecomesAHairpin`.

**Cost.** One range check for each steady packet, or a binary search if the pool has many prefixes.
