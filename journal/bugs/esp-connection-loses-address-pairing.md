# A live ESP connection did not keep its subscriber on one address

- **Found by** a model, area: specs. Script: `open-specs/esp_connection_loses_address_pairing`.
- **Symptom.** ESP ran without a pause while IKE was silent for 900 s. The next IKE datagram left from another address for 8 of 8 subscribers.
- **Cause.** Only bound ports paired a subscriber, so the release of its last block cleared its address.
- **Fix.** The state counts each subscriber's GRE and ESP rows, and `update_pairing` treats them as a mapping on the paired address. The count is derived, so this needs no format level.
- **Test.** `Portless.ALiveConnectionKeepsItsSubscriberPaired`.
- **Cost.** 4 bytes for each subscriber, which only one with connections and no port reads. A subscriber that 0.5.0 has already unpaired gets any address once more.
