# ESP left from another address than a forward of IKE

- **Found by** a model, area: features. Script: `open-features/esp_leaves_from_other_address_than_ike`.
- **Symptom.** A subscriber's only mapping was a forward of UDP port 500, and it had an unused block on another address. ESP left from that one.
- **Cause.** Only a dynamic mapping moved a subscriber to the address of its static one.
- **Fix.** `plan_portless_address` does so too.
- **Test.** `Portless.TheyFollowAStaticMappingRatherThanAnUnusedBlock`.
- **Cost.** None.
