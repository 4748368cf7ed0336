# A busy endpoint could not get a forward

- **Found by** a model, area: features. Script: `open-features/busy_endpoint_cannot_get_forward`.
- **Symptom.** `mapping add --end-connections` ended the endpoint's connections, blocked for 20 s, and failed.
- **Cause.** `RecordGroup` tested the closed mappings only for a new mapping, so it opened connections behind the command's scan.
- **Fix.** `is_plain_opening` leaves every opening to a `Transaction` while any mapping is closed.
- **Test.** `Admission.AnEndpointThatGetsAForwardOpensNoConnectionOnItsOldMapping`. `BurstProperty` and the comparison of `RecordGroup` with `Transaction` now close mappings that are in use.
- **Cost.** While such a change runs, for about 2 s, openings on existing mappings take the general path too.
