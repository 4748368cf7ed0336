# `ftnat subscriber` omitted static addresses and forwards

- **Found by** a model, area: operator. Script: `open-operator/subscriber_omits_static_address`.
- **Symptom.** The only external address that it printed for a one-to-one subscriber was that of a spare block.
- **Cause.** The reply had only blocks.
- **Fix.** It has `mapping_count` and the first 100 `mappings`.
- **Test.** `OperationsMappings.AForwardIsAddedListedKeptAndRemoved`.
- **Cost.** None.
